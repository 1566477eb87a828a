package io.gridshed.agent.released;

import io.gridshed.agent.platform.ReadingBuffer;
import io.gridshed.agent.released.RetryPolicy.RequestClass;
import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.StoredRange;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.message.UploadReply;
import org.jspecify.annotations.Nullable;

/**
 * Drains the reading buffer over any transport, one chunk at a time. A sync reply starts the uploads, so
 * they are as evenly spread over the fleet as keepalives are.
 */
final class ReadingUploader {

    /** An upload waits for a commit, and is not urgent, so its timeout is longer than a sync's. */
    private static final int BACKLOG_TIMEOUT_MILLIS = 1_500;

    /** After this many timeouts, a sync checks that the primary is alive. */
    private static final int ATTEMPTS_PER_SYNC = 3;

    private static final int MAX_CARRIED_COUNT = 6;
    private static final long NO_UPLOAD = -1;

    private final ReadingBuffer buffer;
    private final int keepaliveMillis;
    private final int maxCarriedCount;
    private long deadlineMillis = Long.MAX_VALUE;
    private long pendingStartMillis = NO_UPLOAD;
    private int attemptCount;
    private int creditReadingCount;

    /** Whether the buffer has not been empty since the boot, the link's return or a backlog. */
    private boolean isDraining = true;

    ReadingUploader(ReadingBuffer buffer, AgentSettings settings) {
        this.buffer = buffer;
        keepaliveMillis = settings.keepaliveMillis();
        // With several new readings per sync, each reply would start an upload anyway.
        boolean hasSparseReadings = settings.readingIntervalSeconds() * 1000 >= keepaliveMillis;
        maxCarriedCount = settings.carriesReadings() && hasSparseReadings ? MAX_CARRIED_COUNT : 0;
    }

    long getNextDeadlineMillis(Transport transport) {
        if (deadlineMillis == Long.MAX_VALUE || !transport.isConnected()) {
            return Long.MAX_VALUE;
        }
        long repeatMillis = transport.getRetryPolicy().getRepeatMillis(RequestClass.UPLOAD);
        return hasPendingUpload()
                ? Math.clamp(repeatMillis, deadlineMillis, deadlineMillis + keepaliveMillis)
                : deadlineMillis;
    }

    /** Returns whether readings wait for a sync reply to start their upload. */
    boolean needsSyncReply() {
        return deadlineMillis == Long.MAX_VALUE && !canCarryReadings();
    }

    boolean hasPendingUpload() {
        return attemptCount > 0;
    }

    /** Takes the credit of a sync reply. */
    void grantCredit(UploadCredit credit, long nowMillis) {
        // A keepalive during the wait must not postpone a granted start, or a long wait would never end.
        boolean hasGrantedStart = creditReadingCount > 0 && deadlineMillis != Long.MAX_VALUE;
        if (hasPendingUpload()) {
            creditReadingCount = Math.max(creditReadingCount, credit.readingCount());
            return;
        }
        creditReadingCount = credit.readingCount();
        if (hasBacklog()) {
            isDraining = true;
            long startMillis = credit.equals(UploadCredit.NONE) ? Long.MAX_VALUE : nowMillis + credit.delayMillis();
            deadlineMillis =
                    hasGrantedStart && creditReadingCount > 0 ? Math.min(deadlineMillis, startMillis) : startMillis;
        } else {
            boolean hasReadings = buffer.getBufferedReadingCount() > 0;
            isDraining &= hasReadings;
            deadlineMillis = hasReadings && !credit.isSuspension() ? nowMillis : Long.MAX_VALUE;
        }
    }

    /** Returns whether syncs can carry the buffered readings, so that they need no upload. */
    private boolean canCarryReadings() {
        return !isDraining && !hasPendingUpload() && buffer.getBufferedReadingCount() <= maxCarriedCount;
    }

    /** Returns the readings for a sync with the primary, or null. */
    @Nullable
    ReadingChunk peekCarriedReadings() {
        return canCarryReadings() && buffer.getBufferedReadingCount() > 0 ? buffer.peekReadings(maxCarriedCount) : null;
    }

