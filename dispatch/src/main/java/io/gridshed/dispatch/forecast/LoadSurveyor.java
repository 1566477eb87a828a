package io.gridshed.dispatch.forecast;

import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Measures each device type's uncurtailed load in past hours, from the readings of a sample of bounded size. */
public final class LoadSurveyor {
    private static final int SAMPLE_COUNT_PER_TYPE = 2048;
    /** A rare type gets a smaller sample, so that drawing it does not scan a large registry. */
    private static final int MAXIMUM_PROBE_COUNT = 200_000;
    /** A prime above any device count, so its multiples visit each index once. */
    private static final long PROBE_STRIDE = 2_654_435_761L;

    private static final int DEVICES_PER_READ = 32;
    /** The readings of a device are left out for this long after a curtailment. */
    private static final int REBOUND_HOURS = 4;
    /** An hour needs the readings of this many devices, or of half of the sample. */
    private static final int MINIMUM_DEVICE_COUNT = 100;

    private final DeviceRegistry registry;
    private final ReadingSource source;
    private final long hourMillis;
    private final int[] sample;
    private final int[] sampleCounts = new int[DeviceType.ALL.size()];

    /** Sums over the readings of one type in one hour. */
    private static final class HourSums {
        double controllableWatts;
        double ratedWatts;
        long readingCount;
    }

    /** @param hourMillis the length of an appliance hour */
    public LoadSurveyor(DeviceRegistry registry, IntPredicate isDisqualified, ReadingSource source, long hourMillis) {
        this.registry = registry;
        this.source = source;
        this.hourMillis = hourMillis;
        var devices = new RoaringBitmap();
        int deviceCount = registry.getDeviceCount();
        for (int probe = 0; probe < Math.min(deviceCount, MAXIMUM_PROBE_COUNT); probe++) {
            int deviceIndex = (int) (probe * PROBE_STRIDE % deviceCount);
            if (registry.isOwned(deviceIndex)
                    && registry.getMeteringKind(deviceIndex) != MeteringKind.NONE
                    && !isDisqualified.test(deviceIndex)
                    && sampleCounts[registry.getDeviceType(deviceIndex).ordinal()] < SAMPLE_COUNT_PER_TYPE) {
                sampleCounts[registry.getDeviceType(deviceIndex).ordinal()]++;
                devices.add(deviceIndex);
            }
        }
        sample = devices.toArray();
    }

    /**
     * Returns the most that a device drawing {@code powerWatts} could shed at once. A load cannot shed more than it
     * draws, whereas a battery can discharge at its rated power.
     */
    public static int getControllableWatts(DeviceType type, int ratedWatts, int powerWatts) {
        return type == DeviceType.BATTERY
                ? Math.max(0, ratedWatts + powerWatts)
                : Math.clamp(powerWatts, 0, ratedWatts);
    }

    /** Returns a series for each type that has enough readings in any of the {@code hourCount} hours from {@code startMillis}. */
    public List<TimeSeries> surveyHours(long readingsIndex, long startMillis, int hourCount, ZoneId zone) {
        long intervalMillis = 1000L * source.getIntervalSeconds();
        long fromMillis = Math.floorDiv(startMillis - REBOUND_HOURS * hourMillis, intervalMillis) * intervalMillis;
        long toMillis = Math.ceilDiv(startMillis + hourCount * hourMillis, intervalMillis) * intervalMillis;

        var sums = new HourSums[DeviceType.ALL.size()][hourCount];
        Arrays.stream(sums).forEach(hours -> Arrays.setAll(hours, _ -> new HourSums()));
        for (int first = 0; first < sample.length; first += DEVICES_PER_READ) {
            var devices = RoaringBitmap.bitmapOf(
                    Arrays.copyOfRange(sample, first, Math.min(sample.length, first + DEVICES_PER_READ)));
            ReadingBlock block = source.readBlock(new ReadingQuery(
                    readingsIndex, devices.first(), devices.last() + 1, fromMillis, toMillis, devices));
            devices.forEach((int deviceIndex) -> addReadings(
                    block,
                    deviceIndex,
                    startMillis,
                    sums[registry.getDeviceType(deviceIndex).ordinal()]));
        }
        List<TimeSeries> result = new ArrayList<>();
        for (DeviceType type : DeviceType.ALL) {
            var series = TimeSeries.newBuilder().setName(type.name()).setTimeZone(zone.getId());
            double minimumCount =
                    Math.min(MINIMUM_DEVICE_COUNT, sampleCounts[type.ordinal()] / 2.0) * hourMillis / intervalMillis;
            for (int hour = 0; hour < hourCount; hour++) {
                HourSums hourSums = sums[type.ordinal()][hour];
                if (hourSums.ratedWatts > 0 && hourSums.readingCount >= minimumCount) {
                    series.addTimeMillis(startMillis + hour * hourMillis)
                            .addValues((float) (hourSums.controllableWatts / hourSums.ratedWatts));
                }
            }
            if (series.getValuesCount() > 0) {
                result.add(series.build());
            }
        }
        return result;
    }

    private void addReadings(ReadingBlock block, int deviceIndex, long startMillis, HourSums[] sums) {
        int intervalSeconds = source.getIntervalSeconds();
        DeviceType type = registry.getDeviceType(deviceIndex);
        int ratedWatts = registry.getRatedWatts(deviceIndex);
        var range = registry.getMeterRange(deviceIndex);
        long usableMillis = startMillis;
        for (int offset = 0; offset < block.getIntervalCount(); offset++) {
            if (block.getFlags(deviceIndex, offset) == 0) {
                continue;
            }
            long middleMillis = block.getQuery().startMillis() + (2L * offset + 1) * 500 * intervalSeconds;
            int hour = (int) ((middleMillis - startMillis) / hourMillis);
            int wattHours = block.getEnergyWattHours(deviceIndex, offset);
            if (block.getCurtailedSeconds(deviceIndex, offset) > 0) {
                usableMillis = Math.max(startMillis, middleMillis + REBOUND_HOURS * hourMillis);
            } else if (middleMillis >= usableMillis
                    && hour < sums.length
                    && range.isPlausibleEnergy(wattHours, intervalSeconds)) {
                sums[hour].controllableWatts +=
                        getControllableWatts(type, ratedWatts, (int) (3600L * wattHours / intervalSeconds));
                sums[hour].ratedWatts += ratedWatts;
                sums[hour].readingCount++;
            }
        }
    }
}
