package io.gridshed.migration.v4.region;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which of an event's selected devices it counts against their program's limits: all but the waived ones. It is
 * immutable, bitmaps included.
 *
 * @param waivableDevices up to format version 3: charged, although none of their commands lets them begin before {@code beginMillis}
 * @param waivedDevices released before they began, and not selected again
 * @param beginCohorts from format version 4 on: the waivable devices, by the earliest begin of any command that they may hold
 */
public record EventUsageV4(
        RoaringBitmap waivableDevices,
        long beginMillis,
        RoaringBitmap waivedDevices,
        ImmutableSortedMap<Long, RoaringBitmap> beginCohorts) {
    static final EventUsageV4 NONE =
            new EventUsageV4(new RoaringBitmap(), 0, new RoaringBitmap(), ImmutableSortedMap.of());

    /** Returns whether a device that has applied a command by {@code timeMillis} has done so before {@code beginMillis}. */
    static boolean isBeforeBegin(long timeMillis, long beginMillis) {
        return timeMillis + ControlTimingV4.MAX_SERVER_SKEW.toMillis() < beginMillis;
    }

    /** Returns a new bitmap of the charged devices that cannot have begun by {@code timeMillis}. */
    public RoaringBitmap findUnstartedDevices(long timeMillis) {
        RoaringBitmap unstarted = findUnstartedDevices(timeMillis, Long.MAX_VALUE);
        if (isBeforeBegin(timeMillis, beginMillis)) {
            unstarted.or(waivableDevices);
        }
        return unstarted;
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
    EventUsageV4 withAdditions(
            RoaringBitmap added, RoaringBitmap charged, long notBeforeMillis, EntryContextV4 context) {
        long timeMillis = context.timeMillis();
        RoaringBitmap waived = RoaringBitmap.andNot(waivedDevices, added);
        if (context.formatVersion() >= 4) {
            RoaringBitmap lowered = RoaringBitmap.and(added, findLaterDevices(notBeforeMillis));
            lowered.or(charged);
            return new EventUsageV4(
                    waivableDevices,
                    beginMillis,
                    waived,
                    withBegin(lowered, notBeforeMillis).beginCohorts.tailMap(timeMillis, false));
        }
        RoaringBitmap waivable = timeMillis < beginMillis ? waivableDevices : new RoaringBitmap();
        if (notBeforeMillis <= timeMillis || added.isEmpty()) {
            return new EventUsageV4(RoaringBitmap.andNot(waivable, added), beginMillis, waived, beginCohorts);
        }
        // After a postponement, the devices that are still waivable may hold a command with the earlier begin.
        long earliestMillis = waivable.isEmpty() ? notBeforeMillis : Math.min(beginMillis, notBeforeMillis);
        return new EventUsageV4(RoaringBitmap.or(waivable, charged), earliestMillis, waived, beginCohorts);
    }

    /** A later begin changes nothing, since a device may miss the amend. */
    EventUsageV4 withAmendedBegin(long amendedMillis) {
        return new EventUsageV4(
                waivableDevices,
                Math.min(beginMillis, amendedMillis),
                waivedDevices,
                withBegin(findLaterDevices(amendedMillis), amendedMillis).beginCohorts);
    }

    /** Moves {@code devices} to the cohort of {@code cohortMillis}. With 0, they are no longer waivable. */
    EventUsageV4 withBegin(RoaringBitmap devices, long cohortMillis) {
        SortedMap<Long, RoaringBitmap> cohorts = new TreeMap<>(beginCohorts);
        cohorts.replaceAll((_, members) -> RoaringBitmap.andNot(members, devices));
        cohorts.merge(cohortMillis, devices, (first, second) -> RoaringBitmap.or(first, second));
        cohorts.entrySet()
                .removeIf(cohort -> cohort.getKey() == 0 || cohort.getValue().isEmpty());
        return new EventUsageV4(waivableDevices, beginMillis, waivedDevices, ImmutableSortedMap.copyOfSorted(cohorts));
    }

    EventUsageV4 withWaiver(RoaringBitmap waived) {
        return new EventUsageV4(
                RoaringBitmap.andNot(waivableDevices, waived),
                beginMillis,
                RoaringBitmap.or(waivedDevices, waived),
                withBegin(waived, 0).beginCohorts);
    }

    private RoaringBitmap findLaterDevices(long timeMillis) {
        return RoaringBitmap.or(beginCohorts.tailMap(timeMillis, false).values().iterator());
    }
}
