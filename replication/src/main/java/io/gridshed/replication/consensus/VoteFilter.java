package io.gridshed.replication.consensus;

import io.gridshed.replication.consensus.RestartRule.Bounds;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Keeps a replica from contradicting what it may have promised before its start. Closed until it has bounds. */
public final class VoteFilter {
    private volatile @Nullable Bounds bounds;

    public boolean isOpen() {
        return bounds != null;
    }

    /**
     * Opens the filter, or replaces its entry bound, which may have named an uncommitted entry that is gone. The first
     * term bound stays, because the replica remembers every vote since.
     */
    public synchronized void updateBounds(Bounds newBounds) {
        Bounds current = bounds;
        bounds = current == null ? newBounds : new Bounds(current.minimumTerm(), newBounds.minimumEntry());
    }

    /** Checks a vote request in either direction; an outbound one includes this replica's vote for itself. */
    public void checkVote(VoteRequest request) throws IOException {
        Bounds current = getBounds();
        LogPosition lastEntry = request.candidateLastEntry();
        if (lastEntry.compareTo(current.minimumEntry()) < 0
                || (!request.isPreVote() && request.candidateTerm() <= current.minimumTerm())) {
            throw new IOException("Vote refused after a restart: candidateTerm=" + request.candidateTerm()
                    + ", candidateLastEntry=" + lastEntry + ", " + current);
        }
    }

    /** Refuses further votes up to {@code term}, and appends below it, after a vote that Raft itself does not know of. */
    public synchronized void recordVote(long term) throws IOException {
        Bounds current = getBounds();
        bounds = new Bounds(Math.max(current.minimumTerm(), term), current.minimumEntry());
    }

    /** Returns whether a log that ends at {@code lastEntry} has all that the replica may have acknowledged before. */
    public boolean hasReachedBound(LogPosition lastEntry) throws IOException {
        return lastEntry.compareTo(getBounds().minimumEntry()) >= 0;
    }

    /** Returns the lowest term of an append or a snapshot installation that the replica may accept. */
    public long getMinimumLeaderTerm(long fencedTerm) throws IOException {
        return Math.max(getBounds().minimumTerm(), fencedTerm + 1);
    }

    private Bounds getBounds() throws IOException {
        Bounds current = bounds;
        if (current == null) {
            throw new IOException("The replica has restarted and is still querying its peers");
        }
        return current;
    }
}
