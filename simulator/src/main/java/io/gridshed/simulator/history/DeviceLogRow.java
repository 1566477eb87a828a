package io.gridshed.simulator.history;

import org.jspecify.annotations.Nullable;

/**
 * One row of a {@code device-log-*.csv.gz} file.
 *
 * @param command null for kinds that concern no command
 * @param requestSentMicros when the device first sent the request that the command answers; 0 for a push
 */
public record DeviceLogRow(
        long timeMicros,
        String deviceId,
        DeviceLogKind kind,
        @Nullable LoggedCommand command,
        long requestSentMicros) {}
