package io.gridshed.region.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.forecast.proto.TimeSeries;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.ConfirmationsEntry;
import io.gridshed.core.region.proto.ControlEntry;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.PresenceEntry;
import io.gridshed.core.region.proto.Rejection;
import io.gridshed.core.region.proto.RoundEntry;
import java.util.concurrent.CompletableFuture;

/** A node with the real state machine, whose barriers and appends complete at once. Subclasses supply the time. */
public abstract class FakeControlPlane implements ControlPlane {
    public volatile boolean isLeader = true;
    public volatile boolean isClockValid = true;
    public volatile boolean isClockConfirmed = true;

    protected final RegionStateMachine state = new RegionStateMachine();

    public ControlEntry.Builder createEntry() {
        return RegionStateMachine.createEntry(getRegionTimeMillis());
    }

    /** Applies an entry that must not be rejected. */
    public ControlResult applyEntry(ControlEntry.Builder entry) {
        ControlResult result = applyNextEntry(entry);
        assertThat(result.getRejection()).as(result.getDetail()).isEqualTo(Rejection.REJECTION_NONE);
        return result;
    }

    @Override
    public RegionStateMachine getState() {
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
