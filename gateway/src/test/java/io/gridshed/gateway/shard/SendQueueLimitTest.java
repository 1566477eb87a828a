package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendQueueLimitTest {
    private static final int MAX_QUEUED_COUNT = 100;

    private final SendQueueLimit limit = new SendQueueLimit(/* shardCount= */ 5);

    @Test
    void keepsADrainingQueueShort() {
        int queuedCount = 0;
        for (long nowMillis = 0; nowMillis < 1000; nowMillis++) {
            queuedCount += computeFreeCount(queuedCount, nowMillis);
            assertThat(queuedCount).isEqualTo(MAX_QUEUED_COUNT);
            queuedCount -= 3;
        }
    }

    @Test
    void ignoresDatagramsThatDoNotLeaveUntilTheyAreGone() {
        assertThat(computeFreeCount(250, 0)).isZero();
        assertThat(computeFreeCount(250, 99)).isZero();
        assertThat(computeFreeCount(250, 100)).isEqualTo(MAX_QUEUED_COUNT);
        assertThat(computeFreeCount(0, 3000)).isEqualTo(MAX_QUEUED_COUNT);
        assertThat(computeFreeCount(250, 3001)).isZero();
    }

    private int computeFreeCount(int queuedCount, long nowMillis) {
        limit.setSource(() -> queuedCount);
        return limit.computeFreeCount(nowMillis);
    }
}
