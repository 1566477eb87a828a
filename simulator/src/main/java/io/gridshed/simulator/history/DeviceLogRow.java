package io.gridshed.simulator.history;

import org.jspecify.annotations.Nullable;

/**
 * One row of a {@code device-log-*.csv.gz} file.
 *
 * @param command null for kinds that concern no command
 * @param requestSentMicros when the device first sent the request that the command answers; 0 for a push
 * @param lagMicros how far the simulator's event loop of this device was behind its timers or its input at this time
 */
public record DeviceLogRow(
        long timeMicros,
        String deviceId,
        DeviceLogKind kind,
        @Nullable LoggedCommand command,
        long requestSentMicros,
        long lagMicros) {
    /** Creates a row that the simulator recorded on time. */
    public DeviceLogRow(
            long timeMicros,
            String deviceId,
            DeviceLogKind kind,
            @Nullable LoggedCommand command,
            long requestSentMicros) {
        this(timeMicros, deviceId, kind, command, requestSentMicros, 0);
    }
}
