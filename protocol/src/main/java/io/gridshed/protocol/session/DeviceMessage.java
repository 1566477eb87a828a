package io.gridshed.protocol.session;

import io.gridshed.protocol.message.ChunkView;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.protocol.message.StatusView;
import io.gridshed.protocol.message.SyncRequestView;
import io.gridshed.protocol.payload.SyncRequestDecoder;

/** The reusable form of {@link FromDevice} on the device port. Each getter belongs to the kinds that it names. Not thread-safe. */
public final class DeviceMessage {
    /** The authentic messages of the device port. */
    public enum Kind {
        SYNC,
        UPLOAD,
        PROBE,
        CONFIRMATION
    }

    final RequestHandle handle = new RequestHandle();
    final SyncRequestDecoder request = new SyncRequestDecoder();
    final ReadingCursor chunk = new ReadingCursor();
    Kind kind = Kind.SYNC;
    boolean isNewest;
    boolean isReplayedSync;
    int pushNumber;
    int probeDelayMillis;

    public Kind getKind() {
        return kind;
    }

    /** For a sync, an upload or a probe. */
    public RequestHandle getHandle() {
        return handle;
    }

    /** For a sync. */
    public SyncRequestView getRequest() {
        return request;
    }

    /** For a sync or an upload; see {@link FromDevice.Sync#isNewest}. */
    public boolean isNewest() {
        return isNewest;
    }

    /** For a rejected datagram: whether it repeats an authentic sync in the replay window, whose handle and request are set. */
    public boolean isReplayedSync() {
        return isReplayedSync;
    }

    /** For a probe. */
    public int getProbeDelayMillis() {
        return probeDelayMillis;
    }

    /** For a confirmation. */
    public StatusView getStatus() {
        return request.status();
    }

    /** For an upload. The chunk's bytes are valid only until its endpoint verifies another datagram. */
    public ChunkView getChunk() {
        return chunk;
    }

    FromDevice toRecord() {
        return switch (kind) {
            case SYNC -> new FromDevice.Sync(handle, request.toRequest(), isNewest);
            case UPLOAD -> new FromDevice.Upload(handle, chunk.toChunk(), isNewest);
            case PROBE -> new FromDevice.Probe(handle, probeDelayMillis);
            case CONFIRMATION ->
                new FromDevice.PushResponse(
                        pushNumber, new Confirmation(request.status().toStatus()));
        };
    }
}
