package io.gridshed.protocol.mqtt;

import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncRequest;

/** A message that a device publishes. */
public sealed interface Uplink {
    /** The reply repeats {@code requestId}, so that the device knows when the answered request was sent. */
    record Sync(long requestId, SyncRequest request) implements Uplink {}

    record PushResponse(Confirmation confirmation) implements Uplink {}

    /** It is backlog if it exceeds {@link io.gridshed.protocol.message.UploadCredit#MAX_CURRENT_READING_COUNT}. */
    record Upload(ReadingChunk chunk) implements Uplink {}
}
