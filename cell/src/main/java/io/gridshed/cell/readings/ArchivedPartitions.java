package io.gridshed.cell.readings;

import io.gridshed.proto.readings.ArchivedPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The part of the readings log's state that says which readings are in the archive. The records of a partition cover adjoining
 * ranges of log indexes, and the store has its later readings. Thread-safe.
 */
final class ArchivedPartitions {
    private final NavigableMap<Long, List<ArchivedPartition>> recordsByPartition = new TreeMap<>();
    private long changeCount;

    /** Returns a number that rises whenever readings move to the archive. */
    synchronized long getChangeCount() {
        return changeCount;
    }

    synchronized void addRecord(ArchivedPartition archived) {
        changeCount++;
        recordsByPartition
                .computeIfAbsent(archived.getPartition(), _ -> new ArrayList<>())
                .add(archived);
    }

    synchronized void removePartition(long partition) {
        recordsByPartition.remove(partition);
    }

    /** Returns the log index up to which the partition is archived, or 0. */
    synchronized long getArchivedIndex(long partition) {
        List<ArchivedPartition> records = recordsByPartition.get(partition);
        return records == null ? 0 : records.getLast().getLastLogIndex();
    }

    /** Returns the records of the partitions in the closed range, each partition's in log order. */
    synchronized List<ArchivedPartition> listRecords(long firstPartition, long lastPartition) {
        return recordsByPartition
                .subMap(firstPartition, true, Math.max(firstPartition, lastPartition), true)
                .values()
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    List<ArchivedPartition> listRecords() {
        return listRecords(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    synchronized void restoreRecords(List<ArchivedPartition> records) {
        recordsByPartition.clear();
        records.forEach(this::addRecord);
    }
}
