package io.gridshed.cellstate;

import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.proto.cell.RestoreEvents;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Takes the events of a restored or empty cell through its rebuild.
 *
 * <p>Devices follow the lost cell's commands until the rebuild has finished. So the restore itself changes no event, and nothing is dated
 * earlier than its entry.
 */
record RestoredEvents(CellData data, EntryContext context) {
    /** Returns the events that advance with time. Those of a restored cell wait, because it can deliver no command. */
    static List<TrackedEvent> listAdvancingEvents(CellData data) {
        return data.getHeader().getIsRestored() ? List.of() : data.events.getUnfinishedEvents();
    }

    /** Returns the unfinished events that had begun before an open gap of the log, and whose later rounds are thus lost. */
    static List<String> listInterruptedEventIds(CellData data) {
        return data.events.getUnfinishedEvents().stream()
                .map(TrackedEvent::event)
                .filter(event -> data.getHeader().getLogGapsList().stream()
                        .anyMatch(gap -> gap.getEndMillis() == 0 && hadBegun(event, gap)))
                .map(CellEvent::getEventId)
                .toList();
    }

    private static boolean hadBegun(CellEvent event, LogGap gap) {
        return event.findAsOf(gap.getPrecedingLogIndex())
                .filter(archived -> archived.getPhase() != EventPhase.EVENT_PHASE_PAUSED
                        && (!archived.isRunning()
                                || CommandTimes.getPlannedBeginMillis(archived) <= gap.getStartMillis()))
                .isPresent();
    }

    /**
     * Ends every assignment when a restored cell gets {@code epoch}, so a scheduled event selects its devices again. The shadows keep
     * epoch 0 until the center names their devices.
     */
    void releaseAssignedDevices(long epoch) {
        EntryContext rebuild = context.withEpoch(epoch);
        for (TrackedEvent tracked : data.events.getUnfinishedEvents()) {
            RoaringBitmap assigned = tracked.event().assignedDevices();
            TrackedEvent released = tracked;
            if (!assigned.isEmpty()) {
                data.events.commandRelease(tracked.event(), assigned, context);
                released =
                        EventStore.recordRelease(tracked, assigned, AssignmentCause.ASSIGNMENT_CAUSE_REBUILD, rebuild);
            }
            if (EventLifecycle.isWorkDue(data, released, context.timeMillis(), AdvanceTimeEntry.getDefaultInstance())) {
                new EventLifecycle(data, rebuild).advanceEvent(released, AdvanceTimeEntry.getDefaultInstance());
            } else {
                data.events.putEvent(released);
            }
            data.periods.editPeriods(
                    tracked.event().getEventId(),
                    context.logIndex(),
                    context.timeMillis(),
                    PeriodEditor::coverLostRenewals);
        }
    }

    /** Call it in the entry that ends the rebuild, which is when devices can first receive a release. */
    void cancelInterruptedEvents() {
        // An earlier change of the same batch may have staged these events.
        data.events.publishEvents();
        List<String> eventIds = listInterruptedEventIds(data);
        if (!eventIds.isEmpty()) {
            var _ = new LocalActionApplier(data, context)
                    .applyAction(LocalAction.newBuilder()
                            .setRequestId("restore-" + context.epoch() + "-" + context.logIndex())
                            .setPrincipal("restore")
                            .setReason("The cell was restored")
                            .setCancel(LocalCancel.newBuilder().addAllEventIds(eventIds))
                            .build());
        }
    }

    void restoreEvents(RestoreEvents change) {
        var lifecycle = new EventLifecycle(data, context);
        for (EventSpec spec : change.getOpenEventsList()) {
            recordEvent(spec);
            lifecycle.deliverSpec(spec);
        }
        for (EventSpec spec : change.getClosedEventsList()) {
            recordEvent(spec);
            if (data.events
                    .findEvent(spec.getEventId())
                    .filter(tracked -> tracked.event().getPhase() == EventPhase.EVENT_PHASE_FINISHED)
                    .isEmpty()) {
                // Only the center's own cancel has a revision, or a restored center would cancel the event everywhere.
                lifecycle.cancelEvent(
                        spec.getIsCancelled()
                                ? spec
                                : spec.toBuilder()
                                        .setIsCancelled(true)
                                        .clearRevision()
                                        .build(),
                        /* isLocal= */ !spec.getIsCancelled());
            }
        }
    }

    private void recordEvent(EventSpec spec) {
        data.headerStore.recordPlannedPeriod(spec);
        if (!data.getHeader().getIsRestored()) {
            data.headerStore.skipResultVersions(context.timeMillis());
        }
        if (data.events.findEvent(spec.getEventId()).isEmpty()) {
            data.headerStore.recordLostEvent(spec.getEventId());
        }
    }
}
