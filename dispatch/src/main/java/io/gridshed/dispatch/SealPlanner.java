package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.ControlTiming;
import java.util.ArrayList;
import java.util.List;

/** Chooses the finished events that no round or measurement reads any more. */
public final class SealPlanner {
    /** Bounds the time for which one entry occupies the apply thread, unless a single event exceeds it. */
    private static final int MAX_ENTRY_DEVICE_COUNT = 10_000;

    private static final int MAX_ENTRY_EVENT_COUNT = 100;

    /** Bounds the heap of a region that always has a running event. */
    private static final int MAX_DEFERRED_EVENT_COUNT = 4;

    private SealPlanner() {}

    public static List<String> selectEventIds(CellState state, long nowMillis, DispatchSettings settings) {
        // A lost cell may have granted leases of which this one has no periods.
        if (state.getLogGaps().stream()
                .anyMatch(gap -> gap.getEndMillis() == 0
                        || Math.abs(nowMillis - gap.getEndMillis()) < ControlTiming.MAX_LEASE.toMillis())) {
            return List.of();
        }
        List<CellEvent> dueEvents = new ArrayList<>();
        boolean isCommanding = false;
        for (CellEvent event : state.getEvents()) {
            if (!event.isSealable()) {
                isCommanding |= !event.selectedDevices().isEmpty();
            } else if (!ReboundMeter.isRebounding(event, nowMillis, settings)) {
                dueEvents.add(event);
            }
        }
        // A cancel and its releases would wait for the apply thread.
        if (isCommanding && dueEvents.stream().filter(SealPlanner::isLarge).count() <= MAX_DEFERRED_EVENT_COUNT) {
            dueEvents.removeIf(SealPlanner::isLarge);
        }
        List<String> eventIds = new ArrayList<>();
        long deviceCount = 0;
        for (CellEvent event : dueEvents) {
            eventIds.add(event.getEventId());
            deviceCount += event.selectedDevices().getCardinality();
            if (eventIds.size() == MAX_ENTRY_EVENT_COUNT || deviceCount >= MAX_ENTRY_DEVICE_COUNT) {
                break;
            }
        }
        return eventIds;
    }

    private static boolean isLarge(CellEvent event) {
        return event.selectedDevices().getCardinality() >= MAX_ENTRY_DEVICE_COUNT;
    }
}
