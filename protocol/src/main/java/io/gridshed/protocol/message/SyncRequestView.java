package io.gridshed.protocol.message;

import org.jspecify.annotations.Nullable;

/** What a node reads of a {@link SyncRequest}, from the record or from a reusable decoder. */
public interface SyncRequestView {
    StatusView status();

    boolean isPrimary();

    boolean isHeartbeat();

    int roundTripMillis();

    int bufferedReadingCount();

    int nodeListVersion();

    @Nullable
    ChunkView readings();
}
