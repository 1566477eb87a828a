package io.gridshed.agent;

/** The one outstanding request of a device to a node, with its attempts and the failures before it. */
class Exchange {
    /** A reply to any of this many attempts is accepted, so that a spurious timeout delays nothing. */
    private static final int REMEMBERED_ATTEMPT_COUNT = 4;

    /** When the outstanding attempt times out or, without one, when the next is due. */
    long deadlineMillis;

    /** Consecutive timeouts and refusals at this node. */
    int failedAttemptCount;

    /** The other nodes that the device has tried since the last reply. */
    int failedNodeCount;

    /** A ring buffer of pairs: an attempt's number, and the time at which it was sent. */
    private final long[] attempts = new long[2 * REMEMBERED_ATTEMPT_COUNT];

    private int attemptCount;
    private boolean isAwaitingReply;

    /** Returns whether {@link #deadlineMillis} is a timeout. */
    boolean isAwaitingReply() {
        return isAwaitingReply;
    }

    /** Records a request that has no timeout, but may be answered. */
    void recordHeartbeat(int number, long nowMillis) {
        recordAttempt(number, nowMillis);
        isAwaitingReply = false;
    }

    void recordAttempt(int number, long nowMillis) {
        int offset = 2 * (attemptCount++ % REMEMBERED_ATTEMPT_COUNT);
        attempts[offset] = number;
        attempts[offset + 1] = nowMillis;
        awaitReply();
    }

    void awaitReply() {
        isAwaitingReply = true;
    }

    /** Returns when the outstanding attempt with this number was sent, or {@link DeviceAgent#NOT_OUTSTANDING}. */
    long findSentMillis(int number) {
        for (int index = 0; index < Math.min(attemptCount, REMEMBERED_ATTEMPT_COUNT); index++) {
            if (attempts[2 * index] == number) {
                return attempts[2 * index + 1];
            }
        }
        return DeviceAgent.NOT_OUTSTANDING;
    }

    boolean isOutstanding(int number) {
        return findSentMillis(number) != DeviceAgent.NOT_OUTSTANDING;
    }

    void clearFailures() {
        failedAttemptCount = 0;
        failedNodeCount = 0;
    }

    /** Schedules another attempt. Replies to the earlier ones are still accepted. */
    void scheduleAttempt(long startMillis) {
        isAwaitingReply = false;
        deadlineMillis = startMillis;
    }

    /** Ends the exchange, so that no further reply to it is accepted, and schedules the next. */
    void scheduleExchange(long startMillis) {
        attemptCount = 0;
        scheduleAttempt(startMillis);
    }
}
