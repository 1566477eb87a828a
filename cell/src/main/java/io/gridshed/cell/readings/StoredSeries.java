package io.gridshed.cell.readings;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.cell.readings.store.LoggedBatch;
import io.gridshed.cell.readings.store.ReadingStore;
import io.gridshed.proto.readings.ArchivedPartition;
import io.gridshed.proto.readings.ReadingsSnapshot;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.settlement.readings.ChangeIndex;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.RetentionPins;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The readings of devices, or those of premises meters: a store, its partitions in the archive, and its retention. */
final class StoredSeries {
    final ReadingGrid grid;
    final ReadingStore store;
    final ChangeIndex changes;
    final ArchivedPartitions archivedPartitions = new ArchivedPartitions();

    StoredSeries(ReadingGrid grid, ReadingStore store) {
        this.grid = grid;
        this.store = store;
        changes = new ChangeIndex(grid);
    }

    /** Returns the intervals that have readings in {@code batch}, which has passed the {@link EntryValidator}. */
    @CanIgnoreReturnValue
    RangeSet<Long> storeBatch(LoggedBatch batch) {
        RangeSet<Long> intervals = TreeRangeSet.create();
        // The chunks of an entry cover few distinct ranges, and a lookup in a primitive set is much cheaper.
        LongSet addedRanges = new LongOpenHashSet();
        var cursor = new ReadingCursor();
        ReadingBatch.forEachChunk(ByteBuffer.wrap(batch.packedChunks()), (_, bytes, offset, length) -> {
            cursor.openChunk(bytes, offset, length);
            long firstInterval = grid.getInterval(cursor.getFirstIntervalStartMillis());
            if (addedRanges.add(firstInterval << Short.SIZE | cursor.getReadingCount())) {
                intervals.add(Range.closedOpen(firstInterval, firstInterval + cursor.getReadingCount()));
            }
        });
        store.addBatch(batch);
        changes.recordChange(batch.logIndex(), intervals);
        return intervals;
    }

    /** Returns the result of {@code reader}, which reads the archive and then the store. It may run again. */
    <T> T runRead(Supplier<T> reader) {
        T result;
        long changeCount;
        // A partition that moves to the archive during a read may be missing from its result.
        do {
            changeCount = archivedPartitions.getChangeCount();
            result = reader.get();
        } while (changeCount != archivedPartitions.getChangeCount());
        return result;
    }

    Stream<ArchivedPartition> listArchivedRecords(ReadingQuery query) {
        return archivedPartitions
                .listRecords(
                        grid.getPartition(grid.getInterval(query.startMillis())),
                        grid.getPartition(grid.getInterval(query.endMillis() - 1)))
                .stream()
                .filter(archived -> !changes.isExpired(archived.getPartition()));
    }

    void expirePartitions(long beforeMillis, RetentionPins pins) {
        store.deletePartitions(changes.expirePartitions(beforeMillis, pins));
    }

    void archivePartition(long index, ArchivedPartition archived) {
        long partition = archived.getPartition();
        if (archived.getPrecedingLogIndex() == archivedPartitions.getArchivedIndex(partition)
                && archived.getLastLogIndex() == changes.getPartitionChangeIndex(partition)) {
            store.flushReadings();
            // Replicas have other segments, but none of this partition has a later entry than this one.
            archivedPartitions.addRecord(
                    archived.toBuilder().setLastLogIndex(index).build());
            store.deleteArchivedSegments(archivedPartitions::getArchivedIndex);
        }
    }

    void captureState(ReadingsSnapshot.Builder state) {
        changes.writeTo(state.addAllArchivedPartitions(archivedPartitions.listRecords()));
    }

    void restoreSnapshot(ReadingsSnapshot state, Path storeDirectory) throws IOException {
        // Expiry becomes visible before the files go.
        changes.restoreState(state);
        archivedPartitions.restoreRecords(state.getArchivedPartitionsList());
        // A snapshot from another node lacks its empty directories.
        store.restoreSnapshot(Files.createDirectories(storeDirectory));
        store.deleteArchivedSegments(archivedPartitions::getArchivedIndex);
    }
}
