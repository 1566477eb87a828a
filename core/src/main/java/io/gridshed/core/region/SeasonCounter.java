package io.gridshed.core.region;

import io.gridshed.core.device.DeviceField;
import io.gridshed.core.device.DeviceTable;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.roaringbitmap.RoaringBitmap;

/** Derives the devices' season counts from the events' history, for a season start that may lie in the past. */
final class SeasonCounter {
    private SeasonCounter() {}

    /** Sets the count of each of {@code members} to its charged events that began at or after {@code startMillis}. */
    static void recountEvents(DeviceTable devices, EventStore events, RoaringBitmap members, long startMillis) {
        var counts = new Int2IntOpenHashMap();
        for (RegionEvent event : events.getEvents()) {
            if (!event.wasFinishedBy(startMillis)) {
                RoaringBitmap charged = RoaringBitmap.and(
                        members,
                        events.findEvent(event.getEventId()).orElseThrow().findChargedDevices());
                charged.andNot(ContinuedEvents.findContinuedEvents(events, event.getSpec())
                        .findChargedDevices());
                findBegunSince(event, charged, startMillis).forEach((int deviceIndex) -> counts.addTo(deviceIndex, 1));
            }
        }
        members.forEach((int deviceIndex) -> devices.setValue(
                DeviceField.SEASON_EVENT_COUNT,
                deviceIndex,
                Math.max(counts.get(deviceIndex), getUndatedCount(devices, deviceIndex, startMillis))));
    }

    /** Returns those of {@code devices} whose first curtailment in {@code event} may begin at or after {@code startMillis}. */
    private static RoaringBitmap findBegunSince(RegionEvent event, RoaringBitmap devices, long startMillis) {
        var times = new CommandTimes(event);
        var begunSince = new RoaringBitmap();
        var begunBefore = new RoaringBitmap();
        long firstBeginMillis = 0;
        for (AssignmentChange change : event.changes()) {
            if (change.timeMillis() < firstBeginMillis) {
                // These devices have not begun, so their next addition counts.
                begunBefore.andNot(change.releasedDevices());
            }
            if (!change.addedDevices().isEmpty()) {
                long beginMillis = times.getBeginMillis(change);
                firstBeginMillis = firstBeginMillis == 0 ? beginMillis : firstBeginMillis;
                (beginMillis < startMillis ? begunBefore : begunSince)
                        .or(RoaringBitmap.andNot(change.addedDevices(), begunBefore));
            }
        }
        return RoaringBitmap.and(begunSince, devices);
    }

    /** A transfer record does not date its events, so a device keeps its count if one of them may be in the season. */
    private static int getUndatedCount(DeviceTable devices, int deviceIndex, long startMillis) {
        long adoptionMillis = devices.findOwnership(deviceIndex)
                .map(ownership -> ownership.getBoundaryMillisList().getLast())
                .orElse(0L);
        long releaseMillis = UsageApplier.readMillis(devices, DeviceField.LAST_RELEASE_SECONDS, deviceIndex);
        return precedesSeason(adoptionMillis, releaseMillis, startMillis)
                ? 0
                : devices.getValue(DeviceField.SEASON_EVENT_COUNT, deviceIndex);
    }

    /** Returns whether every event that a device had in its earlier regions was before {@code startMillis}. */
    static boolean precedesSeason(long transferMillis, long lastReleaseMillis, long startMillis) {
        return Math.min(transferMillis, lastReleaseMillis) < startMillis;
    }
}
