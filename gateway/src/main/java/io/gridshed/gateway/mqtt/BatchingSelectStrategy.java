package io.gridshed.gateway.mqtt;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes an event loop that has run out of work sleep for the poll interval, whatever arrives, because a wake-up per
 * message costs about as much as the message. After an interval without work the loop blocks, and so costs nothing.
 */
final class BatchingSelectStrategy implements SelectStrategy {
    /** A push does not end the sleep, so it may wait this long. */
    private static final int MAX_POLL_INTERVAL_MILLIS = 10;

    private final long pollIntervalNanos;
    private boolean hadWork;

    BatchingSelectStrategy(int pollIntervalMillis) {
        pollIntervalNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(pollIntervalMillis, MAX_POLL_INTERVAL_MILLIS));
    }

    @Override
    public int calculateStrategy(IntSupplier readyChannelCounter, boolean hasTasks) throws Exception {
        int readyCount = readyChannelCounter.get();
        if (readyCount > 0 || hasTasks) {
            hadWork = true;
            return readyCount;
        }
        if (!hadWork) {
            return SELECT;
        }
        hadWork = false;
        LockSupport.parkNanos(pollIntervalNanos);
        return 0;
    }
}
