package io.gridshed.cell.readings;

import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides on a voter whether an entry with new readings may enter the log. Thread-safe. */
record ReadingAdmission(ReplicatedLog log, ReadingsStateMachine state) implements EntryAppender {
    static final String LOW_DISK_MESSAGE =
            "This node takes no readings, because its disk is nearly full. Enlarge it, or shorten retention_days";

    private static final Logger LOG = LoggerFactory.getLogger(ReadingAdmission.class);

    /** The caller has validated {@code entry} with this node's interval, so the state machine will not reject it. */
    @Override
    public CompletableFuture<AppliedEntry> appendEntry(byte[] entry) {
        if (isDiskLow()) {
            return CompletableFuture.failedFuture(new LogUnavailableException(LOW_DISK_MESSAGE));
        }
        return logInterval().thenCompose(_ -> log.appendEntry(entry));
    }

    /**
     * Returns an appender that uses {@code relay} while this node's disk is low, since another voter may have space. It too
     * completes only once this node has applied the entry, which callers need before they await the archive.
     */
    EntryAppender createRelayingAppender(EntryAppender relay) {
        return entry -> isDiskLow() ? relay.appendEntry(entry).thenCompose(_ -> log.readBarrier()) : appendEntry(entry);
    }

    /** Completes once the log has this node's interval. A node with another one stops instead. */
    CompletableFuture<?> logInterval() {
        return state.isIntervalLogged()
                ? CompletableFuture.completedFuture(null)
                : log.appendEntry(ReadingsStateMachine.createEntry()
                        .setIntervalSeconds(state.getIntervalSeconds())
                        .build()
                        .toByteArray());
    }

    /** Call this regularly. */
    void maintainLog() {
        if (log.getStatus().isLeader()) {
            logInterval().join();
        }
        if (log.getStatus().isReady() && isDiskLow()) {
            LOG.warn(LOW_DISK_MESSAGE);
            // The last snapshot keeps the segments that have moved to the archive, and without readings no other
            // becomes due.
            log.requestSnapshot();
        }
    }

    boolean isDiskLow() {
        return state.getDeviceSeries().store.isDiskLow();
    }
}
