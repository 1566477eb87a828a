package io.gridshed.gateway.shard;

import io.gridshed.core.readings.ReadingSink;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadCredit;

/**
 * Admits devices to the backlog port as fast as the reading store drains, without state per device. Thread-safe.
 *
 * <p>A device is charged for its whole buffer when it is admitted. It then has one chunk in flight, and each
 * acknowledgement permits the next, so a slow store also slows the devices that are already admitted.
 */
final class BacklogCreditAllocator {
    static final UploadCredit CONTINUATION = new UploadCredit(ReadingChunk.MAX_READING_COUNT, 0);

    private static final int ESTIMATED_BYTES_PER_READING = 2;

    /** 48 hours of 60 s readings. A device that claims more cannot take the other devices' credit. */
    private static final int MAX_CHARGED_READING_COUNT = 2880;

    /** The typical time from a grant until the store counts its bytes as queued. */
    private static final double TRANSIT_MILLIS = 250;

    /** Refused devices are told to ask again at most 20,000 times a second in total, however many there are. */
    private static final double RETRY_SPACING_MILLIS = 0.05;

    private static final int MIN_RETRY_DELAY_MILLIS = 1000;

    /** The time in which a node is asked by 1.2M devices. Further devices ask again at their next keepalive. */
    private static final int MAX_RETRY_DELAY_MILLIS = 60_000;

    private final ReadingSink sink;
    private double bytesInTransit;
    private long updateMillis;
    private double lastRetryMillis;

    BacklogCreditAllocator(ReadingSink sink) {
        this.sink = sink;
    }

    UploadCredit grantCredit(int bufferedReadingCount, long nowMillis) {
        return bufferedReadingCount <= UploadCredit.MAX_CURRENT_READING_COUNT
                ? UploadCredit.NONE
                : admitOrDefer(Math.min(bufferedReadingCount, MAX_CHARGED_READING_COUNT), nowMillis);
    }

    /** Returns no credit, and the time after which the device asks again. */
    synchronized UploadCredit scheduleRetry(long nowMillis) {
        double retryMillis =
                Math.max(lastRetryMillis + RETRY_SPACING_MILLIS, (double) nowMillis + MIN_RETRY_DELAY_MILLIS);
        if (retryMillis - nowMillis > MAX_RETRY_DELAY_MILLIS) {
            return UploadCredit.NONE;
        }
        lastRetryMillis = retryMillis;
        return new UploadCredit(0, (int) (retryMillis - nowMillis));
    }

    private synchronized UploadCredit admitOrDefer(int readingCount, long nowMillis) {
        if (nowMillis > updateMillis) {
            bytesInTransit *= Math.exp((updateMillis - nowMillis) / TRANSIT_MILLIS);
            updateMillis = nowMillis;
        }
        if (bytesInTransit >= sink.getBacklogCreditBytes()) {
            return scheduleRetry(nowMillis);
        }
        bytesInTransit += readingCount * ESTIMATED_BYTES_PER_READING;
        return new UploadCredit(readingCount, 0);
    }
}
