package io.gridshed.core.region;

import static java.util.Objects.requireNonNull;

import io.gridshed.core.device.DeviceField;
import io.gridshed.core.device.DeviceTable;
import io.gridshed.core.device.OwnershipPeriods;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.Ownership;
import io.gridshed.core.region.proto.TransferRecord;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** Derives the devices' season counts from the events' history, for a season start that may lie in the past. */
final class SeasonCounter {
    private SeasonCounter() {}

    /** Sets the count of each of {@code members} to its charged events that began at or after {@code startMillis}. */
    static void recountEvents(DeviceTable devices, EventStore events, RoaringBitmap members, long startMillis) {
        RoaringBitmap dated = Bitmaps.filterBitmap(
                members,
                deviceIndex -> devices.findOwnership(deviceIndex)
                        .filter(Ownership::hasEventDates)
                        .isPresent());
        collectBegins(devices, events, dated)
                .forEach((deviceIndex, begins) ->
                        devices.setValue(DeviceField.SEASON_EVENT_COUNT, deviceIndex, (int) begins.values().stream()
                                .filter(beginMillis -> beginMillis >= startMillis)
                                .count()));
        RoaringBitmap others = RoaringBitmap.andNot(members, dated);
        var counts = new Int2IntOpenHashMap();
        for (RegionEvent event : events.getEvents()) {
            if (!event.wasFinishedBy(startMillis)) {
                groupByBegin(events, event, others)
                        .tailMap(startMillis)
                        .values()
                        .forEach(cohort -> cohort.forEach((int deviceIndex) -> counts.addTo(deviceIndex, 1)));
            }
        }
        others.forEach((int deviceIndex) -> devices.setValue(
                DeviceField.SEASON_EVENT_COUNT,
                deviceIndex,
                Math.max(counts.get(deviceIndex), getUndatedCount(devices, deviceIndex, startMillis))));
    }

    /** Returns, for each of {@code members}, its charged events in this and its earlier regions, as {@link EventDateLists} maps them. */
    static Map<Integer, Map<Integer, Long>> collectBegins(
            DeviceTable devices, EventStore events, RoaringBitmap members) {
        Map<Integer, Map<Integer, Long>> beginsByDevice = new HashMap<>();
        members.forEach((int deviceIndex) -> beginsByDevice.put(
                deviceIndex,
                EventDateLists.decodeDates(devices.findOwnership(deviceIndex)
                        .orElse(Ownership.getDefaultInstance())
                        .getEventDates())));
        for (RegionEvent event : events.getEvents()) {
            if (!RoaringBitmap.intersects(members, event.selectedDevices())) {
                continue;
            }
            int hash = EventDateLists.hashEventId(event.getEventId());

            groupByBegin(events, event, members)
                    .forEach((beginMillis, cohort) -> cohort.forEach((int deviceIndex) -> {
                        Map<Integer, Long> begins = requireNonNull(beginsByDevice.get(deviceIndex));

                        // An earlier region's date can be that of a begin which was postponed since.
                        begins.merge(hash, beginMillis, Math::max);
                    }));
        }
        return beginsByDevice;
    }

    /** Groups those of {@code members} that {@code event} has charged by the begin of their first curtailment in it. */
    private static SortedMap<Long, RoaringBitmap> groupByBegin(
            EventStore events, RegionEvent event, RoaringBitmap members) {
        RoaringBitmap undated = RoaringBitmap.and(
                members, events.findEvent(event.getEventId()).orElseThrow().findChargedDevices());

        var times = new CommandTimes(event);
        SortedMap<Long, RoaringBitmap> cohorts = new TreeMap<>();
        var unstarted = new RoaringBitmap();
        for (AssignmentChange change : event.changes()) {
            for (RoaringBitmap cohort : cohorts.tailMap(change.timeMillis() + 1).values()) {
                // These devices have not begun, so their next addition counts.
                unstarted.or(RoaringBitmap.and(cohort, change.releasedDevices()));
                undated.or(unstarted);
            }
            if (!change.addedDevices().isEmpty()) {
                long beginMillis = times.getBeginMillis(change);
                RoaringBitmap added = RoaringBitmap.and(undated, change.addedDevices());
                if (RoaringBitmap.intersects(added, unstarted)) {
                    cohorts.values().forEach(cohort -> cohort.andNot(added));
                }
                cohorts.computeIfAbsent(beginMillis, _ -> new RoaringBitmap()).or(added);
                undated.andNot(added);
                unstarted.andNot(added);
            }
        }
        return cohorts;
    }

    /** Returns the count with which the device of {@code record} enters a season that began at {@code startMillis}, which is 0 if none has. */
    static int countAdoptedEvents(TransferRecord record, long startMillis) {
        if (record.hasEventDates() && startMillis != 0) {
            return EventDateLists.countEventsSince(record.getEventDates(), startMillis);
        }
        return precedesSeason(record.getTransferMillis(), record.getLastReleaseMillis(), startMillis)
                ? 0
                : record.getSeasonEventCount();
    }

    /** A device that was adopted without dates keeps its count if one of its events may be in the season. */
    private static int getUndatedCount(DeviceTable devices, int deviceIndex, long startMillis) {
        long adoptionMillis = devices.getOwnershipTable()
                .getPeriods(deviceIndex, OwnershipPeriods.LOCAL_REGION)
                .getLastPeriod()
                .getStartMillis();
        long releaseMillis = UsageApplier.readMillis(devices, DeviceField.LAST_RELEASE_SECONDS, deviceIndex);
        return precedesSeason(adoptionMillis, releaseMillis, startMillis)
                ? 0
                : devices.getValue(DeviceField.SEASON_EVENT_COUNT, deviceIndex);
    }

    /** Returns whether every event that a device had in its earlier regions was before {@code startMillis}. */
    private static boolean precedesSeason(long transferMillis, long lastReleaseMillis, long startMillis) {
        return Math.min(transferMillis, lastReleaseMillis) < startMillis;
    }
}
