package io.gridshed.replication.consensus;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Lengthens the longest election timeout while elections fail. A vote takes several fsyncs on both sides, so no fixed
 * timeout suits every disk. The timeout must be a multiple of that time, or candidates keep splitting the vote.
 * Thread-safe.
 */
public final class ElectionBackoff {
    /** Suits every disk that can commit an entry within the append timeout, and bounds the delay after a recovery. */
    static final Duration MAX_TIMEOUT = Duration.ofMinutes(2);

    /** A split vote between healthy replicas does not lengthen the timeout. */
    private static final int REGULAR_ELECTION_COUNT = 2;

    private static final int SYNC_DURATION_FACTOR = 16;
    private static final Duration MAX_MEASURED_TIMEOUT = Duration.ofSeconds(30);

    private final Duration regularTimeout;
    private long lastTerm = -1;
    private int electionCount;

    public ElectionBackoff(Duration regularTimeout) {
        this.regularTimeout = regularTimeout;
    }

    /**
     * Records the replica's state, and returns its longest election timeout.
     *
     * @param voteSyncDuration how long this replica's last fsync of a vote took
     */
    public synchronized Duration updateTimeout(long term, boolean hasLeader, Duration voteSyncDuration) {
        if (hasLeader) {
            electionCount = 0;
        } else if (lastTerm >= 0 && term > lastTerm) {
            electionCount++;
        }
        lastTerm = Math.max(lastTerm, term);
        if (electionCount == 0) {
            return regularTimeout;
        }
        Duration measured = Comparators.min(voteSyncDuration.multipliedBy(SYNC_DURATION_FACTOR), MAX_MEASURED_TIMEOUT);
        int doublingCount = Math.clamp(electionCount - REGULAR_ELECTION_COUNT, 0, Short.SIZE);
        return Comparators.min(
                Comparators.max(regularTimeout.multipliedBy(1L << doublingCount), measured), MAX_TIMEOUT);
    }
}
