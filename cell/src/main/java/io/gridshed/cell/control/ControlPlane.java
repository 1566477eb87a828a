package io.gridshed.cell.control;

import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.forecast.TimeSeries;
import java.util.concurrent.CompletableFuture;

/** What the round scheduler and the verifier use of a node's control log. */
public interface ControlPlane extends ControlReplica {
    /** Returns whether this node believes that it leads. This is a hint for scheduling, never a fence. */
    boolean isLeader();

    /** Returns whether the archive proves that the cell has lost entries, such as exemptions, or was replaced. */
    default boolean conflictsWithArchive() {
        return false;
    }

    /**
     * Commits a round, and completes once {@link #getState} shows it. A stale round completes with a rejection. After a
     * failure the outcome is unknown; it is safe to plan the same round number again.
     */
    CompletableFuture<ControlResult> appendRound(RoundEntry round);

    /** Commits confirmations, and completes once {@link #getState} shows them. Repeating them changes nothing. */
    CompletableFuture<ControlResult> appendConfirmations(ConfirmationsEntry confirmations);

    /** Commits the next version of the candidate table, and completes once {@link #getState} shows it. */
    CompletableFuture<ControlResult> appendPresence(PresenceEntry presence);

    /** Commits hourly loads of one device type. Repeating them changes nothing. */
    CompletableFuture<ControlResult> appendLoads(TimeSeries loads);

    /** Has the other nodes expand {@code compact} while this one does, so that none has to after its commit. It does not block. */
    default void announceRound(RoundEntry compact) {}
}
