package io.gridshed.gateway.shard;

/**
 * Limits a shard's retransmissions and standby pushes to what its confirmations earn, plus a small fixed rate.
 *
 * <p>Under random loss, confirmations earn several times what is needed. When a congested path delays all of them, every
 * timer expires, and without this limit the retransmissions would multiply the load that caused the delay.
 */
final class RetryBudget {
    private static final double FIXED_FRACTION_OF_PACE = 0.025;

    /** Tokens decay, because only recent confirmations show that the path is clear. */
    private static final double DECAY_MILLIS = 1000;

    private final double restingTokenCount;
    private double tokenCount;

    RetryBudget(double pushesPerMillisecond) {
        restingTokenCount = Math.max(2, FIXED_FRACTION_OF_PACE * pushesPerMillisecond * DECAY_MILLIS);
        tokenCount = restingTokenCount;
    }

    void advanceBy(long elapsedMillis) {
        if (elapsedMillis > 0) {
            tokenCount = restingTokenCount + (tokenCount - restingTokenCount) * Math.exp(-elapsedMillis / DECAY_MILLIS);
        }
    }

    /** Called for the first confirmation of a command; those of duplicates earn nothing. */
    void recordConfirmation() {
        tokenCount++;
    }

    void spendTokens(int count) {
        tokenCount -= count;
    }

    int getTokenCount() {
        return (int) tokenCount;
    }
}
