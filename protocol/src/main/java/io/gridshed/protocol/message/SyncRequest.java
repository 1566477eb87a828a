package io.gridshed.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * A device's request for its desired state and the region time. It is also the keepalive of a session.
 *
 * @param isPrimary whether the receiving node is the device's primary, which pushes at once, or a standby, which pushes
 *     after a delay and may answer with {@link SyncReply.KeepaliveAck}
 * @param isHeartbeat whether the device expects no reply. The node still replies if the device is out of date.
 * @param roundTripMillis the device's smoothed round-trip time, for the node's retransmission timeout; 0 if unknown
 * @param bufferedReadingCount the number of unacknowledged readings
 * @param nodeListVersion {@link NodeList#getVersion()} of the list that the device holds
 * @param readings over CoAP, the oldest unacknowledged readings. The node stores them without delaying its reply, and
 *     acknowledges them in the reply to a later sync that repeats them.
 */
public record SyncRequest(
        DeviceStatus status,
        boolean isPrimary,
        boolean isHeartbeat,
        int roundTripMillis,
        int bufferedReadingCount,
        int nodeListVersion,
        @Nullable ReadingChunk readings)
        implements SyncRequestView {

    public SyncRequest {
        Limits.checkRange("roundTripMillis", roundTripMillis, 0, Limits.MAX_DELAY_MILLIS);
        Limits.checkRange("bufferedReadingCount", bufferedReadingCount, 0, Integer.MAX_VALUE);
    }
}
