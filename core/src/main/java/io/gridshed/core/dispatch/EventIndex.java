package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.RegionEvent;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Per-device views of one event's design and history, in 9 bytes per device. It is derived from the log alone, so a
 * new leader rebuilds it. Not thread-safe.
 */
final class EventIndex {
    private final EventDesign design;
    private final Strata strata;
    private final List<KeyedOrder> orders;
    private final int[] lastChangeIndexes;
    private final byte[] startCounts;
    private int indexedChangeCount;

    EventIndex(EventDesign design, Strata strata) {
        this.design = design;
        this.strata = strata;
        orders = IntStream.range(0, strata.getStratumCount())
                .mapToObj(stratumIndex ->
                        new KeyedOrder(strata.getMembers(stratumIndex), design.getOrderKey(), stratumIndex))
                .toList();
        int deviceCount =
                strata.getCandidates().isEmpty() ? 0 : strata.getCandidates().last() + 1;
        lastChangeIndexes = new int[deviceCount];
        startCounts = new byte[deviceCount];
    }

    /** Takes in the changes of {@code event} that are new since the last call. */
    void indexChanges(RegionEvent event) {
        for (; indexedChangeCount < event.changes().size(); indexedChangeCount++) {
            AssignmentChange change = event.changes().get(indexedChangeCount);
            change.addedDevices().forEach((int deviceIndex) -> {
                lastChangeIndexes[deviceIndex] = indexedChangeCount;
                startCounts[deviceIndex]++;
            });
            change.releasedDevices().forEach((int deviceIndex) -> lastChangeIndexes[deviceIndex] = indexedChangeCount);
        }
    }

    EventDesign getDesign() {
        return design;
    }

    Strata getStrata() {
        return strata;
    }

    KeyedOrder getOrder(int stratumIndex) {
        return orders.get(stratumIndex);
    }

    /** Returns the index in the event's changes of the last one that added or released a selected device. */
    int getLastChangeIndex(int deviceIndex) {
        return lastChangeIndexes[deviceIndex];
    }

    int getStartCount(int deviceIndex) {
        return startCounts[deviceIndex];
    }

    /** Returns when a change takes effect on the devices that it adds. */
    static long getEffectiveMillis(AssignmentChange change) {
        return Math.max(change.timeMillis(), change.notBeforeMillis());
    }
}
