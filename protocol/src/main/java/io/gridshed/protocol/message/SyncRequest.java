package io.gridshed.protocol.message;

/**
 * A device's request for its desired state and the region time. It is also the keepalive of a session.
 *
 * @param isPrimary whether the receiving node is the device's primary, which pushes at once, or a standby
 * @param roundTripMillis the device's smoothed round-trip time, for the node's retransmission timeout; 0 if unknown
 * @param bufferedReadingCount the number of unacknowledged readings
 * @param nodeListVersion {@link NodeList#getVersion()} of the list that the device holds
 */
public record SyncRequest(
        DeviceStatus status, boolean isPrimary, int roundTripMillis, int bufferedReadingCount, int nodeListVersion) {

    public SyncRequest {
        Limits.checkRange("roundTripMillis", roundTripMillis, 0, Limits.MAX_DELAY_MILLIS);
        Limits.checkRange("bufferedReadingCount", bufferedReadingCount, 0, Integer.MAX_VALUE);
    }
}
