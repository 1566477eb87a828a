package io.gridshed.agent;

/** The one outstanding request of a device to a node, with its attempts and the failures before it. */
class Exchange {
    private static final int NO_ATTEMPT = -1;

    /** When the next attempt is sent: a keepalive, or the retransmission of an outstanding attempt. */
    long deadlineMillis;

    /** Consecutive timeouts and refusals at this node. */
    int failedAttemptCount;

    /** Consecutive nodes that the device has given up on. */
    int failedNodeCount;

    // The reply to the attempt before the last is still accepted, so that a spurious timeout delays nothing.
    private int lastNumber = NO_ATTEMPT;
    private int previousNumber = NO_ATTEMPT;
    private long lastSentMillis;
    private long previousSentMillis;

    private boolean isReplyOptional;

    boolean isAwaitingReply() {
        return lastNumber != NO_ATTEMPT && !isReplyOptional;
    }

    /** Records a request that has no timeout. A reply to it is accepted until the next but one request. */
    void recordHeartbeat(int number, long nowMillis) {
        recordAttempt(number, nowMillis);
        isReplyOptional = true;
    }

    /** {@code number} is not negative. */
    void recordAttempt(int number, long nowMillis) {
        previousNumber = lastNumber;
        previousSentMillis = lastSentMillis;
        lastNumber = number;
        lastSentMillis = nowMillis;
        isReplyOptional = false;
    }

    /** Returns when the outstanding attempt with this number was sent, or {@link DeviceAgent#NOT_OUTSTANDING}. */
    long findSentMillis(int number) {
        if (number < 0 || (number != lastNumber && number != previousNumber)) {
            return DeviceAgent.NOT_OUTSTANDING;
        }
        return number == lastNumber ? lastSentMillis : previousSentMillis;
    }

    long getLastSentMillis() {
        return lastSentMillis;
    }

    void clearFailures() {
        failedAttemptCount = 0;
        failedNodeCount = 0;
    }

    /** Ends the exchange, so that no further reply to it is accepted, and schedules the next. */
    void scheduleExchange(long startMillis) {
        lastNumber = NO_ATTEMPT;
        previousNumber = NO_ATTEMPT;
        deadlineMillis = startMillis;
    }
}
