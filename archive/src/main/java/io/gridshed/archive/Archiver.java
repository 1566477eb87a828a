package io.gridshed.archive;

import com.google.common.base.Ticker;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.archive.proto.ArchiveHead;
import io.gridshed.archive.proto.ArchiveRecord;
import io.gridshed.archive.proto.ArchivedSnapshot;
import io.gridshed.archive.proto.EntryPosition;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.ReplicatedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Appends one replica's committed entries and snapshots to its log's archive. Every voter has one. Normally the leader writes,
 * but any may, since a record's sequence can be taken only once.
 *
 * <p>One thread calls {@link #archiveEntries} and another {@link #archiveSnapshot}, so that a long upload delays no entry.
 */
public final class Archiver {
    /** The leader of an idle log writes an empty record this often, which proves that the site is alive. */
    public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(5);

    /** How long the record after a known head cannot have been both written and deleted. */
    static final Duration HEAD_VALIDITY = Duration.ofMinutes(1);

    private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);

    /** A follower learns of the archive's progress only by reading it, so it reads this often while its entries wait for room. */
    private static final Duration PACING_REFRESH_INTERVAL = Duration.ofMillis(250);

    private static final Duration REACHABILITY_TIMEOUT = Duration.ofSeconds(10);

    /** With this lag, the leader may be unable to reach the archive, so a follower writes. */
    private static final Duration FOLLOWER_WRITE_LAG = Duration.ofSeconds(4);

    /** A follower grants the leader's write the time that it takes at this rate, since a second writer would slow it further. */
    private static final long MIN_WRITE_BYTES_PER_SECOND = 512 << 10;

    private static final int RECORD_BYTES = 4 << 20;

    /** No number of elections reaches this term. */
    private static final long MIN_TIME_BASED_TERM = 1_000_000_000;

    private final LogArchive archive;
    private final ReplicatedLog log;
    private final RecordingStateMachine stateMachine;
    private final LogTail tail;
    private final Environment environment;
    private final SnapshotUploader uploader;
    private final RecordScrubber scrubber;
    private final AppendPacer pacer;

    /** Guards the fields below, except for reads of the volatile ones. */
    private final Lock lock = new ReentrantLock();

    private LogArchive.End end = new LogArchive.End(ArchiveHead.getDefaultInstance());
    private volatile long endReadNanos;

    /** When the last listing ended. An append does not advance it, since it also succeeds in an archive that has lost its records. */
    private long lastListingNanos;

    private long endChangeNanos;
    /** The last sequence that another writer has taken first. */
    private long takenSequence;

    private boolean isEndStale = true;
    private volatile Finding finding = new Finding(ArchiverState.STARTING, "");
    private volatile boolean isSnapshotDue;
    private volatile boolean isListingRequested;

    /**
     * What an archiver needs of its node.
     *
     * @param stagingDirectory receives a snapshot during its upload. It must be on the file system of the state machine.
     * @param awaitPrerequisite blocks until another log is archived as far as the applied entries refer to it, and returns that index
     */
    public record Environment(
            String nodeId,
            Path stagingDirectory,
            ArchiveLimits limits,
            Ticker ticker,
            LongSupplier getEpochMillis,
            LongSupplier awaitPrerequisite) {}

    /** @param detail the reason, or the empty string */
    public record Finding(ArchiverState state, String detail) {}

    /** @param log drives {@code stateMachine} */
    public Archiver(
            LogArchive archive, ReplicatedLog log, RecordingStateMachine stateMachine, Environment environment) {
        this.archive = archive;
        this.log = log;
        this.stateMachine = stateMachine;
        this.environment = environment;
        endReadNanos = environment.ticker().read();
        tail = stateMachine.getTail();
        uploader = new SnapshotUploader(archive);
        scrubber = new RecordScrubber(archive, environment.ticker());
        pacer = new AppendPacer(log, tail, environment.limits().bufferBytes());
    }

    public AppendPacer getPacer() {
        return pacer;
    }

    public Finding getFinding() {
        return finding;
    }

    /** Returns the index up to which this replica has seen the log in the archive. */
    public long getArchivedIndex() {
        return tail.getArchivedIndex();
    }

    /** Returns for how long this replica has had an entry that it has not seen in the archive. */
    public Duration measureLag() {
        return tail.measureLag();
    }

    /** Returns whether this replica has read the archive lately. Unlike a failed write, a follower notices that as a leader does. */
    public boolean isReachable() {
        return !hasElapsed(endReadNanos, REACHABILITY_TIMEOUT);
    }

    /** Has a follower read the archive's end soon, because a caller waits for its progress. */
    public void requestListing() {
        isListingRequested = true;
    }

    public boolean isSnapshotDue() {
        return isSnapshotDue && log.getStatus().isLeader();
    }

    /**
     * Writes the next record, if one is due.
     *
     * @param awaitedIndex the entries up to this one are due at once, also on a follower
     * @param isProbe whether a record is due even without entries
     * @return whether this call has written a record
     */
    public boolean archiveEntries(long awaitedIndex, boolean isProbe) throws IOException {
        if (!log.getStatus().isReady()) {
            return false;
        }
        tail.limitKnownPositions();
        lock.lock();
        try {
            Finding current = finding;
            while (true) {
                if (isEndStale
                        || hasElapsed(endReadNanos, REFRESH_INTERVAL)
                        || hasElapsed(lastListingNanos, getListingInterval())) {
                    current = refreshEnd();
                }
                boolean shouldWrite = current.state() == ArchiverState.CURRENT
                        && (isProbe || tail.getArchivedIndex() < awaitedIndex || isRecordDue());
                if (!shouldWrite || appendEntries()) {
                    publishFinding(current);
                    return shouldWrite;
                }
            }
        } catch (IOException e) {
            isEndStale = true;
            publishFinding(new Finding(ArchiverState.UNAVAILABLE, e.toString()));
            throw e;
        } catch (RuntimeException e) {
            isEndStale = true;
            throw e;
        } finally {
            lock.unlock();
        }
    }

    /** Returns whether {@link #archiveEntries} should be called again without a delay. */
    public boolean hasBacklog() {
        return tail.getBufferBytes() >= RECORD_BYTES || pacer.hasWaitingEntries();
    }

    /** Uploads the present state, commits it unless another node has committed a snapshot meanwhile, and deletes obsolete objects. */
    public void archiveSnapshot() throws IOException {
        LogArchive.End start = getEnd();
        Path directory = environment.stagingDirectory();
        DurableFiles.deleteTree(directory);
        FileTime startTime = Files.getLastModifiedTime(Files.createDirectories(directory));
        RecordingStateMachine.PositionedSnapshot captured = stateMachine.capturePositionedSnapshot();
        ArchivedSnapshot.Builder snapshot = ArchivedSnapshot.newBuilder()
                .setLastIndex(captured.position().getIndex())
                .setReplaySequence(start.lastSequence() + 1)
                .setPreviousSequence(start.head().getSnapshotSequence());
        try {
            captured.content().writeTo(directory);
            snapshot.addAllFiles(
                    uploader.uploadFiles(directory, startTime, start.head().getSnapshotSequence()));
        } finally {
            DurableFiles.deleteTree(directory);
        }
        // No entry lies between the two, since this replica had applied all of the archive before the capture.
        snapshot.setLastIndex(Math.max(
                snapshot.getLastIndex(),
                isEarlierHistory(start.head()) ? 0 : start.head().getPosition().getIndex()));
        Optional<ArchiveRecord> record = commitSnapshot(
                start,
                snapshot,
                captured.position(),
                environment.awaitPrerequisite().getAsLong());
        try {
            if (record.isPresent()) {
                new GarbageCollector(archive).deleteObsoleteObjects(record.get());
            }
        } catch (DamagedArchiveException e) {
            LOG.warn("Obsolete objects stay until a later snapshot: {}", e.getMessage());
        }
    }

    private Optional<ArchiveRecord> commitSnapshot(
            LogArchive.End start, ArchivedSnapshot.Builder snapshot, EntryPosition position, long prerequisiteIndex)
            throws IOException {
        lock.lock();
        try {
            while (!refreshEnd().state().isConflict()
                    && end.head().getSnapshotSequence() == start.head().getSnapshotSequence()
                    && end.lastSequence() >= start.lastSequence()
                    && (!end.isDamaged() || end.equals(start))) {
                ArchiveHead.Builder head = createNextHead(prerequisiteIndex)
                        .setSnapshotSequence(end.lastSequence() + 1)
                        .setSnapshotMillis(environment.getEpochMillis().getAsLong())
                        .clearEntryBytes();
                if (isEarlierHistory(end.head())) {
                    snapshot.clearPreviousSequence();
                    head.setPosition(position)
                            .clearRetainedPrefixes()
                            .setPrerequisiteIndex(prerequisiteIndex)
                            .setOriginSequence(end.lastSequence() == 0 ? 0 : head.getSequence());
                } else if (position.getIndex() > head.getPosition().getIndex()) {
                    head.setPosition(position);
                }
                ArchiveRecord.Builder record =
                        ArchiveRecord.newBuilder().setHead(head).setSnapshot(snapshot);
                if (appendRecord(record)) {
                    publishFinding(new Finding(ArchiverState.CURRENT, ""));
                    return Optional.of(record.build());
                }
            }
            return Optional.empty();
        } finally {
            isEndStale = true;
            lock.unlock();
        }
    }

    private LogArchive.End getEnd() {
        lock.lock();
        try {
            return end;
        } finally {
            lock.unlock();
        }
    }

    private boolean isRecordDue() {
        return log.getStatus().isLeader()
                ? (tail.getArchivedIndex() < tail.getLastEntryIndex() || hasElapsed(endChangeNanos, HEARTBEAT_INTERVAL))
                : (tail.measureLag().compareTo(FOLLOWER_WRITE_LAG) >= 0 && !isOtherWriterActive());
    }

    /** A lag alone may be that of a slow archive, to which the leader writes as fast as it can. */
    private boolean isOtherWriterActive() {
        long writeMillis = 1000 * Math.min(RECORD_BYTES, tail.getBufferBytes()) / MIN_WRITE_BYTES_PER_SECOND;
        return !end.head().getWriter().equals(environment.nodeId())
                && tail.measureStall().compareTo(FOLLOWER_WRITE_LAG.plusMillis(writeMillis)) < 0;
    }

    private Duration getListingInterval() {
        return (isListingRequested || pacer.hasWaitingEntries())
                        && !log.getStatus().isLeader()
                ? PACING_REFRESH_INTERVAL
                : REFRESH_INTERVAL;
    }

    private boolean appendEntries() throws IOException {
        long precedingIndex = end.head().getPosition().getIndex();
        long lastEntryIndex = tail.getLastEntryIndex();
        List<LogTail.BufferedEntry> entries = tail.listEntriesAfter(precedingIndex, RECORD_BYTES);
        if (entries.isEmpty() && precedingIndex < lastEntryIndex) {
            // The buffer has overflowed, or a snapshot was installed.
            isEndStale = true;
            return false;
        }
        ArchiveHead.Builder head = createNextHead(
                entries.isEmpty() ? 0 : environment.awaitPrerequisite().getAsLong());
        ArchiveRecord.Builder record = ArchiveRecord.newBuilder().setPrecedingIndex(precedingIndex);
        for (LogTail.BufferedEntry entry : entries) {
            record.addEntriesBuilder()
                    .setIndex(entry.position().getIndex())
                    .setContent(UnsafeByteOperations.unsafeWrap(entry.content()));
            head.setPosition(entry.position()).setEntryBytes(head.getEntryBytes() + entry.content().length);
        }
        return appendRecord(record.setHead(head));
    }

    private ArchiveHead.Builder createNextHead(long prerequisiteIndex) {
        return end.head().toBuilder()
                .setSequence(end.lastSequence() + 1)
                .setGeneration(getGeneration())
                .setTerm(log.getStatus().term())
                .setTimeMillis(environment.getEpochMillis().getAsLong())
                .setWriter(environment.nodeId())
                .clearRestorePoints()
                .addAllRestorePoints(tail.getRestorePoints())
                .setPrerequisiteIndex(Math.max(prerequisiteIndex, end.head().getPrerequisiteIndex()));
    }

    private boolean appendRecord(ArchiveRecord.Builder record) throws IOException {
        long startNanos = environment.ticker().read();
        isEndStale = true;
        if (!archive.createRecord(record)) {
            long sequence = record.getHead().getSequence();
            if (sequence == takenSequence) {
                // The caller waits before its next attempt.
                throw new IOException("The store refuses a record with sequence=%d as existing, but does not return it"
                        .formatted(sequence));
            }
            takenSequence = sequence;
            return false;
        }
        if (hasElapsed(endReadNanos, HEAD_VALIDITY)) {
            return false;
        }
        setEnd(new LogArchive.End(record.getHead()), startNanos);
        acceptEnd(/* needsSnapshot= */ false);
        return true;
    }

    /** Reads the end of the archive, and compares it with this replica's history. */
    private Finding refreshEnd() throws IOException {
        long startNanos = environment.ticker().read();
        isEndStale = true;
        isSnapshotDue = false;
        isListingRequested = false;
        setEnd(archive.findEnd(end.head()), startNanos);
        lastListingNanos = environment.ticker().read();
        ArchiveHead head = end.head();
        if (head.getGeneration() > getGeneration()) {
            return describeConflict(ArchiverState.SUPERSEDED, "The site was restored elsewhere");
        }
        tail.resolveUnknownPosition(log.getStatus().appliedIndex());
        if (head.getSequence() == 0 || isEarlierHistory(head)) {
            return acceptEnd(/* needsSnapshot= */ true);
        }
        return switch (comparePosition(head.getPosition())) {
            case CONTIGUOUS ->
                acceptEnd(end.isDamaged() || (log.getStatus().isLeader() && scrubber.detectDamage(head)));
            case GAP -> acceptEnd(/* needsSnapshot= */ true);
            case AHEAD, DIVERGED -> describeConflict(ArchiverState.ROLLED_BACK, "This log lacks archived entries");
            case UNKNOWN ->
                throw new IOException(
                        "This node no longer knows the archive's last entry, index=%d. Transfer the leadership to a node that does."
                                .formatted(head.getPosition().getIndex()));
        };
    }

    private LogTail.Comparison comparePosition(EntryPosition archived) {
        if (tail.comparePosition(archived) == LogTail.Comparison.AHEAD) {
            // The barrier starts after the read, so it covers every archived entry unless the log has lost it.
            long appliedIndex = log.readBarrier().join();
            if (archived.getFingerprint() == 0
                    && archived.getIndex() <= appliedIndex
                    && tail.comparePosition(archived) == LogTail.Comparison.AHEAD) {
                return LogTail.Comparison.CONTIGUOUS;
            }
        }
        return tail.comparePosition(archived);
    }

    private Finding acceptEnd(boolean needsSnapshot) {
        ArchiveHead head = end.head();
        tail.markArchived(isEarlierHistory(head) ? EntryPosition.getDefaultInstance() : head.getPosition());
        isEndStale = needsSnapshot;
        isSnapshotDue = needsSnapshot
                || head.getSequence() - head.getSnapshotSequence()
                        >= environment.limits().snapshotRecordCount()
                || head.getEntryBytes() >= environment.limits().snapshotEntryBytes();
        return new Finding(needsSnapshot ? ArchiverState.NEEDS_SNAPSHOT : ArchiverState.CURRENT, "");
    }

    private Finding describeConflict(ArchiverState state, String reason) {
        ArchiveHead head = end.head();
        var conflict = new Finding(
                state,
                "%s: writer=%s archived index=%d of generation=%d at %s"
                        .formatted(
                                reason,
                                head.getWriter(),
                                head.getPosition().getIndex(),
                                head.getGeneration(),
                                Instant.ofEpochMilli(head.getTimeMillis())));
        publishFinding(conflict);
        isEndStale = false;
        return conflict;
    }

    private void setEnd(LogArchive.End newEnd, long readNanos) {
        if (newEnd.lastSequence() != end.lastSequence()) {
            endChangeNanos = readNanos;
        }
        end = newEnd;
        endReadNanos = readNanos;
    }

    private void publishFinding(Finding next) {
        if (finding.state().isConflict() && next.state() == ArchiverState.UNAVAILABLE) {
            return;
        }
        if (next.state() != finding.state()) {
            LOG.atLevel(
                            next.state().isConflict()
                                    ? Level.ERROR
                                    : next.state() == ArchiverState.UNAVAILABLE ? Level.WARN : Level.INFO)
                    .log("archive={} state={} {}", archive.getName(), next.state(), next.detail());
        }
        finding = next;
    }

    /**
     * Returns whether this log was restored after the archive's last record, which old disks never were. The restore of a release
     * without an archive starts no generation, but sets the term to the time in seconds.
     */
    private boolean isEarlierHistory(ArchiveHead head) {
        long term = log.getStatus().term();
        return head.getGeneration() < LogArchive.computeGeneration(term)
                || (LogArchive.computeGeneration(term) == 0
                        && term >= MIN_TIME_BASED_TERM
                        && term > Math.max(head.getTimeMillis() / 1000, head.getTerm()));
    }

    private int getGeneration() {
        return LogArchive.computeGeneration(log.getStatus().term());
    }

    private boolean hasElapsed(long startNanos, Duration duration) {
        return environment.ticker().read() - startNanos >= duration.toNanos();
    }
}
