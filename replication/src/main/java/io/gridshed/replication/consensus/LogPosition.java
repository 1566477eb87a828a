package io.gridshed.replication.consensus;

import io.gridshed.replication.proto.ReplicaStatus;

/** Identifies a log entry. Of two logs, the one with the higher last position is more up to date. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    public static final LogPosition EMPTY_LOG = new LogPosition(0, -1);

    public static LogPosition getLastEntry(ReplicaStatus status) {
        return new LogPosition(status.getLastEntryTerm(), status.getLastEntryIndex());
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
