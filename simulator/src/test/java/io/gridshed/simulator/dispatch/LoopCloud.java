package io.gridshed.simulator.dispatch;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.random.RandomStream;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A vendor's cloud, as one device of a closed loop sees it: it delays commands, and publishes interval means late. */
final class LoopCloud {
    static final int INTERVAL_MILLIS = 300_000;

    /**
     * The shares of a fleet that are behind the two clouds of scenarios/mixed-fleet.yaml.
     *
     * @param unresponsiveFraction of those devices, which confirm a command and ignore it
     * @param unmeteredFraction of those devices, which are enrolled without a meter
     * @param groupSize if positive, those of one type among this many consecutive devices are a fixed group
     * @param isEnrolledAsPrompt whether rounds take the late reports for present ones
     */
    record Mix(
            double thermostatFraction,
            double waterHeaterFraction,
            double unresponsiveFraction,
            double unmeteredFraction,
            int groupSize,
            boolean isEnrolledAsPrompt) {
        static final Mix NONE = new Mix(0, 0, 0, 0, 0, false);

        /** Returns the device's cloud, if it has one, and sets its metering in {@code record}. */
        @Nullable
        LoopCloud enrollDevice(DeviceRecord.Builder record, long seed, int deviceNumber) {
            double fraction = switch (DeviceType.ALL.get(record.getDeviceType())) {
                case THERMOSTAT -> thermostatFraction;
                case WATER_HEATER -> waterHeaterFraction;
                case BATTERY, EV_CHARGER -> 0;
            };
            if (RandomStream.drawUniform(seed, deviceNumber, "transport") >= fraction) {
                return null;
            }
            var cloud = new LoopCloud(
                    RandomStream.drawUniform(seed, deviceNumber, "cloud") < 0.5,
                    RandomStream.drawUniform(seed, deviceNumber, "unresponsive") >= unresponsiveFraction);
            record.setRefreshSeconds(
                    isEnrolledAsPrompt ? 300 : (cloud.periodMillis + cloud.delayMillis + INTERVAL_MILLIS) / 1000);
            if (RandomStream.drawUniform(seed, deviceNumber, "unmetered") < unmeteredFraction) {
                record.setMeteringKind(MeteringKind.NONE.ordinal()).clearRefreshSeconds();
            }
            if (groupSize > 0) {
                record.setVendorGroup(record.getDeviceType() + "-" + deviceNumber / groupSize);
            }
            return cloud;
        }
    }

    final boolean isResponsive;

    private final int periodMillis;
    private final int delayMillis;
    private final double medianCommandDelayMillis;
    private final IntArrayList intervalWatts = new IntArrayList();
    private double meteredWattHours;
    private long meteredUntilMillis;
    private long commandDueMillis;

    private LoopCloud(boolean isSlow, boolean isResponsive) {
        this.isResponsive = isResponsive;
        periodMillis = isSlow ? 900_000 : 300_000;
        delayMillis = isSlow ? 300_000 : 60_000;
        medianCommandDelayMillis = isSlow ? 15_000 : 5000;
    }

    /** Call this every second while a command waits. */
    boolean isCommandDue(long nowMillis, SplittableRandom random) {
        if (commandDueMillis == 0) {
            commandDueMillis = nowMillis + (long) (medianCommandDelayMillis * Math.exp(0.55 * random.nextGaussian()));
        }
        boolean isDue = nowMillis >= commandDueMillis;
        commandDueMillis = isDue ? 0 : commandDueMillis;
        return isDue;
    }

    void meterInterval(Appliance appliance, long endMillis) {
        intervalWatts.add(
                (int) Math.round((appliance.getReportedWattHours() - meteredWattHours) * 3_600_000 / INTERVAL_MILLIS));
        meteredWattHours = appliance.getReportedWattHours();
        meteredUntilMillis = endMillis;
    }

    void clearIntervals() {
        intervalWatts.clear();
        meteredWattHours = 0;
    }

    long getPublishedEndMillis(long nowMillis) {
        return (nowMillis - delayMillis) / periodMillis * periodMillis;
    }

    int getIntervalWatts(Appliance appliance, long endMillis) {
        long index = intervalWatts.isEmpty()
                ? -1
                : intervalWatts.size() - 1 - (meteredUntilMillis - endMillis) / INTERVAL_MILLIS;
        return index >= 0
                ? intervalWatts.getInt((int) index)
                : appliance.getHistoryWattHours(endMillis - INTERVAL_MILLIS, INTERVAL_MILLIS / 1000)
                        * (3_600_000 / INTERVAL_MILLIS);
    }
}
