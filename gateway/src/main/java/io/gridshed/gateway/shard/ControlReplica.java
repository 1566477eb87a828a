package io.gridshed.gateway.shard;

import io.gridshed.cellstate.CellState;
import java.util.concurrent.CompletableFuture;

/**
 * What the gateway uses of a node's control log.
 *
 * <p>Any thread may call any method, and none blocks. Futures complete on threads of the log, so their continuations
 * must not block either.
 */
public interface ControlReplica {
    CellState getState();

    /** Returns region time, which only slews while the clock is valid. It means nothing while {@link #isClockValid} is false. */
    long getRegionTimeMillis();

    /** Returns whether region time is set and agrees with the cell's majority. Serve no device while it is false. */
    boolean isClockValid();

    /**
     * Returns whether the clock is valid and other sites have agreed with it. A cell that starts cut off serves with its
     * hosts' time, however wrong that is, so discard no data because of its age while this is false.
     */
    boolean isClockConfirmed();

    /**
     * Completes when {@link #getState} holds every entry that was committed before this call, and fails if the node
     * cannot prove that in time.
     */
    CompletableFuture<Void> startReadBarrier();

    /**
     * Queues the opt-out state that a device reported, unless that or a newer one is committed. A full queue
     * drops it, since every sync repeats it. Until it commits, the caller must itself withhold curtailments.
     */
    void submitLocalOptOut(int deviceIndex, int keyGeneration, int counter, boolean isOptedOut);
}
