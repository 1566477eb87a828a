package io.gridshed.settlement.readings;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.MeterRange;
import java.time.Duration;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;

/** Finds the faulty meters of a region in its last day of readings, in one pass. */
public final class MeterSurveyor {
    public static final Duration WINDOW = Duration.ofHours(24);

    /** A device with fewer uncurtailed readings than this is never disqualified. */
    private static final Duration MIN_HISTORY = Duration.ofHours(18);

    /** A single impossible reading may be the reset of an energy counter. */
    private static final int MIN_IMPOSSIBLE_COUNT = 2;

    /** Readings of a constant power differ by this much, because the energy counter is rounded. */
    private static final int ROUNDING_WATT_HOURS = 1;

    /** What this share of a device type does is normal. On a mild day, nearly all air conditioners read 0. */
    private static final double NORMAL_FRACTION = 0.75;

    private static final int DEVICES_PER_READ = 256;

    private final DeviceRegistry registry;
    private final int intervalSeconds;
    private final Map<MeterDiagnosis, BitSet> devicesByDiagnosis = new EnumMap<>(MeterDiagnosis.class);
    private final BitSet disqualifiedDevices = new BitSet();
    private final BitSet devicesWithHistory = new BitSet();
    private final BitSet constantDevices = new BitSet();
    private final BitSet idleDevices = new BitSet();

    // By type, the devices with enough history and no curtailment, which would make a constant load vary.
    private final int[] peerCounts = new int[DeviceType.ALL.size()];
    private final int[] idlePeerCounts = new int[DeviceType.ALL.size()];
    private final int[] constantPeerCounts = new int[DeviceType.ALL.size()];

    /** The readings of one device. */
    private record Summary(
            int presentCount,
            int uncurtailedCount,
            int belowCount,
            int aboveCount,
            int lowestWattHours,
            int highestWattHours) {}

    private MeterSurveyor(DeviceRegistry registry, int intervalSeconds) {
        this.registry = registry;
        this.intervalSeconds = intervalSeconds;
    }

    /**
     * Judges the readings of the {@link #WINDOW} before {@code nowMillis} by the ranges that are enrolled now.
     *
     * @param pageListener called after every few hundred devices
     */
    public static MeterSurvey surveyMeters(
            DeviceRegistry registry, ReadingSource source, long readingsIndex, long nowMillis, Runnable pageListener) {
        var grid = new ReadingGrid(source.getIntervalSeconds());
        long startMillis = grid.getStartMillis(grid.getInterval(nowMillis - WINDOW.toMillis()));
        long endMillis = grid.getStartMillis(grid.getInterval(nowMillis));
        var surveyor = new MeterSurveyor(registry, grid.getIntervalSeconds());
        for (int first = 0, count = registry.getDeviceCount(); first < count; first += DEVICES_PER_READ) {
            int end = Math.min(count, first + DEVICES_PER_READ);
            ReadingBlock block = source.readBlock(new ReadingQuery(readingsIndex, first, end, startMillis, endMillis));
            for (int deviceIndex = first; deviceIndex < end; deviceIndex++) {
                if (registry.isOwned(deviceIndex) && registry.getMeteringKind(deviceIndex) != MeteringKind.NONE) {
                    surveyor.judgeDevice(deviceIndex, surveyor.summarizeReadings(block, deviceIndex));
                }
            }
            pageListener.run();
        }
        return surveyor.finishSurvey();
    }

    private Summary summarizeReadings(ReadingBlock block, int deviceIndex) {
        MeterRange range = registry.getMeterRange(deviceIndex);
        int minimum = range.getMinimumWattHours(intervalSeconds);
        int maximum = range.getMaximumWattHours(intervalSeconds);
        int presentCount = 0;
        int uncurtailedCount = 0;
        int belowCount = 0;
        int aboveCount = 0;
        int lowest = Integer.MAX_VALUE;
        int highest = Integer.MIN_VALUE;
        for (int offset = 0; offset < block.getIntervalCount(); offset++) {
            if (block.getFlags(deviceIndex, offset) != 0) {
                int wattHours = block.getEnergyWattHours(deviceIndex, offset);
                presentCount++;
                uncurtailedCount += block.getCurtailedSeconds(deviceIndex, offset) == 0 ? 1 : 0;
                belowCount += wattHours < minimum ? 1 : 0;
                aboveCount += wattHours > maximum ? 1 : 0;
                lowest = Math.min(lowest, wattHours);
                highest = Math.max(highest, wattHours);
            }
        }
        return new Summary(presentCount, uncurtailedCount, belowCount, aboveCount, lowest, highest);
    }

    private void judgeDevice(int deviceIndex, Summary readings) {
        boolean hasHistory = (long) readings.uncurtailedCount() * intervalSeconds >= MIN_HISTORY.toSeconds();
        devicesWithHistory.set(deviceIndex, hasHistory);
        if (readings.belowCount() + readings.aboveCount() >= MIN_IMPOSSIBLE_COUNT) {
            addDiagnosis(
                    deviceIndex,
                    readings.belowCount() > readings.aboveCount()
                            ? MeterDiagnosis.BELOW_RANGE
                            : MeterDiagnosis.ABOVE_RANGE);
            disqualifiedDevices.set(deviceIndex, hasHistory);
        } else if (hasHistory) {
            boolean isConstant = (long) readings.highestWattHours() - readings.lowestWattHours() <= ROUNDING_WATT_HOURS;
            boolean isIdle =
                    isConstant && MeterRange.IDLE.isPlausibleEnergy(readings.highestWattHours(), intervalSeconds);
            if (readings.uncurtailedCount() == readings.presentCount()) {
                int type = registry.getDeviceType(deviceIndex).ordinal();
                peerCounts[type]++;
                idlePeerCounts[type] += isIdle ? 1 : 0;
                constantPeerCounts[type] += isConstant && !isIdle ? 1 : 0;
            }
            constantDevices.set(deviceIndex, isConstant);
            idleDevices.set(deviceIndex, isIdle);
        }
    }

    private MeterSurvey finishSurvey() {
        constantDevices.stream().forEach(deviceIndex -> {
            DeviceType type = registry.getDeviceType(deviceIndex);
            boolean isIdle = idleDevices.get(deviceIndex);
            boolean mayIdleAllDay = type == DeviceType.BATTERY || type == DeviceType.EV_CHARGER;
            int similarCount = (isIdle ? idlePeerCounts : constantPeerCounts)[type.ordinal()];
            if (!(isIdle && mayIdleAllDay) && similarCount < NORMAL_FRACTION * peerCounts[type.ordinal()]) {
                addDiagnosis(deviceIndex, isIdle ? MeterDiagnosis.ZERO : MeterDiagnosis.CONSTANT);
                disqualifiedDevices.set(deviceIndex);
            }
        });
        return new MeterSurvey(devicesByDiagnosis, disqualifiedDevices, devicesWithHistory);
    }

    private void addDiagnosis(int deviceIndex, MeterDiagnosis diagnosis) {
        devicesByDiagnosis.computeIfAbsent(diagnosis, _ -> new BitSet()).set(deviceIndex);
    }
}
