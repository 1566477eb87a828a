package io.gridshed.replication.consensus;

import java.util.Set;

/** A candidate that never withdraws. */
public final class FakeCandidacy implements ElectionDeadline.Candidacy {
    /** Without the candidate's own vote. */
    public volatile int requiredVoteCount = 1;

    @Override
    public boolean isCandidate(long term) {
        return true;
    }

    @Override
    public boolean isMajority(Set<String> otherVoterIds) {
        return otherVoterIds.size() >= requiredVoteCount;
    }
}
