package io.gridshed.core.region;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which of an event's selected devices it counts against their program's limits: all but the waived ones. It is
 * immutable, bitmaps included.
 *
 * @param waivedDevices released before they began, and not selected again
 * @param beginCohorts the waivable devices, by the earliest begin of any command that they may hold
 */
public record EventUsage(RoaringBitmap waivedDevices, ImmutableSortedMap<Long, RoaringBitmap> beginCohorts) {
    static final EventUsage NONE = new EventUsage(new RoaringBitmap(), ImmutableSortedMap.of());

    /** Returns whether a device that has applied a command by {@code timeMillis} has done so before {@code beginMillis}. */
    static boolean isBeforeBegin(long timeMillis, long beginMillis) {
        return timeMillis + ControlTiming.MAX_SERVER_SKEW.toMillis() < beginMillis;
    }

    /** Returns a new bitmap of the charged devices that cannot have begun by {@code timeMillis}. */
    public RoaringBitmap findUnstartedDevices(long timeMillis) {
        return findUnstartedDevices(timeMillis, Long.MAX_VALUE);
    }

    /** Returns those that could still begin before {@code plannedMillis}, because they may have missed a postponement. */
    public RoaringBitmap findUnstartedDevices(long timeMillis, long plannedMillis) {
        return RoaringBitmap.or(beginCohorts.headMap(plannedMillis).entrySet().stream()
                .filter(cohort -> isBeforeBegin(timeMillis, cohort.getKey()))
                .map(Map.Entry::getValue)
                .iterator());
    }

    /** Returns the key of the device in {@link #beginCohorts}, or 0. */
    long getBeginMillis(int deviceIndex) {
        for (Map.Entry<Long, RoaringBitmap> cohort : beginCohorts.entrySet()) {
            if (cohort.getValue().contains(deviceIndex)) {
                return cohort.getKey();
            }
        }
        return 0;
    }

    /** @param charged those of {@code added} that the round of {@code context} charges */
    EventUsage withAdditions(RoaringBitmap added, RoaringBitmap charged, long notBeforeMillis, EntryContext context) {
        long timeMillis = context.timeMillis();
        RoaringBitmap waived = RoaringBitmap.andNot(waivedDevices, added);
        RoaringBitmap lowered = RoaringBitmap.and(added, findLaterDevices(notBeforeMillis));
        lowered.or(charged);
        return new EventUsage(
                waived, withBegin(lowered, notBeforeMillis).beginCohorts.tailMap(timeMillis, false));
    }

    /** A later begin changes nothing, since a device may miss the amend. */
    EventUsage withAmendedBegin(long amendedMillis) {
        return new EventUsage(waivedDevices, withBegin(findLaterDevices(amendedMillis), amendedMillis).beginCohorts);
    }

    /** Moves {@code devices} to the cohort of {@code cohortMillis}. With 0, they are no longer waivable. */
    EventUsage withBegin(RoaringBitmap devices, long cohortMillis) {
        SortedMap<Long, RoaringBitmap> cohorts = new TreeMap<>(beginCohorts);
        cohorts.replaceAll((_, members) -> RoaringBitmap.andNot(members, devices));
        cohorts.merge(cohortMillis, devices, (first, second) -> RoaringBitmap.or(first, second));
        cohorts.entrySet()
                .removeIf(cohort -> cohort.getKey() == 0 || cohort.getValue().isEmpty());
        return new EventUsage(waivedDevices, ImmutableSortedMap.copyOfSorted(cohorts));
    }

    EventUsage withWaiver(RoaringBitmap waived) {
        return new EventUsage(RoaringBitmap.or(waivedDevices, waived), withBegin(waived, 0).beginCohorts);
    }

    private RoaringBitmap findLaterDevices(long timeMillis) {
        return RoaringBitmap.or(beginCohorts.tailMap(timeMillis, false).values().iterator());
    }
}
