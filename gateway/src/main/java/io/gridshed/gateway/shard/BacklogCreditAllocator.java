package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.settlement.readings.ReadingSink;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;

/**
 * Gives each device with a backlog a start time, so that uploads take a fixed share of the node's link and no more than
 * the reading store drains. Thread-safe.
 *
 * <p>A device is charged for its whole buffer when it is admitted. It then has one chunk in flight, and each
 * acknowledgement permits the next, so a slow store also slows the devices that are already admitted.
 */
final class BacklogCreditAllocator {
    static final UploadCredit CONTINUATION = new UploadCredit(ReadingChunk.MAX_READING_COUNT, 0);

    /** The share of a link's datagram rate for a node's uploads, which are long datagrams. */
    private static final double MAX_LINK_FRACTION = 0.25;

    /** The compressed uploads that the readings log's leader may send, per datagram of its link's rate. */
    private static final double LEADER_LINK_FACTOR = 2;

    /** Nodes beyond five are usually non-voters, which get no readings. */
    private static final int MAX_FOLLOWER_COUNT = 4;

    private static final int ESTIMATED_BYTES_PER_READING = 2;
    private static final int ESTIMATED_READINGS_PER_DATAGRAM = 640;

    /** 48 hours of 60 s readings. A device that claims more cannot take the other devices' credit. */
    private static final int MAX_CHARGED_READING_COUNT = 2880;

    /** The typical time from an upload's start until the store counts its bytes as queued. */
    private static final double TRANSIT_MILLIS = 250;

    private static final int MIN_RETRY_DELAY_MILLIS = 1000;

    /** A device that would wait longer asks again at its next keepalive. */
    private static final int MAX_DELAY_MILLIS = 120_000;

    /** The delay outlasts a keepalive interval, so it makes no device sync earlier. */
    private static final UploadCredit SUSPENSION = new UploadCredit(0, 60_000);

    private final ReadingSink sink;
    private final double spacingMillis;
    /** In ascending order of start. A waiting device asks again with each keepalive, and a refusal would revoke its start. */
    private final Int2LongLinkedOpenHashMap startMillisByDevice = new Int2LongLinkedOpenHashMap();

    private double bytesInTransit;
    private long updateMillis;
    private double nextStartMillis;
    private double lastRetryMillis;

    BacklogCreditAllocator(ReadingSink sink, int linkDatagramsPerSecond, int nodeCount) {
        this.sink = sink;
        // The leader sends the uploads of all nodes to each follower.
        double linkFraction = LEADER_LINK_FACTOR / nodeCount / Math.clamp(nodeCount - 1L, 1, MAX_FOLLOWER_COUNT);
        spacingMillis = 1000 / (Math.min(linkFraction, MAX_LINK_FRACTION) * linkDatagramsPerSecond);
    }

    UploadCredit grantCredit(int deviceIndex, int bufferedReadingCount, long nowMillis) {
        if (bufferedReadingCount > UploadCredit.MAX_CURRENT_READING_COUNT) {
            return scheduleUpload(deviceIndex, Math.min(bufferedReadingCount, MAX_CHARGED_READING_COUNT), nowMillis);
        }
        return bufferedReadingCount > 0 && sink.isQueueFull(ReadingSink.Priority.CURRENT)
                ? SUSPENSION
                : UploadCredit.NONE;
    }

    /** Returns no credit, and the time after which the device asks again. While the log is slow, that is its next keepalive. */
    synchronized UploadCredit scheduleRetry(long nowMillis) {
        double retryMillis = Math.max(lastRetryMillis + spacingMillis, (double) nowMillis + MIN_RETRY_DELAY_MILLIS);
        if (retryMillis - nowMillis > MAX_DELAY_MILLIS || sink.isLogSlow()) {
            return UploadCredit.NONE;
        }
        lastRetryMillis = retryMillis;
        return new UploadCredit(0, (int) (retryMillis - nowMillis));
    }

    private synchronized UploadCredit scheduleUpload(int deviceIndex, int readingCount, long nowMillis) {
        removePastStarts(nowMillis);
        if (startMillisByDevice.containsKey(deviceIndex)) {
            return new UploadCredit(
                    readingCount, Math.clamp(startMillisByDevice.get(deviceIndex) - nowMillis, 0, MAX_DELAY_MILLIS));
        }
        if (nowMillis > updateMillis) {
            bytesInTransit *= Math.exp((updateMillis - nowMillis) / TRANSIT_MILLIS);
            updateMillis = nowMillis;
        }
        double delayMillis = Math.max(0, nextStartMillis - nowMillis);
        if (delayMillis > MAX_DELAY_MILLIS) {
            return UploadCredit.NONE;
        }
        // The schedule grows only while the store outruns it, and the store's present room says nothing of a later
        // start.
        if (delayMillis < TRANSIT_MILLIS) {
            if (bytesInTransit >= sink.getBacklogCreditBytes()) {
                return scheduleRetry(nowMillis);
            }
            bytesInTransit += readingCount * ESTIMATED_BYTES_PER_READING;
        }
        nextStartMillis =
                nowMillis + delayMillis + spacingMillis * Math.ceilDiv(readingCount, ESTIMATED_READINGS_PER_DATAGRAM);
        if (delayMillis >= MIN_RETRY_DELAY_MILLIS) {
            startMillisByDevice.put(deviceIndex, nowMillis + (long) delayMillis);
        }
        return new UploadCredit(readingCount, (int) delayMillis);
    }

    private void removePastStarts(long nowMillis) {
        while (!startMillisByDevice.isEmpty()
                && startMillisByDevice.get(startMillisByDevice.firstIntKey()) <= nowMillis) {
            startMillisByDevice.removeFirstLong();
        }
    }
}
