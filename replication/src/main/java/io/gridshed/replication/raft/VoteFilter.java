package io.gridshed.replication.raft;

import io.gridshed.replication.raft.RestartRule.Bounds;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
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
    public void checkVote(RequestVoteRequestProto request) throws IOException {
        Bounds current = getBounds();
        // Ratis sends (0, 0) for an empty log, which sorts below every real entry, since terms start at 1.
        TermIndex lastEntry = TermIndex.valueOf(request.getCandidateLastEntry());
        if (lastEntry.compareTo(current.minimumEntry()) < 0
                || (!request.getPreVote() && request.getCandidateTerm() <= current.minimumTerm())) {
            throw new IOException("Vote refused after a restart: candidateTerm=" + request.getCandidateTerm()
                    + ", candidateLastEntry=" + lastEntry + ", " + current);
        }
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
