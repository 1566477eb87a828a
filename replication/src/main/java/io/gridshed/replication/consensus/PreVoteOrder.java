package io.gridshed.replication.consensus;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Decides pre-votes just after a leader has fallen silent: a voter grants one only to a candidate that precedes it, by a longer log
 * or else a lower identifier. The first of the live voters thus gets every pre-vote.
 *
 * <p>Ratis counts a granted pre-vote as contact with the leader, and refuses others for a whole timeout. If every live voter is
 * needed, as after the loss of a zone, candidates then block each other for seconds. A pre-vote binds nobody, so no safety
 * property depends on this class. Thread-safe.
 */
public final class PreVoteOrder {
    /** After this many election timeouts of silence, Ratis decides alone, because the first voter may be unable to win. */
    private static final int ORDERED_TIMEOUT_COUNT = 3;

    private final Duration electionTimeout;

    private final Ticker ticker;

    /** When a preceding candidate last asked. */
    private volatile OptionalLong lastGrantNanos = OptionalLong.empty();

    public record Voter(String nodeId, LogPosition lastEntry) {}

    public PreVoteOrder(Duration electionTimeout, Ticker ticker) {
        this.ticker = ticker;
        this.electionTimeout = electionTimeout;
    }

    /** Returns whether {@code voter} grants the pre-vote, or nothing if Ratis decides. {@code silence} counts from the leader's last message. */
    public Optional<Boolean> decidePreVote(Voter voter, Voter candidate, Duration silence) {
        if (!isOrdered(silence)) {
            return Optional.empty();
        }
        int logOrder = candidate.lastEntry().compareTo(voter.lastEntry());
        boolean isGranted = logOrder > 0 || (logOrder == 0 && candidate.nodeId().compareTo(voter.nodeId()) < 0);
        if (isGranted) {
            lastGrantNanos = OptionalLong.of(ticker.read());
        }
        return Optional.of(isGranted);
    }

    /** Returns whether this voter leaves the election to a preceding candidate, with which it would split the vote. */
    public boolean isDeferring(Duration silence) {
        return isOrdered(silence)
                && lastGrantNanos.stream().anyMatch(nanos -> ticker.read() - nanos < silence.toNanos());
    }

    /** Returns whether pre-votes follow this order, so that repeating one disturbs no other candidate. */
    public boolean isOrdered(Duration silence) {
        return silence.compareTo(electionTimeout) >= 0
                && silence.compareTo(electionTimeout.multipliedBy(ORDERED_TIMEOUT_COUNT)) < 0;
    }
}
