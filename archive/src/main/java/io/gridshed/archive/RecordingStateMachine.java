package io.gridshed.archive;

import com.google.common.base.Ticker;
import io.gridshed.archive.proto.EntryPosition;
import io.gridshed.archive.proto.TailSnapshot;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes a log's calls to its state machine, and records the applied entries for an {@link Archiver}. */
public final class RecordingStateMachine implements StateMachine {
    /** The file that this class adds to each snapshot. Unlike the others, it differs between replicas. */
    public static final String POSITION_FILE_NAME = "archive-position";

    private final StateMachine delegate;
    private final Predicate<byte[]> isGated;
    private final LogTail tail;
    private final Lock applyLock = new ReentrantLock();

    record PositionedSnapshot(EntryPosition position, StateMachine.Snapshot content) {}

    /** @param isGated tests, after an entry is applied, whether nobody may learn of it before it is archived */
    public RecordingStateMachine(
            StateMachine delegate, Predicate<byte[]> isGated, ArchiveLimits limits, Ticker ticker) {
        this.delegate = delegate;
        this.isGated = isGated;
        tail = new LogTail(limits.bufferBytes(), ticker);
    }

    public StateMachine getDelegate() {
        return delegate;
    }

    @Override
    public byte[] applyEntry(long index, byte[] entry) {
        return callLocked(() -> {
            byte[] result = delegate.applyEntry(index, entry);
            tail.addEntry(index, entry, isGated.test(entry));
            return result;
        });
    }

    @Override
    public StateMachine.Snapshot captureSnapshot() {
        StateMachine.Snapshot content = callLocked(delegate::captureSnapshot);
        TailSnapshot position = tail.captureSnapshot();
        return directory -> {
            content.writeTo(directory);
            writePositionFile(directory, position);
        };
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        applyLock.lock();
        try {
            delegate.restoreSnapshot(directory);
            tail.restoreSnapshot(readPositionFile(directory));
        } finally {
            applyLock.unlock();
        }
    }

    /** Returns the last entry whose effect the caller can have seen. It waits for an entry that is being applied. */
    public long getLastEntryIndex() {
        return callLocked(tail::getLastEntryIndex);
    }

    /** As {@link #getLastEntryIndex}, among the gated entries. */
    public long getLastGatedIndex() {
        return callLocked(tail::getGatedIndex);
    }

    /** Returns null for the snapshot of a release without an archive. */
    static @Nullable TailSnapshot readPositionFile(Path directory) throws IOException {
        Path file = directory.resolve(POSITION_FILE_NAME);
        return Files.exists(file) ? TailSnapshot.parseFrom(Files.readAllBytes(file)) : null;
    }

    static void writePositionFile(Path directory, TailSnapshot position) throws IOException {
        Files.write(directory.resolve(POSITION_FILE_NAME), position.toByteArray());
    }

    LogTail getTail() {
        return tail;
    }

    /** Captures the delegate's state between two entries, on any thread. */
    PositionedSnapshot capturePositionedSnapshot() {
        return callLocked(
                () -> new PositionedSnapshot(tail.captureSnapshot().getLastPosition(), delegate.captureSnapshot()));
    }

    private <T> T callLocked(Supplier<T> action) {
        applyLock.lock();
        try {
            return action.get();
        } finally {
            applyLock.unlock();
        }
    }
}
