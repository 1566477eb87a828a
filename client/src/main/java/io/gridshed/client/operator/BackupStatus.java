package io.gridshed.client.operator;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a backup needs to know of a region besides its snapshots.
 *
 * @param readingsIndex the applied index of the readings log
 * @param oldestForwardIndexes by destination region, the index in that log of the oldest batch that awaits forwarding
 * @param unreachedSince the node's start, if neither a device nor the running cluster has reached the cell since then
 */
public record BackupStatus(
        long readingsIndex,
        Map<String, Long> oldestForwardIndexes,
        @Nullable Instant unreachedSince) {
    public static final String PATH = "/v1/backup-status";
}
