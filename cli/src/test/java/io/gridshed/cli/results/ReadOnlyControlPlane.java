package io.gridshed.cli.results;

import io.gridshed.cell.control.ControlPlane;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.forecast.TimeSeries;
import java.util.concurrent.CompletableFuture;

/** The control plane of a leader with a valid clock, for a verifier, which only reads it. */
interface ReadOnlyControlPlane extends ControlPlane {
    @Override
    default boolean isClockConfirmed() {
        return true;
    }

    @Override
    default boolean isClockValid() {
        return true;
    }

    @Override
    default boolean isLeader() {
        return true;
    }

    @Override
    default CompletableFuture<Void> startReadBarrier() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    default CompletableFuture<ControlResult> appendRound(RoundEntry round) {
        throw new UnsupportedOperationException("The verifier appends no rounds");
    }

    @Override
    default CompletableFuture<ControlResult> appendConfirmations(ConfirmationsEntry confirmations) {
        throw new UnsupportedOperationException("The verifier appends no confirmations");
    }

    @Override
    default CompletableFuture<ControlResult> appendLoads(TimeSeries loads) {
        throw new UnsupportedOperationException("The verifier appends no loads");
    }

    @Override
    default CompletableFuture<ControlResult> appendPresence(PresenceEntry presence) {
        throw new UnsupportedOperationException("The verifier appends no presence");
    }

    @Override
    default void submitLocalOptOut(int deviceIndex, int keyGeneration, int counter, boolean isOptedOut) {
        throw new UnsupportedOperationException("The verifier reports no opt-outs");
    }
}
