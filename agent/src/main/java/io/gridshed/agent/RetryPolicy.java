package io.gridshed.agent;

/**
 * How soon a device repeats an unanswered CoAP request. Short timeouts repair random loss, but when a whole fleet
 * retries they sustain an overload, so few devices may use them at a time (journal/retry-collapse.md).
 */
enum RetryPolicy {
    /** The device has had no reply since its boot, or has no standby that could reach it meanwhile. */
    PROMPT(true, 0, 20_000),

    /**
     * Its link has come up, and it lacks its state or has a backlog. Of a million such devices, some lose several
     * exchanges in a row, and would be away for a minute if every timeout doubled.
     */
    CATCHING_UP(true, 2, 20_000),

    /** A cancel may be waiting, and after a restart of the nodes it takes up to three exchanges in a row. */
    CURTAILED(false, 1, 5_000),

    /** Nothing waits for the reply. */
    ROUTINE(false, 0, 20_000),

    /** The primary's retries find out when the region is back. */
    STANDBY(false, 0, 60_000);

    private static final int MAX_EXPONENT = 8;

    /** Whether the first timeout is that of a round trip. Otherwise it outlasts a node's burst of commands. */
    final boolean isPrompt;

    /** How many of the first doublings, every second one, are left out. */
    private final int skippedDoublingCount;

    final int maxTimeoutMillis;

    RetryPolicy(boolean isPrompt, int skippedDoublingCount, int maxTimeoutMillis) {
        this.isPrompt = isPrompt;
        this.skippedDoublingCount = skippedDoublingCount;
        this.maxTimeoutMillis = maxTimeoutMillis;
    }

    long computeTimeoutMillis(int firstTimeoutMillis, int failureCount) {
        int exponent = Math.max(failureCount / 2, failureCount - skippedDoublingCount);
        return Math.min((long) firstTimeoutMillis << Math.min(exponent, MAX_EXPONENT), maxTimeoutMillis);
    }
}
