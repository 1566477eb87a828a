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

    // The numbers and send times of the attempts, newest first. An array would cost a simulator 32 bytes and a cache
    // miss.
    private int number0;
    private int number1;
    private int number2;
    private int number3;
    private long sentMillis0;
    private long sentMillis1;
    private long sentMillis2;
    private long sentMillis3;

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
        attemptCount = Math.min(attemptCount + 1, REMEMBERED_ATTEMPT_COUNT);
        number3 = number2;
        number2 = number1;
        number1 = number0;
        number0 = number;
        sentMillis3 = sentMillis2;
        sentMillis2 = sentMillis1;
        sentMillis1 = sentMillis0;
        sentMillis0 = nowMillis;
        awaitReply();
    }

    void awaitReply() {
        isAwaitingReply = true;
    }

    /** Returns when the outstanding attempt with this number was sent, or {@link DeviceAgent#NOT_OUTSTANDING}. */
    long findSentMillis(int number) {
        if (attemptCount > 0 && number == number0) {
            return sentMillis0;
        }
        if (attemptCount > 1 && number == number1) {
            return sentMillis1;
        }
        if (attemptCount > 2 && number == number2) {
            return sentMillis2;
        }
        return attemptCount > 3 && number == number3 ? sentMillis3 : DeviceAgent.NOT_OUTSTANDING;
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

    void transferState(AgentRecords records) {
        deadlineMillis = records.transferNearTime(deadlineMillis);
        failedAttemptCount = records.transferInt(failedAttemptCount);
        failedNodeCount = records.transferInt(failedNodeCount);
        attemptCount = records.transferByte(attemptCount);
        isAwaitingReply = records.transferBoolean(isAwaitingReply);
        number0 = records.transferInt(number0);
        sentMillis0 = records.transferNearTime(sentMillis0);
        number1 = records.transferInt(number1);
        sentMillis1 = records.transferNearTime(sentMillis1);
        number2 = records.transferInt(number2);
        sentMillis2 = records.transferNearTime(sentMillis2);
        number3 = records.transferInt(number3);
        sentMillis3 = records.transferNearTime(sentMillis3);
    }
}
