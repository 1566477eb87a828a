package io.gridshed.protocol.message;

import org.jspecify.annotations.Nullable;

/** What a node reads of a {@link SyncRequest}, from the record or from a reusable decoder. */
public interface SyncRequestView {
    StatusView status();

    boolean isPrimary();

    boolean isHeartbeat();

    int roundTripMillis();

    int bufferedReadingCount();

    /** Returns false for a connector, which learns the nodes from its link. */
    default boolean hasNodeList() {
        return true;
    }

    int nodeListVersion();

    @Nullable
    ChunkView readings();
}
