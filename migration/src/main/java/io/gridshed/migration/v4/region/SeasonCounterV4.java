package io.gridshed.migration.v4.region;

import static java.util.Objects.requireNonNull;

import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.proto.RegionModelV4.TransferRecord;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Ownership;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** Derives the devices' season counts from the events' history, for a season start that may lie in the past. */
final class SeasonCounterV4 {
    private SeasonCounterV4() {}

    /** Sets the count of each of {@code members} to its charged events that began at or after {@code startMillis}. */
    static void recountEvents(DeviceTableV4 devices, EventStoreV4 events, RoaringBitmap members, long startMillis) {
        RoaringBitmap dated = BitmapsV4.filterBitmap(
                members,
                deviceIndex -> devices.findOwnership(deviceIndex)
                        .filter(Ownership::hasEventDates)
                        .isPresent());
        collectBegins(devices, events, dated)
                .forEach((deviceIndex, begins) ->
                        devices.setValue(DeviceFieldV4.SEASON_EVENT_COUNT, deviceIndex, (int) begins.values().stream()
                                .filter(beginMillis -> beginMillis >= startMillis)
                                .count()));
        RoaringBitmap others = RoaringBitmap.andNot(members, dated);
        var counts = new Int2IntOpenHashMap();
        for (RegionEventV4 event : events.getEvents()) {
            if (!event.wasFinishedBy(startMillis)) {
                groupByBegin(events, event, others)
                        .tailMap(startMillis)
                        .values()
                        .forEach(cohort -> cohort.forEach((int deviceIndex) -> counts.addTo(deviceIndex, 1)));
            }
        }
        others.forEach((int deviceIndex) -> devices.setValue(
                DeviceFieldV4.SEASON_EVENT_COUNT,
                deviceIndex,
                Math.max(counts.get(deviceIndex), getUndatedCount(devices, deviceIndex, startMillis))));
    }

    /** Returns, for each of {@code members}, its charged events in this and its earlier regions, as {@link EventDateListsV4} maps them. */
    static Map<Integer, Map<Integer, Long>> collectBegins(
            DeviceTableV4 devices, EventStoreV4 events, RoaringBitmap members) {
        Map<Integer, Map<Integer, Long>> beginsByDevice = new HashMap<>();
        members.forEach((int deviceIndex) -> beginsByDevice.put(
                deviceIndex,
                EventDateListsV4.decodeDates(devices.findOwnership(deviceIndex)
                        .orElse(Ownership.getDefaultInstance())
                        .getEventDates())));
        for (RegionEventV4 event : events.getEvents()) {
            if (!RoaringBitmap.intersects(members, event.selectedDevices())) {
                continue;
            }
            int hash = EventDateListsV4.hashEventId(event.getEventId());
            List<Integer> continuedHashes =
                    ContinuedEventsV4.findContinuedEvents(events, event.getSpec()).eventIds().stream()
                            .map(EventDateListsV4::hashEventId)
                            .toList();
            groupByBegin(events, event, members)
                    .forEach((beginMillis, cohort) -> cohort.forEach((int deviceIndex) -> {
                        Map<Integer, Long> begins = requireNonNull(beginsByDevice.get(deviceIndex));
                        if (continuedHashes.stream().noneMatch(begins::containsKey)) {
                            // An earlier region's date can be that of a begin which was postponed since.
                            begins.merge(hash, beginMillis, Math::max);
                        }
                    }));
        }
        return beginsByDevice;
    }

    /** Groups those of {@code members} that {@code event} has charged by the begin of their first curtailment in it. */
    private static SortedMap<Long, RoaringBitmap> groupByBegin(
            EventStoreV4 events, RegionEventV4 event, RoaringBitmap members) {
        RoaringBitmap undated = RoaringBitmap.and(
                members, events.findEvent(event.getEventId()).orElseThrow().findChargedDevices());
        undated.andNot(
                ContinuedEventsV4.findContinuedEvents(events, event.getSpec()).findChargedDevices());
        var times = new CommandTimesV4(event);
        SortedMap<Long, RoaringBitmap> cohorts = new TreeMap<>();
        var unstarted = new RoaringBitmap();
        for (AssignmentChangeV4 change : event.changes()) {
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
            return EventDateListsV4.countEventsSince(record.getEventDates(), startMillis);
        }
        return precedesSeason(record.getTransferMillis(), record.getLastReleaseMillis(), startMillis)
                ? 0
                : record.getSeasonEventCount();
    }

    /** A device that was adopted without dates keeps its count if one of its events may be in the season. */
    private static int getUndatedCount(DeviceTableV4 devices, int deviceIndex, long startMillis) {
        long adoptionMillis = devices.findOwnership(deviceIndex)
                .map(ownership -> ownership.getBoundaryMillisList().getLast())
                .orElse(0L);
        long releaseMillis = UsageApplierV4.readMillis(devices, DeviceFieldV4.LAST_RELEASE_SECONDS, deviceIndex);
        return precedesSeason(adoptionMillis, releaseMillis, startMillis)
                ? 0
                : devices.getValue(DeviceFieldV4.SEASON_EVENT_COUNT, deviceIndex);
    }

    /** Returns whether every event that a device had in its earlier regions was before {@code startMillis}. */
    private static boolean precedesSeason(long transferMillis, long lastReleaseMillis, long startMillis) {
        return Math.min(transferMillis, lastReleaseMillis) < startMillis;
    }
}
