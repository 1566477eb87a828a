package io.gridshed.archive;

import com.google.common.base.Ticker;
import io.gridshed.archive.proto.ArchiveHead;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices that records which a restore needs have disappeared, as when the archive was erased or replaced. Not thread-safe. */
final class RecordScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(RecordScrubber.class);
    private static final Duration INTERVAL = Duration.ofSeconds(30);

    private final LogArchive archive;
    private final Ticker ticker;
    private long lastCheckNanos;
    private long damagedSnapshotSequence;

    RecordScrubber(LogArchive archive, Ticker ticker) {
        this.archive = archive;
        this.ticker = ticker;
        lastCheckNanos = ticker.read();
    }

    /** Returns true from the detection of a missing record until {@code head} has a newer snapshot. */
    boolean detectDamage(ArchiveHead head) throws IOException {
        if (ticker.read() - lastCheckNanos >= INTERVAL.toNanos()) {
            long recordCount = archive.listSequences(head.getSnapshotSequence() - 1).stream()
                    .filter(sequence -> sequence <= head.getSequence())
                    .count();
            lastCheckNanos = ticker.read();
            if (recordCount <= head.getSequence() - head.getSnapshotSequence()) {
                LOG.error(
                        "archive={} has lost records from sequence={} on",
                        archive.getName(),
                        head.getSnapshotSequence());
                damagedSnapshotSequence = head.getSnapshotSequence();
            }
        }
        return damagedSnapshotSequence == head.getSnapshotSequence();
    }
}
