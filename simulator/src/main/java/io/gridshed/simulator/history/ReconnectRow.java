package io.gridshed.simulator.history;

/**
 * One row of a {@code reconnects-*.csv.gz} file: a device whose link a timeline step restored.
 *
 * @param stepMicros when that step ran, which identifies it
 * @param currentStateMicros when the device completed its first sync; 0 if it never did
 * @param backlogReadingCount the readings in its buffer at {@code linkUpMicros}
 * @param drainedMicros when the last of those readings was acknowledged; 0 if some never were
 */
public record ReconnectRow(
        String deviceId,
        long stepMicros,
        long linkUpMicros,
        long currentStateMicros,
        int backlogReadingCount,
        long drainedMicros) {}
