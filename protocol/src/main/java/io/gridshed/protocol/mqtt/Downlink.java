package io.gridshed.protocol.mqtt;

import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.UploadReply;

/** A message that a node publishes to a device. */
public sealed interface Downlink {
    record Push(Command command) implements Downlink {}

    record SyncResponse(long requestId, SyncReply reply) implements Downlink {}

    record UploadResponse(UploadReply reply) implements Downlink {}

    /** Tells the device's developer why a publication was refused. */
    record ErrorReport(String message) implements Downlink {}
}
