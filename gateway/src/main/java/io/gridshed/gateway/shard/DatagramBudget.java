package io.gridshed.gateway.shard;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A shard's share of the rate that the {@link CongestionController} allows. Only that shard's thread calls it. */
final class DatagramBudget {
    /** The share of the rate that all devices' retries may take. A node that has just started can serve that much. */
    private static final double RETRY_FRACTION = 0.1;

    private static final int SESSIONS_PER_DEVICE = 2;
    private static final int MIN_REQUEST_INTERVAL_MILLIS = 1000;
    private static final int MAX_REQUEST_INTERVAL_MILLIS = 60_000;

    /** An overload ends after this long without a sign of it. */
    private static final int OVERLOAD_MEMORY_MILLIS = 3000;

    /** A burst of commands or of reconnects ends sooner by itself, and its devices keep their usual grant. */
    private static final int MIN_OVERLOAD_MILLIS = 10_000;

    private final CongestionController congestion;
    private final int shardCount;
    private final TokenBucket tokens = new TokenBucket();
    private final SendQueueLimit sendQueue;

    /** This and the next three are of the present pass. */
    private final LongArrayList confirmedSentMillis = new LongArrayList();

    private int spentCount;
    private int sampleCount;
    private boolean isLimited;
    private long overloadStartMillis;
    private long overloadEndMillis = Long.MIN_VALUE;
    private long nowMillis;

    DatagramBudget(CongestionController congestion, int shardCount, long nowMillis) {
        this.congestion = congestion;
        this.shardCount = shardCount;
        this.nowMillis = nowMillis;
        sendQueue = new SendQueueLimit(shardCount);
    }

    SendQueueLimit getSendQueueLimit() {
        return sendQueue;
    }

    /** @param wasBacklogged whether pushes have waited for the budget since the last call */
    void advanceTo(long newMillis, boolean wasBacklogged, boolean hasFirstPushes) {
        congestion.advanceTo(newMillis);
        tokens.refillTokens(newMillis - nowMillis, congestion.getRate(hasFirstPushes) / shardCount, wasBacklogged);
        nowMillis = newMillis;
    }

    /** Returns how many datagrams the rate and the socket allow now. */
    int computeAllowedCount() {
        return Math.min(tokens.getTokenCount(), computeSocketFreeCount());
    }

    /** Returns how many datagrams the socket alone allows now. */
    int computeSocketFreeCount() {
        return sendQueue.computeFreeCount(nowMillis);
    }

    /** @param hasMorePushes whether pushes still wait */
    void spendTokens(int count, boolean hasMorePushes) {
        tokens.spendTokens(count);
        spentCount += count;
        isLimited |= hasMorePushes && tokens.getTokenCount() == 0;
    }

    /** Records a first push that its device will probably confirm. */
    void recordSample() {
        sampleCount++;
    }

    /** Records the confirmation of a sample that was sent {@code ageMillis} ago. */
    void recordConfirmation(int ageMillis) {
        confirmedSentMillis.add(nowMillis - ageMillis);
    }

    /** Call this at the end of each pass. */
    void reportPass() {
        if (spentCount > 0 || isLimited || !confirmedSentMillis.isEmpty()) {
            congestion.recordPass(nowMillis, spentCount, sampleCount, isLimited, confirmedSentMillis);
            confirmedSentMillis.clear();
            spentCount = 0;
            sampleCount = 0;
            isLimited = false;
        }
    }

    boolean hasRecentDrops() {
        return congestion.hasRecentDrops(nowMillis);
    }

    boolean hasSlowLink() {
        return congestion.hasSlowLink();
    }

    int getQueueDelayMillis() {
        return congestion.getQueueDelayMillis();
    }

    /** Replies are not confirmed, so they take what pushes have recently shown, and otherwise the nominal rate. */
    double getReplyRatePerMillisecond() {
        return congestion.getRate(/* hasFirstPushes= */ false) / shardCount;
    }

    /** The rate describes the link, and says nothing of a shard that lacks the CPU time for its requests. */
    void recordOverload() {
        if (nowMillis >= overloadEndMillis) {
            overloadStartMillis = nowMillis;
        }
        overloadEndMillis = nowMillis + OVERLOAD_MEMORY_MILLIS;
    }

    /** Returns the time between two retries that each device of a shard with {@code sessionCount} sessions is granted. */
    int computeRequestIntervalMillis(int sessionCount) {
        if (nowMillis < overloadEndMillis
                && overloadEndMillis - OVERLOAD_MEMORY_MILLIS - overloadStartMillis >= MIN_OVERLOAD_MILLIS) {
            return MAX_REQUEST_INTERVAL_MILLIS;
        }
        double intervalMillis =
                sessionCount / (SESSIONS_PER_DEVICE * RETRY_FRACTION * congestion.getLinkRate() / shardCount);
        return Math.clamp((long) intervalMillis, MIN_REQUEST_INTERVAL_MILLIS, MAX_REQUEST_INTERVAL_MILLIS);
    }
}
