package io.gridshed.protocol.message;

import org.jspecify.annotations.Nullable;

/** A node's answer to a {@link SyncRequest}. */
public sealed interface SyncReply {
    KeepaliveAck KEEPALIVE_ACK = new KeepaliveAck();

    /**
     * The device's state as of a read barrier that started after the request arrived.
     *
     * @param regionTimeMillis the node's region time, read after the request arrived and before the reply left
     * @param nodeList the region's nodes, or null if the request named the present version
     * @param requestIntervalMillis the grant: over CoAP, the device may repeat one request per interval; 0 keeps the
     *     last grant
     * @param storedRange the request's readings that are durable, or null for none
     */
    record Current(
            long regionTimeMillis,
            Command command,
            UploadCredit uploadCredit,
            @Nullable NodeList nodeList,
            int requestIntervalMillis,
            @Nullable StoredRange storedRange)
            implements SyncReply {
        public Current(long regionTimeMillis, Command command, UploadCredit uploadCredit, @Nullable NodeList nodeList) {
            this(regionTimeMillis, command, uploadCredit, nodeList, 0, null);
        }

        public Current {
            Limits.checkRange("requestIntervalMillis", requestIntervalMillis, 0, Limits.MAX_DELAY_MILLIS);
            Limits.checkTime("regionTimeMillis", regionTimeMillis);
        }
    }

    /** Answers a standby sync only. It says nothing about the desired state, so it needs no read barrier. */
    record KeepaliveAck() implements SyncReply {}

    /** The device belongs to another region, whose nodes these are. */
    record Redirect(NodeList nodeList) implements SyncReply {}

    /** The node cannot prove that its state is current. The device tries another, and this one after the delay. */
    record Unavailable(int retryAfterMillis) implements SyncReply {
        public Unavailable {
            Limits.checkRange("retryAfterMillis", retryAfterMillis, 0, Limits.MAX_DELAY_MILLIS);
        }
    }
}
