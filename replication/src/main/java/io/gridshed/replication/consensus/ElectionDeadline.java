package io.gridshed.replication.consensus;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a candidate from counting a vote that arrives later than a fixed timeout after its request. A restarted voter
 * relies on this bound: it waits until no election can still count a vote that it has forgotten. Ratis's own timeout
 * is no bound, since it grows, and a candidate that resumes from a pause can take a late vote before it notices.
 *
 * <p>Slow disks cannot store a vote in that time. So no vote counts before a majority has granted one. If that took too
 * long, the timeout starts again, and only the replies to repeated requests count, which need no write. Thread-safe.
 */
public final class ElectionDeadline {
    private static final Duration CANDIDACY_POLL_INTERVAL = Duration.ofMillis(20);

    /** This replica's part in an election. The methods must not block. */
    public interface Candidacy {
        boolean isCandidate(long term);

        /** Returns whether this replica and {@code otherVoterIds} are a quorum. */
        boolean isMajority(Set<String> otherVoterIds);
    }

    private final Duration timeout;
    private final Ticker ticker;
    private final Candidacy candidacy;
    private final Set<String> grantingVoterIds = new HashSet<>();
    private long electionTerm;
    private long startNanos;
    private boolean hasMajority;
    private boolean isRestarted;

    public ElectionDeadline(Duration timeout, Ticker ticker, Candidacy candidacy) {
        this.timeout = timeout;
        this.ticker = ticker;
        this.candidacy = candidacy;
    }

    /** Call this before each vote request is sent. The first request of a term starts the timeout. */
    public synchronized void recordRequest(long term) {
        if (term > electionTerm) {
            electionTerm = term;
            startNanos = ticker.read();
            grantingVoterIds.clear();
            hasMajority = false;
            isRestarted = false;
        }
    }

    /** Throws unless this replica still stands in {@code term}. */
    public synchronized void checkCandidacy(long term) throws IOException {
        if (term != electionTerm || !candidacy.isCandidate(term)) {
            throw new IOException("The election of term=" + term + " has ended");
        }
    }

    /** Records a granted vote, and waits for a majority of them. Returns whether the request must be repeated. */
    public synchronized boolean awaitMajority(long term, String voterId) throws IOException {
        checkCandidacy(term);
        grantingVoterIds.add(voterId);
        if (!hasMajority && candidacy.isMajority(grantingVoterIds)) {
            hasMajority = true;
            isRestarted = hasTimedOut();
            if (isRestarted) {
                startNanos = ticker.read();
            }
            notifyAll();
        }
        try {
            while (!hasMajority) {
                wait(CANDIDACY_POLL_INTERVAL.toMillis());
                checkCandidacy(term);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The election of term=" + term + " has timed out");
        }
        return isRestarted;
    }

    /** Call this after a reply has arrived, and before it is counted. */
    public synchronized void checkReply(long term) throws IOException {
        if (term != electionTerm || hasTimedOut()) {
            throw new IOException("A vote for term=" + term + " arrived after timeout=" + timeout);
        }
    }

    private boolean hasTimedOut() {
        return ticker.read() - startNanos > timeout.toNanos();
    }
}
