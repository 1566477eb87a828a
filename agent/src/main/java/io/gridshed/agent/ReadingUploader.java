package io.gridshed.agent;

import io.gridshed.agent.platform.ReadingBuffer;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.message.UploadReply;

/**
 * Drains the reading buffer over any transport, one chunk at a time. A sync reply or a heartbeat starts the uploads, so
 * they are as evenly spread over the fleet as keepalives are.
 */
final class ReadingUploader {

    /** An upload waits for a commit, and is not urgent, so its timeout is longer than a sync's. */
    private static final int BACKLOG_TIMEOUT_MILLIS = 1_500;

    /** Nodes answer current readings last during a burst of commands, and retransmissions would prolong the burst. */
    private static final int CURRENT_TIMEOUT_MILLIS = 4_500;

    private static final int MAX_ATTEMPT_COUNT = 3;

    private final ReadingBuffer buffer;
    private long deadlineMillis = Long.MAX_VALUE;
    private long pendingStartMillis;
    private int attemptCount;
    private int creditReadingCount;

    /** Whether the buffer has held a backlog since it was last empty. Its last few readings are as urgent as the others. */
    private boolean isDraining;

    ReadingUploader(ReadingBuffer buffer) {
        this.buffer = buffer;
    }

    long getNextDeadlineMillis() {
        return deadlineMillis;
    }

    boolean hasPendingUpload() {
        return attemptCount > 0;
    }

    /** Takes the credit of a sync reply. */
    void grantCredit(UploadCredit credit, long nowMillis) {
        // A keepalive during the wait must not postpone a granted start, or a long wait would never end.
        boolean hasGrantedStart = creditReadingCount > 0 && deadlineMillis != Long.MAX_VALUE;
        creditReadingCount = credit.readingCount();
        if (hasPendingUpload()) {
            return;
        }
        if (hasBacklog()) {
            long startMillis = credit.equals(UploadCredit.NONE) ? Long.MAX_VALUE : nowMillis + credit.delayMillis();
            deadlineMillis =
                    hasGrantedStart && creditReadingCount > 0 ? Math.min(deadlineMillis, startMillis) : startMillis;
        } else {
            boolean hasReadings = buffer.getBufferedReadingCount() > 0;
            isDraining &= hasReadings;
            deadlineMillis = hasReadings ? nowMillis : Long.MAX_VALUE;
        }
    }

    /** Starts uploading current readings, which need no credit. Returns whether there is a new upload. */
    boolean startCurrentUpload(long nowMillis, Transport transport) {
        if (hasPendingUpload() || hasBacklog() || buffer.getBufferedReadingCount() == 0) {
            return false;
        }
        deadlineMillis = nowMillis;
        advanceTime(nowMillis, transport);
        return true;
    }

    boolean isDraining() {
        return isDraining;
    }

    boolean hasBacklog() {
        return buffer.getBufferedReadingCount() > UploadCredit.MAX_CURRENT_READING_COUNT;
    }

    void receiveReply(UploadReply reply, long nowMillis) {
        if (!hasPendingUpload() || reply.firstIntervalStartMillis() != pendingStartMillis) {
            return;
        }
        suspendUploads();
        if (reply.storedCount() > 0) {
            buffer.removeReadings(pendingStartMillis, reply.storedCount());
            grantCredit(reply.uploadCredit(), nowMillis);
        } else if (reply.rejection() == UploadRejection.OFF_GRID || reply.rejection() == UploadRejection.EXPIRED) {
            // A future reading stays: the buffer is in time order, so it blocks no reading that could be stored.
            buffer.discardReadings(pendingStartMillis, reply.rejectedCount());
            grantCredit(reply.uploadCredit(), nowMillis);
        } else if (reply.uploadCredit().delayMillis() > 0) {
            creditReadingCount = reply.uploadCredit().readingCount();
            deadlineMillis = nowMillis + reply.uploadCredit().delayMillis();
        }
    }

    /** Stops until the next sync reply. Credit is valid only at the node that granted it. */
    void suspendUploads() {
        attemptCount = 0;
        creditReadingCount = 0;
        deadlineMillis = Long.MAX_VALUE;
    }

    void advanceTime(long nowMillis, Transport transport) {
        if (nowMillis < deadlineMillis) {
            return;
        }
        int bufferedCount = buffer.getBufferedReadingCount();
        boolean isBacklog = hasBacklog();
        isDraining = isBacklog || (isDraining && bufferedCount > 0);
        if (hasPendingUpload() && !isDraining) {
            // A retransmission would add to the load of a node that is too busy to answer.
            suspendUploads();
            transport.reportUploadTimeout(nowMillis);
        } else if (bufferedCount == 0 || attemptCount == MAX_ATTEMPT_COUNT || (isBacklog && creditReadingCount == 0)) {
            suspendUploads();
            if (isDraining) {
                transport.requestSync(nowMillis);
            }
        } else {
            ReadingChunk chunk =
                    buffer.peekReadings(isBacklog ? creditReadingCount : UploadCredit.MAX_CURRENT_READING_COUNT);
            pendingStartMillis = chunk.getFirstIntervalStartMillis();
            // Credit paces a backlog, so a timeout means a lost datagram, and backoff would only lengthen the drain.
            deadlineMillis = nowMillis + (isDraining ? BACKLOG_TIMEOUT_MILLIS : CURRENT_TIMEOUT_MILLIS);
            attemptCount++;
            transport.sendUpload(chunk, isBacklog);
        }
    }
}
