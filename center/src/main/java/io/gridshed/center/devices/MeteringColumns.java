package io.gridshed.center.devices;

import io.gridshed.cellstate.CellInputs;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.Unit;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.MeterRange;
import java.util.stream.Stream;

/** The optional columns of a device file that describe the meter. An empty value selects the default. */
final class MeteringColumns {
    private final Column metering;
    private final Column refreshSeconds;
    private final Column minimumKw;
    private final Column maximumKw;

    MeteringColumns(CsvReader reader) {
        metering = reader.getColumn("metering");
        refreshSeconds = reader.getColumn("refresh_s");
        minimumKw = reader.getColumn("meter_min_kw");
        maximumKw = reader.getColumn("meter_max_kw");
    }

    /** Sets the fields whose columns the file has. {@code device} must have its type. */
    void parseInto(DeviceRecord.Builder device) {
        if (metering.isPresent()) {
            device.setMeteringKind(parseKind().ordinal());
        }
        if (refreshSeconds.isPresent()) {
            device.setRefreshSeconds(refreshSeconds.isEmpty() ? 0 : parseRefreshSeconds());
        }
        if (minimumKw.isPresent()) {
            device.setMeterExportLimitWatts(
                    minimumKw.isEmpty() ? 0 : parseExportLimitWatts(DeviceType.ALL.get(device.getDeviceType())));
        }
        if (maximumKw.isPresent()) {
            device.setMeterImportLimitWatts(maximumKw.isEmpty() ? 0 : parseImportLimitWatts());
        }
        if ((minimumKw.isPresent() && !minimumKw.isEmpty()) || (maximumKw.isPresent() && !maximumKw.isEmpty())) {
            device.setIsMeterRangeKnown(true);
        }
    }

    /** Streams the limits of {@code device} whose columns the file lacks, each as NAME=VALUE. */
    Stream<String> streamRetainedLimits(DeviceRecord device) {
        Stream.Builder<String> limits = Stream.builder();
        if (!minimumKw.isPresent() && device.getMeterExportLimitWatts() != 0) {
            limits.add("meter_min_kw=" + device.getMeterExportLimitWatts() / -1e3);
        }
        if (!maximumKw.isPresent() && device.getMeterImportLimitWatts() != 0) {
            limits.add("meter_max_kw=" + device.getMeterImportLimitWatts() / 1e3);
        }
        return limits.build();
    }

    private MeteringKind parseKind() {
        return metering.isEmpty()
                ? MeteringKind.METERED
                : metering.getChoice(MeteringKind.ALL, MeteringKind::getExternalName);
    }

    private int parseRefreshSeconds() {
        double seconds = refreshSeconds.getQuantity(Unit.SECONDS);
        if (seconds < 0 || seconds > CellInputs.MAX_REFRESH_SECONDS) {
            throw refreshSeconds.createError("must be from 0 to " + CellInputs.MAX_REFRESH_SECONDS
                    + " seconds; enroll a slower device with metering=none");
        }
        return (int) Math.ceil(seconds);
    }

    private int parseExportLimitWatts(DeviceType type) {
        long watts = Math.round(minimumKw.getQuantity(Unit.KW) * -1000);
        if (watts < 0 || watts > MeterRange.MAX_WATTS) {
            throw minimumKw.createError(
                    "must be from " + MeterRange.MAX_WATTS / -1000 + " to 0 kW; export is negative");
        }
        if (watts == 0 && type == DeviceType.BATTERY) {
            throw minimumKw.createError("must be below 0 for a battery, whose discharge is negative");
        }
        return (int) watts;
    }

    private int parseImportLimitWatts() {
        long watts = Math.round(maximumKw.getQuantity(Unit.KW) * 1000);
        if (watts <= 0 || watts > MeterRange.MAX_WATTS) {
            throw maximumKw.createError("must be above 0 and at most " + MeterRange.MAX_WATTS / 1000 + " kW");
        }
        return (int) watts;
    }
}
