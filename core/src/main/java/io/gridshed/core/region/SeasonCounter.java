package io.gridshed.core.region;

import io.gridshed.core.device.DeviceField;
import io.gridshed.core.device.DeviceTable;
import org.roaringbitmap.RoaringBitmap;

/** Derives the devices' season counts from the events' history, for a season start that may lie in the past. */
final class SeasonCounter {
    private SeasonCounter() {}

    /** Sets the count of each of {@code members} to its charged events that began at or after {@code startMillis}. */
    static void recountEvents(DeviceTable devices, EventStore events, RoaringBitmap members, long startMillis) {
        var counts = new int[members.isEmpty() ? 0 : members.last() + 1];
        for (RegionEvent event : events.getEvents()) {
            if (event.wasFinishedBy(startMillis)) {
                continue;
            }
            var times = new CommandTimes(event);
            RoaringBitmap uncounted = RoaringBitmap.and(
                    members, events.findEvent(event.getEventId()).orElseThrow().findChargedDevices());
            for (AssignmentChange change : event.changes()) {
                RoaringBitmap firstAdded = RoaringBitmap.and(uncounted, change.addedDevices());
                uncounted.andNot(firstAdded);
                if (!firstAdded.isEmpty() && times.getBeginMillis(change) >= startMillis) {
                    firstAdded.forEach((int deviceIndex) -> counts[deviceIndex]++);
                }
            }
        }
        members.forEach((int deviceIndex) -> devices.setValue(
                DeviceField.SEASON_EVENT_COUNT,
                deviceIndex,
                Math.max(counts[deviceIndex], getUndatedCount(devices, deviceIndex, startMillis))));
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
