package io.gridshed.center;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.server.cell.proto.DeliverEventResponse;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A region's real state machine without devices, which takes the center's events and its own operator's cancels. */
public final class EventCell {
    private final LongSupplier clock;
    private CellStateMachine state = new CellStateMachine();

    public EventCell(LongSupplier clock) {
        this.clock = clock;
        applyEntry(entry -> entry.setInitializeCellId("cell"));
        applyEntry(entry -> entry.setRegistryChange(RegistryChange.newBuilder()
                .setCenterSequence(1)
                .setSetEpoch(SetEpoch.newBuilder().setCellId("cell").setEpoch(1))));
    }

    /** @param eventId empty for {@code cancel-all} */
    public synchronized void cancelEvents(String eventId) {
        advanceTime();
        applyEntry(entry -> entry.setLocalAction(LocalAction.newBuilder()
                .setRequestId("cancel-" + state.getAppliedIndex())
                .setTokenId("token")
                .setCancel(
                        eventId.isEmpty()
                                ? LocalCancel.newBuilder().setIsForAllEvents(true)
                                : LocalCancel.newBuilder().addEventIds(eventId))));
    }

    /** Cancels the running events with the action that ends the rebuild of a restored cell. */
    public synchronized void interruptEvents() {
        List<String> eventIds =
                listRunningEvents().stream().map(EventSpec::getEventId).toList();
        applyEntry(entry -> entry.setLocalAction(LocalAction.newBuilder()
                .setRequestId("restore-2-" + state.getAppliedIndex())
                .setPrincipal("restore")
                .setReason("The cell was restored")
                .setCancel(LocalCancel.newBuilder().addAllEventIds(eventIds))));
    }

    /** Returns the events that are scheduled or running. */
    public synchronized List<EventSpec> listRunningEvents() {
        advanceTime();
        return state.getEvents().stream()
                .filter(CellEvent::isRunning)
                .map(CellEvent::getSpec)
                .toList();
    }

    /** Returns the identifiers of the events that were not cancelled when the cell first had them. */
    public synchronized List<String> listStartedEventIds() {
        return state.getEvents().stream()
                .filter(event -> !event.revisions().getFirst().spec().getIsCancelled())
                .map(CellEvent::getEventId)
                .toList();
    }

    public synchronized void restartFromSnapshot() {
        var restarted = new CellStateMachine();
        restarted.restoreSnapshot(state.captureSnapshot().iterator());
        state = restarted;
    }

    synchronized DeliverEventResponse.Builder deliverEvent(EventSpec spec) {
        advanceTime();
        applyEntry(entry -> entry.setEventSpec(spec.toBuilder().clearFence()));
        CellEvent event = state.findEvent(spec.getEventId()).orElseThrow();
        return DeliverEventResponse.newBuilder()
                .setAppliedRevision(event.getEffectiveRevision())
                .setIsCancelledLocally(event.isCancelledLocally())
                .setCancelHardEndMillis(spec.getIsCancelled() ? event.getHardEndMillis() : 0);
    }

    public synchronized boolean hasEnded(String eventId) {
        advanceTime();
        return state.findEvent(eventId).filter(event -> !event.isOpen()).isPresent();
    }

    public synchronized List<LocalAuditRecord> listLocalActions(long afterSequence) {
        return state.getAuditRecords(afterSequence, Integer.MAX_VALUE);
    }

    private void advanceTime() {
        while (state.isWorkDue(clock.getAsLong())) {
            applyEntry(ControlEntry.Builder::getAdvanceTimeBuilder);
        }
    }

    private void applyEntry(Consumer<ControlEntry.Builder> setContent) {
        ControlEntry.Builder entry = CellStateMachine.createEntry(clock.getAsLong());
        setContent.accept(entry);
        assertThat(state.applyEntry(state.getAppliedIndex() + 1, entry.build()).getRejection())
                .isEqualTo(Rejection.REJECTION_NONE);
    }
}
