package io.gridshed.replication.consensus;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;

/**
 * Keeps a candidate from counting a vote that arrives after its longest election timeout. Ratis has its own timeout,
 * but a candidate that resumes from a pause can take a late vote before it notices. A restarted voter relies on this
 * bound: it waits until no election can still count a vote that it has forgotten. Thread-safe.
 */
public final class ElectionDeadline {
    private final Duration timeout;
    private final Ticker ticker;
    private long electionTerm;
    private long startNanos;

    public ElectionDeadline(Duration timeout, Ticker ticker) {
        this.timeout = timeout;
        this.ticker = ticker;
    }

    /** Call this before each vote request is sent. The first request of a term starts the timeout. */
    public synchronized void recordRequest(long term) {
        if (term > electionTerm) {
            electionTerm = term;
            startNanos = ticker.read();
        }
    }

    /** Call this after a reply has arrived, and before it is counted. */
    public synchronized void checkReply(long term) throws IOException {
        if (term != electionTerm || ticker.read() - startNanos > timeout.toNanos()) {
            throw new IOException("A vote for term=" + term + " arrived after timeout=" + timeout);
        }
    }
}
