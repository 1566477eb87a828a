package io.gridshed.simulator.deterministic.log;

import io.gridshed.replication.consensus.LogPosition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The durable state of one replica. A write is durable at once; an old copy models a disk that was rolled back. */
final class ReplicaDisk {
    /** @param directory null for the empty state at index 0 */
    record Snapshot(long term, long index, @Nullable Path directory) {}

    long term;

    @Nullable
    String votedFor;

    long commitIndex;

    /** The replica refuses appends up to this term. */
    long fencedTerm;

    /** False from the loss of the disk until the replica has caught up. */
    boolean isInitialized = true;

    private Snapshot snapshot = new Snapshot(0, 0, null);
    /** The entries that follow the snapshot. */
    private final List<LogEntry> entries = new ArrayList<>();

    ReplicaDisk createCopy() {
        var copy = new ReplicaDisk();
        copy.term = term;
        copy.votedFor = votedFor;
        copy.commitIndex = commitIndex;
        copy.fencedTerm = fencedTerm;
        copy.isInitialized = isInitialized;
        copy.snapshot = snapshot;
        copy.entries.addAll(entries);
        return copy;
    }

    Snapshot getSnapshot() {
        return snapshot;
    }

    long getLastIndex() {
        return snapshot.index() + entries.size();
    }

    LogPosition getLastEntry() {
        return new LogPosition(getTerm(getLastIndex()), getLastIndex());
    }

    /** {@code index} is from the snapshot's to the last. */
    long getTerm(long index) {
        return index == snapshot.index() ? snapshot.term() : getEntry(index).term();
    }

    LogEntry getEntry(long index) {
        return entries.get(toOffset(index));
    }

    /** Returns a copy of up to {@code maxCount} entries. */
    List<LogEntry> copyEntries(long firstIndex, int maxCount) {
        int offset = toOffset(firstIndex);
        return offset == entries.size()
                ? List.of()
                : List.copyOf(entries.subList(offset, Math.min(entries.size(), offset + maxCount)));
    }

    void appendEntry(LogEntry entry) {
        entries.add(entry);
    }

    void truncateFrom(long index) {
        entries.subList(toOffset(index), entries.size()).clear();
    }

    /** Discards the entries that {@code newSnapshot} covers or contradicts, unless the present snapshot is newer. */
    void storeSnapshot(Snapshot newSnapshot) {
        long index = newSnapshot.index();
        if (index > snapshot.index()) {
            boolean isPrefix = index <= getLastIndex() && getTerm(index) == newSnapshot.term();
            entries.subList(0, isPrefix ? toOffset(index + 1) : entries.size()).clear();
            snapshot = newSnapshot;
            commitIndex = Math.max(commitIndex, index);
        }
    }

    private int toOffset(long index) {
        return (int) (index - snapshot.index() - 1);
    }

    /** Discards the last entry, and returns false if none follows the snapshot. */
    boolean discardLastEntry() {
        if (entries.isEmpty()) {
            return false;
        }
        entries.removeLast();
        commitIndex = Math.min(commitIndex, getLastIndex());
        return true;
    }
}
