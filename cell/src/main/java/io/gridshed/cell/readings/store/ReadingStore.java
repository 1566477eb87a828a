package io.gridshed.cell.readings.store;

import io.gridshed.replication.StateMachine;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The storage engine behind the readings state machine. It needs no durability of its own: it starts empty, and the
 * log restores a snapshot and replays what follows. Any thread may call {@link #fillBlock}; only the apply thread
 * calls the other methods.
 */
public interface ReadingStore extends AutoCloseable {
    /** Stores {@code batch}, whose index exceeds all earlier ones. Blocks while the disk is behind. */
    void addBatch(LoggedBatch batch);

    /** Adds the readings that match the query of {@code block} to it, in log order for each device and interval. */
    void fillBlock(ReadingBlock block);

    /** @param getArchivedIndex by partition: the log index up to which its readings are left out */
    default void fillBlock(ReadingBlock block, LongUnaryOperator getArchivedIndex) {
        fillBlock(block);
    }

    /** Passes the runs of the queried devices to {@code consumer}, in log order for each device. It may add runs outside the range or index. */
    void scanRuns(ReadingQuery query, LongUnaryOperator getArchivedIndex, RunConsumer consumer);

    /** Returns a second, empty store of the same kind, which closes with this one. */
    ReadingStore openPremisesStore(ReadingGrid premisesGrid);

    /** Returns the partitions that have files, in order. A store without files archives nothing. Any thread may call it. */
    default List<Long> listPartitions() {
        return List.of();
    }

    /** Verifies the partition's files, and links them into {@code target} in log order. Returns none until they hold {@code logIndex}. Any thread may call it. */
    default List<Path> linkSegments(long partition, long logIndex, Path target) throws IOException {
        return List.of();
    }

    /** Deletes the files whose readings are all archived, possibly later. */
    default void deleteArchivedSegments(LongUnaryOperator getArchivedIndex) {}

    /** Returns whether new readings would take the space that the node needs to run and to archive old ones. Any thread may call it. */
    default boolean isDiskLow() {
        return false;
    }

    /** Blocks until every reading is in a file. Only those can be left out as archived. */
    default void flushReadings() {}

    /** See {@link io.gridshed.settlement.readings.ReadingSource#runBatch}. */
    default void runBatch(RoaringBitmap devices, Runnable reads) {
        reads.run();
    }

    /** Deletes the readings of {@code partitions}, possibly later. */
    void deletePartitions(Set<Long> partitions);

    /** See {@link StateMachine#captureSnapshot}. */
    StateMachine.Snapshot captureSnapshot();

    /** See {@link StateMachine#restoreSnapshot}. */
    void restoreSnapshot(Path directory) throws IOException;

    @Override
    void close();
}
