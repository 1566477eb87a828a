package io.gridshed.client.operator;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the archive holds of each log, as read from the archive itself. */
public record ArchiveStatus(List<Log> logs) {
    public static final String PATH = "/v1/archive";

    public enum State {
        /** The site has written to the archive within the last 30 s. */
        CURRENT,
        STALE,
        EMPTY,
        DAMAGED,
        UNREACHABLE
    }

    /**
     * @param writtenAt the time of the last record, which a running site writes at least every few seconds
     * @param snapshotAt the time of the snapshot from which a restore replays
     * @param generation the number of restores
     */
    public record Log(
            String site,
            String log,
            State state,
            @Nullable Instant writtenAt,
            @Nullable Long lastIndex,
            @Nullable Instant snapshotAt,
            @Nullable Integer generation,
            @Nullable String detail) {}
}
