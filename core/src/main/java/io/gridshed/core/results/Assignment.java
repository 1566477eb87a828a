package io.gridshed.core.results;

import static io.gridshed.core.results.DevicePages.forEachSlot;

import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.CommandTimes;
import io.gridshed.core.region.RegionEvent;
import java.util.List;

/**
 * One addition of a device to an event, with the period for which the device was commanded to curtail. The period is empty
 * if the device was released before it began.
 *
 * @param eventIndex identifies the event among those that are compared
 */
record Assignment(int eventIndex, long logIndex, long beginMillis, long endMillis) {
    /** Appends the event's assignments of the devices of one page to the lists of their slots. */
    static void collectAssignments(RegionEvent event, int eventIndex, int firstIndex, List<List<Assignment>> bySlot) {
        var times = new CommandTimes(event);
        for (AssignmentChange change : event.changes()) {
            forEachSlot(change.releasedDevices(), firstIndex, slot -> {
                List<Assignment> assignments = bySlot.get(slot);
                assignments.add(assignments.removeLast().withReleaseAt(change.timeMillis()));
            });
            long beginMillis = times.getBeginMillis(change);
            forEachSlot(
                    change.addedDevices(),
                    firstIndex,
                    slot -> bySlot.get(slot)
                            .add(new Assignment(
                                    eventIndex,
                                    change.logIndex(),
                                    beginMillis,
                                    times.getRestoreMillis(firstIndex + slot))));
        }
    }

    boolean hasCurtailed() {
        return beginMillis < endMillis;
    }

    long countCurtailedMillis(long fromMillis, long toMillis) {
        return Math.max(0, Math.min(endMillis, toMillis) - Math.max(beginMillis, fromMillis));
    }

    private Assignment withReleaseAt(long releaseMillis) {
        return new Assignment(eventIndex, logIndex, beginMillis, Math.min(endMillis, releaseMillis));
    }
}
