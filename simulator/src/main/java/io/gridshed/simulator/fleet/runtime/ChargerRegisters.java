package io.gridshed.simulator.fleet.runtime;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.settlement.readings.MeterRegister;
import io.gridshed.simulator.fleet.readings.ReadingContext;
import io.gridshed.simulator.fleet.settings.TelemetrySettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A device's meter as a charger's register, and the history rows of its acknowledged intervals. */
final class ChargerRegisters {
    /** The register at the origin, which exceeds the energy of any history. */
    private static final long ORIGIN_WATT_HOURS = 100_000_000;

    private final DeviceHardware device;

    private final TelemetrySettings telemetry;
    private @Nullable MeterRegister lastAcknowledged;

    ChargerRegisters(DeviceHardware device, TelemetrySettings telemetry) {
        this.device = device;

        this.telemetry = telemetry;
    }

    long getIntervalMillis() {
        return telemetry.intervalSeconds() * 1000L;
    }

    /** Returns a negative value, which a connector ignores, if the device has no meter. */
    long readRegister(long timeMillis) {
        device.meter.advanceTo(timeMillis);
        return device.hasMeter()
                ? ORIGIN_WATT_HOURS + Math.round(device.meter.getAppliance().getReportedWattHours())
                : -1;
    }

    /** Returns the registers from the start of the history to the present. */
    List<MeterRegister> listElapsedRegisters() {
        ReadingContext grid = device.context.readings();
        int[] historyWattHours = new int[device.hasMeter() ? grid.countIntervals(telemetry.historyHours()) : 0];
        int historyCount = historyWattHours.length;
        device.meter
                .getAppliance()
                .fillHistory(
                        grid.toStartMillis(-historyCount), telemetry.intervalSeconds(), historyWattHours, historyCount);
        List<MeterRegister> registers = new ArrayList<>();
        long wattHours = ORIGIN_WATT_HOURS
                - Arrays.stream(historyWattHours).asLongStream().sum();
        for (int index = 0; index < historyCount; index++) {
            registers.add(new MeterRegister(
                    grid.toStartMillis(index - historyCount), wattHours, /* isInterpolated= */ false));
            wattHours += historyWattHours[index];
        }
        for (long boundaryMillis = grid.toStartMillis(0);
                boundaryMillis <= device.context.loop().getNowMillis();
                boundaryMillis += getIntervalMillis()) {
            registers.add(new MeterRegister(boundaryMillis, readRegister(boundaryMillis), /* isInterpolated= */ false));
        }
        return registers;
    }

    /** @param registers of consecutive boundaries, which follow those of the last call */
    void logAcknowledgement(List<MeterRegister> registers) {
        MeterRegister start = requireNonNullElse(lastAcknowledged, registers.getFirst());
        MeterRegister end = registers.getLast();
        lastAcknowledged = end;
        int readingCount = (int) ((end.boundaryMillis() - start.boundaryMillis()) / getIntervalMillis());
        if (readingCount > 0
                && device.hasMeter()
                && !device.meter.getAppliance().canReportImpossibleValues()) {
            device.recorder.logAcknowledgedReadings(
                    start.boundaryMillis() / 1000,
                    telemetry.intervalSeconds(),
                    readingCount,
                    end.energyWattHours() - start.energyWattHours());
        }
    }
}