    /**
     * Takes the reply to a sync that may have carried readings. The newest of them waits for the next reply. If more
     * remain, the node has refused them or is not the one that stored them, and an upload finds out.
     *
     * @param isRepetition whether an earlier reply, with the acknowledgement, may have been lost
     */
    void receiveSyncReply(SyncReply.Current reply, boolean isRepetition, long nowMillis) {
        StoredRange stored = reply.storedRange();
        if (stored != null) {
            buffer.removeReadings(stored.firstIntervalStartMillis(), stored.readingCount());
        }
        if (!canCarryReadings() || (buffer.getBufferedReadingCount() > 1 && !isRepetition)) {
            grantCredit(reply.uploadCredit(), nowMillis);
        }
    }

    /** Makes the next sync reply start the upload of everything, because the device has been away. */
    void startDraining() {
        isDraining = true;
    }

    boolean isDraining() {
        return isDraining;
    }

    private boolean hasBacklog() {
        return buffer.getBufferedReadingCount() > UploadCredit.MAX_CURRENT_READING_COUNT;
    }

    void receiveReply(UploadReply reply, long nowMillis) {
        if (reply.firstIntervalStartMillis() != pendingStartMillis) {
            return;
        }
        pendingStartMillis = NO_UPLOAD;
        suspendUploads();
        if (reply.storedCount() > 0) {
            buffer.removeReadings(reply.firstIntervalStartMillis(), reply.storedCount());
            grantCredit(reply.uploadCredit(), nowMillis);
        } else if (reply.rejection() == UploadRejection.OFF_GRID || reply.rejection() == UploadRejection.EXPIRED) {
            // A future reading stays: the buffer is in time order, so it blocks no reading that could be stored.
            buffer.discardReadings(reply.firstIntervalStartMillis(), reply.rejectedCount());
            grantCredit(reply.uploadCredit(), nowMillis);
        } else if (reply.uploadCredit().delayMillis() > 0) {
            creditReadingCount = reply.uploadCredit().readingCount();
            deadlineMillis = nowMillis + reply.uploadCredit().delayMillis();
        }
    }

    /** Stops until the next sync reply. */
    void suspendUploads() {
        attemptCount = 0;
        creditReadingCount = 0;
        deadlineMillis = Long.MAX_VALUE;
    }

    void advanceTime(long nowMillis, Transport transport) {
        if (nowMillis < getNextDeadlineMillis(transport)) {
            return;
        }
        if (hasPendingUpload()) {
            transport.getRetryPolicy().takeToken(RequestClass.UPLOAD, nowMillis);
        }
        int bufferedCount = buffer.getBufferedReadingCount();
        boolean isBacklog = hasBacklog();
        isDraining = isBacklog || (isDraining && bufferedCount > 0);
        if (hasPendingUpload() && !isDraining) {
            // A retransmission would add to the load of a node that is too busy to answer.
            suspendUploads();
            transport.requestSync(nowMillis);
        } else if (bufferedCount == 0 || (isBacklog && creditReadingCount == 0)) {
            suspendUploads();
            if (isDraining) {
                transport.requestSync(nowMillis);
            }
        } else {
            ReadingChunk chunk =
                    buffer.peekReadings(isBacklog ? creditReadingCount : UploadCredit.MAX_CURRENT_READING_COUNT);
            pendingStartMillis = chunk.getFirstIntervalStartMillis();
            // Credit paces a backlog, so a timeout means a lost datagram, and backoff would only lengthen the drain.
            int timeoutMillis = Math.max(transport.getRetryPolicy().computeTimeoutMillis(0), BACKLOG_TIMEOUT_MILLIS);
            deadlineMillis = nowMillis + (isDraining ? timeoutMillis : Limits.REQUEST_LIFETIME_MILLIS);
            if (hasPendingUpload() && attemptCount % ATTEMPTS_PER_SYNC == 0) {
                transport.requestSync(nowMillis);
            }
            attemptCount++;
            transport.sendUpload(chunk, isBacklog);
        }
    }
}
