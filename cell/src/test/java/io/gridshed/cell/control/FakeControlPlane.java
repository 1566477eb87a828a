package io.gridshed.cell.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.forecast.TimeSeries;
import java.util.concurrent.CompletableFuture;

/** A node with the real state machine, whose barriers and appends complete at once. Subclasses supply the time. */
public abstract class FakeControlPlane implements ControlPlane {
    public volatile boolean isLeader = true;
    public volatile boolean isClockValid = true;
    public volatile boolean isClockConfirmed = true;

    protected final CellStateMachine state = new CellStateMachine();

    public ControlEntry.Builder createEntry() {
        return CellStateMachine.createEntry(getRegionTimeMillis());
    }

    /** Applies an entry that must not be rejected. */
    public ControlResult applyEntry(ControlEntry.Builder entry) {
        ControlResult result = applyNextEntry(entry);
        assertThat(result.getRejection()).as(result.getDetail()).isEqualTo(Rejection.REJECTION_NONE);
        return result;
    }

    @Override
    public CellStateMachine getState() {
        return state;
    }

    @Override
    public boolean isClockValid() {
        return isClockValid;
    }

    @Override
    public boolean isClockConfirmed() {
        return isClockValid && isClockConfirmed;
    }

    @Override
    public boolean isLeader() {
        return isLeader;
    }

    @Override
    public CompletableFuture<Void> startReadBarrier() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<ControlResult> appendRound(RoundEntry round) {
        return CompletableFuture.completedFuture(applyNextEntry(createEntry().setRound(round)));
    }

    @Override
    public CompletableFuture<ControlResult> appendLoads(TimeSeries loads) {
        return CompletableFuture.completedFuture(applyNextEntry(createEntry().setLoads(loads)));
    }

    @Override
    public CompletableFuture<ControlResult> appendPresence(PresenceEntry presence) {
        return CompletableFuture.completedFuture(applyNextEntry(createEntry().setPresence(presence)));
    }

    @Override
    public CompletableFuture<ControlResult> appendConfirmations(ConfirmationsEntry confirmations) {
        return CompletableFuture.completedFuture(applyNextEntry(createEntry().setConfirmations(confirmations)));
    }

    @Override
    public void submitLocalOptOut(int deviceIndex, int keyGeneration, int counter, boolean isOptedOut) {
        throw new UnsupportedOperationException("This test expects no opt-out");
    }

    private synchronized ControlResult applyNextEntry(ControlEntry.Builder entry) {
        return state.applyEntry(state.getAppliedIndex() + 1, entry.build());
    }
}
