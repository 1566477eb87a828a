package io.gridshed.core.results;

import static io.gridshed.core.results.DevicePages.forEachSlot;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.CommandTimes;
import io.gridshed.core.region.RegionEvent;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The changes of one event that concern the participants of a result, by page. A feeder's result thus costs neither the
 * devices of a regional event beside it, nor a visit per page to each of the thousands of changes that opt-outs cause.
 */
final class EventAssignments {
    private record Change(AssignmentChange source, RoaringBitmap added, RoaringBitmap released) {}

    private final CommandTimes times;
    private final long rampInStartMillis;
    private final ImmutableListMultimap<Integer, Change> changesByPage;

    /** @param rampInStartMillis no assignment begins earlier, because a postponement ended the curtailments before it */
    EventAssignments(RegionEvent event, RoaringBitmap participants, long rampInStartMillis) {
        this.rampInStartMillis = rampInStartMillis;
        times = new CommandTimes(event);
        changesByPage = DevicePages.indexByPage(
                event.changes().stream()
                        .map(change -> new Change(
                                change,
                                RoaringBitmap.and(change.addedDevices(), participants),
                                RoaringBitmap.and(change.releasedDevices(), participants)))
                        .toList(),
                change -> RoaringBitmap.or(change.added(), change.released()));
    }

    /** Appends the assignments of the participants of one page to the lists of their slots. */
    void collectAssignments(int eventIndex, int firstIndex, ListMultimap<Integer, Assignment> bySlot) {
        for (Change change : changesByPage.get(firstIndex)) {
            forEachSlot(change.released(), firstIndex, slot -> {
                List<Assignment> assignments = bySlot.get(slot);
                assignments.add(assignments.removeLast().withRelease(change.source()));
            });
            long beginMillis = Math.max(rampInStartMillis, times.getBeginMillis(change.source()));
            forEachSlot(
                    change.added(),
                    firstIndex,
                    slot -> bySlot.get(slot)
                            .add(new Assignment(
                                    eventIndex,
                                    change.source().logIndex(),
                                    beginMillis,
                                    times.getRestoreMillis(firstIndex + slot))));
        }
    }
}
