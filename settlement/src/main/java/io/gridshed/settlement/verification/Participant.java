package io.gridshed.settlement.verification;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A candidate of an event, as the control log describes it.
 *
 * @param deviceIndex the device's dense index in its region, which orders the rows
 * @param stratum the group within which the arms are compared
 * @param treated whether any round selected the device; otherwise it is a control
 * @param commands the device's assignment history: space-separated {@code action@time#control_log_index}
 * @param excludedIntervals ascending offsets of the intervals that belong to another event or region, or precede the device's late
 *     stratum; 0 is the window's first
 * @param metering the enrolled kind of metering; null in method version 1
 * @param handoverSeconds the time in the window that is credited to this event although another curtailed the device last,
 *     or the reverse, because a reading does not show when its energy was used; null in method version 1
 * @param intervalShares the event's shares of a device that other events or regions have too. A later element overrides an earlier
 *     one. It is null before method version 4.
 * @param curtailedSpans in time order, if another event curtails participants during the window; null before method version 4
 * @param unit the devices that were randomized together with this one; null if there is none, and before method version 4
 * @param program empty if the device has none; null before method version 4
 * @param otherHomes null before format version 4
 * @param ineligible true if the row has {@link ResultFlag#INELIGIBLE}, and otherwise null
 */
public record Participant(
        String deviceId,
        int deviceIndex,
        String homeId,
        String feeder,
        String deviceType,
        int stratum,
        boolean treated,
        String commands,
        List<IntervalRange> excludedIntervals,
        @Nullable String metering,
        @Nullable Integer handoverSeconds,
        @Nullable List<IntervalShare> intervalShares,
        @Nullable List<CurtailedSpan> curtailedSpans,
        @Nullable UnitSpan unit,
        @Nullable String program,
        @Nullable List<OtherHome> otherHomes,
        @Nullable Boolean ineligible) {
    public static final String BATTERY_TYPE = "battery";

    /** The {@code deviceType} and {@code metering} of a home, which has the identifier and index of its first device. */
    public static final String HOME_TYPE = "home";

    public static final String PREMISES_METERING = "premises";

    /** The {@code metering} of a home whose devices report more energy than its revenue meter. */
    public static final String CONTRADICTED_METERING = "premises_contradicts_devices";

    /** The {@code metering} of a treated home whose revenue meter is shared with another region's devices. Their own meters pay it. */
    public static final String SHARED_METERING = "premises_in_several_regions";

    /** Describes a metered device that no control log knows, such as one from a readings file. */
    public static Participant createUnregistered(
            String deviceId, int deviceIndex, String deviceType, int stratum, boolean isTreated) {
        return new Participant(
                deviceId,
                deviceIndex,
                "",
                "",
                deviceType,
                stratum,
                isTreated,
                "",
                List.of(),
                "metered",
                0,
                List.of(),
                List.of(),
                /* unit= */ null,
                /* program= */ "",
                List.of(),
                /* ineligible= */ null);
    }

    /** Describes a member of a market resource, or a sum of members. It is credited whichever its arm. */
    public static Participant createMarketMeter(
            int index, boolean isBattery, List<IntervalRange> excludedIntervals, List<IntervalShare> intervalShares) {
        return new Participant(
                "",
                index,
                "",
                "",
                isBattery ? BATTERY_TYPE : "",
                0,
                /* treated= */ true,
                "",
                excludedIntervals,
                "metered",
                0,
                intervalShares,
                List.of(),
                /* unit= */ null,
                /* program= */ "",
                List.of(),
                /* ineligible= */ null);
    }

    public Participant withUnit(@Nullable UnitSpan newUnit) {
        return new Participant(
                deviceId,
                deviceIndex,
                homeId,
                feeder,
                deviceType,
                stratum,
                treated,
                commands,
                excludedIntervals,
                metering,
                handoverSeconds,
                intervalShares,
                curtailedSpans,
                newUnit,
                program,
                otherHomes,
                ineligible);
    }

    public Participant withMetering(String newMetering) {
        return new Participant(
                deviceId,
                deviceIndex,
                homeId,
                feeder,
                deviceType,
                stratum,
                treated,
                commands,
                excludedIntervals,
                newMetering,
                handoverSeconds,
                intervalShares,
                curtailedSpans,
                unit,
                program,
                otherHomes,
                ineligible);
    }

    public Participant withOtherHomes(List<OtherHome> newOtherHomes) {
        return new Participant(
                deviceId,
                deviceIndex,
                homeId,
                feeder,
                deviceType,
                stratum,
                treated,
                commands,
                excludedIntervals,
                metering,
                handoverSeconds,
                intervalShares,
                curtailedSpans,
                unit,
                program,
                newOtherHomes,
                ineligible);
    }

    public List<OtherHome> resolveOtherHomes() {
        return otherHomes == null ? List.of() : otherHomes;
    }

    public boolean earnsCredits() {
        return !Boolean.TRUE.equals(ineligible);
    }

    public boolean hasContradictedMeters() {
        return CONTRADICTED_METERING.equals(metering);
    }

    public boolean hasSharedMeter() {
        return SHARED_METERING.equals(metering);
    }

    public UnitSpan resolveUnit() {
        return unit == null ? new UnitSpan(deviceIndex, deviceIndex) : unit;
    }

    public List<CurtailedSpan> resolveCurtailedSpans() {
        return curtailedSpans == null ? List.of() : curtailedSpans;
    }

    public List<IntervalShare> resolveIntervalShares() {
        return intervalShares == null ? List.of() : intervalShares;
    }

    /** Returns the event's share of one reading with the offsets from {@code start} to {@code end}, exclusive. */
    public IntervalShare computeShare(int start, int end) {
        return excludedIntervals.stream().anyMatch(range -> range.start() <= start && end <= range.end())
                ? IntervalShare.createExclusion(new IntervalRange(start, end))
                : IntervalShare.combineShares(resolveIntervalShares(), start, end);
    }

    /**
     * Returns whether the reading from {@code start} to {@code end}, exclusive, lies in a pause, and the device missed
     * the pause for less than half of it. A reading that another event shares is settled, so that its shares sum to one.
     */
    public boolean excludesPauseRow(int start, int end, VerificationParameters parameters) {
        List<IntervalRange> occurrences = parameters.resolveEventFacts().occurrences();
        if (occurrences == null
                || start < 0
                || end
                        > (parameters.resolveMethodVersion() < 6
                                ? occurrences.getLast().end()
                                : parameters.countWindowIntervals())
                || occurrences.stream().anyMatch(range -> range.countIntervalsWithin(start, end) > 0)) {
            return false;
        }
        int excludedCount = excludedIntervals.stream()
                .mapToInt(range -> range.countIntervalsWithin(start, end))
                .sum();
        IntervalShare share = computeShare(start, end);
        return !isHalfSettled(start, end, end - excludedCount)
                && share.followsPeriods()
                && share.ownWeight() == share.totalWeight();
    }

    /** Returns the offset at which the settled intervals end: {@code windowCount}, or the end of an overrun. */
    public int findSettledEnd(int windowCount) {
        int endOffset = windowCount;
        for (IntervalShare share : resolveIntervalShares()) {
            endOffset = share.settlesOverrun(endOffset) ? share.end() : endOffset;
        }
        return endOffset;
    }

    /** Returns whether an overrun until {@code settledEnd} settles the reading from {@code start} to {@code end}, exclusive. */
    public static boolean isHalfSettled(int start, int end, int settledEnd) {
        return 2 * settledEnd >= start + end;
    }

    boolean hasBatteryType() {
        return deviceType.equals(BATTERY_TYPE);
    }

    boolean hasRuntimeMetering() {
        return "runtime".equals(metering);
    }
}
