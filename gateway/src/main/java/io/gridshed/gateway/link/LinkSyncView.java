package io.gridshed.gateway.link;

import io.gridshed.gateway.link.proto.LinkSync;
import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.StatusView;
import io.gridshed.protocol.message.SyncRequestView;
import org.jspecify.annotations.Nullable;

/** A sync from a connector, as the shards read it. */
record LinkSyncView(StatusView status, boolean isPrimary, int bufferedReadingCount) implements SyncRequestView {
    LinkSyncView(LinkSync sync) {
        this(new LinkStatusView(sync.getStatus()), sync.getIsPrimary(), sync.getBufferedReadingCount());
    }

    @Override
    public boolean isHeartbeat() {
        return false;
    }

    @Override
    public int roundTripMillis() {
        return 0;
    }

    @Override
    public boolean hasNodeList() {
        return false;
    }

    @Override
    public int nodeListVersion() {
        return 0;
    }

    @Override
    public @Nullable ChunkView readings() {
        return null;
    }
}
