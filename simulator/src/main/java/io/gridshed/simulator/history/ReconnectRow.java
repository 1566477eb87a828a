package io.gridshed.simulator.history;

/**
 * A device whose link returned.
 *
 * @param stepMicros when the timeline step that restored the link ran; 0 after a random outage
 * @param currentStateMicros when the device completed its first sync; 0 if it never did
 * @param backlogReadingCount the readings in its buffer at {@code linkUpMicros}
 * @param drainedMicros when the last of those readings was acknowledged; 0 if some never were
 * @param firstContactMicros when its first sync left the link, or over MQTT completed; 0 if none did
 */
public record ReconnectRow(
        String deviceId,
        long stepMicros,
        long linkUpMicros,
        long currentStateMicros,
        int backlogReadingCount,
        long drainedMicros,
        long firstContactMicros) {}
