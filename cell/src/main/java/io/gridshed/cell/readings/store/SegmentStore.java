package io.gridshed.cell.readings.store;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.replication.CorruptFileException;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.StoredFiles;
import io.gridshed.server.node.WorkPriority;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.readings.ReadingQuery;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A log-structured {@link ReadingStore}. Entries collect in a memtable, a flush thread sorts each full memtable into
 * one segment per partition, and a compaction thread merges segments. A snapshot is a set of hard links.
 */
public final class SegmentStore implements ReadingStore {
    public static final long DEFAULT_MEMTABLE_BYTES = 32L << 20;

    private static final int MAX_PENDING_FLUSH_COUNT = 2;

    // The reserve covers the memtables, a merge and a snapshot of each log, which grow with the region as its disk
    // does.
    private static final int RESERVE_DIVISOR = 20;
    private static final long MIN_RESERVE_BYTES = 128L << 20;
    private static final long MAX_RESERVE_BYTES = 4L << 30;

    private final Path directory;
    private final ReadingGrid grid;
    private final long memtableBytes;
    private final Consumer<Throwable> fatalErrorHandler;
    private final ExecutorService flushThread = createExecutor("readings-flush");

    /** The only thread that removes segments. */
    private final ExecutorService compactionThread = createExecutor("readings-compaction");

    /** Held for reading while a view is in use, and for writing while segments or memtables are closed. */
    private final ReadWriteLock viewLock = new ReentrantReadWriteLock();

    private final Queue<CompletableFuture<Void>> pendingFlushes = new ArrayDeque<>();
    private final List<SegmentStore> nestedStores = new CopyOnWriteArrayList<>();
    private Memtable activeMemtable;
    private int checkpointCount;
    private volatile View view;

    private volatile BlockExtracts batchExtracts = BlockExtracts.NONE;
    private volatile Set<Long> activePartitions = Set.of();
    private volatile boolean isClosed;
    private volatile @Nullable Throwable failure;

    /** All readings, each in exactly one place. Both collections are in log order, and memtables are the newer. */
    private record View(ImmutableListMultimap<Long, Segment> segmentsByPartition, List<Memtable> memtables) {}

    @FunctionalInterface
    private interface IoTask {
        void run() throws IOException;
    }

    /**
     * Creates an empty store. Deletes what {@code directory} holds, which must be on the file system of the snapshots.
     *
     * @param fatalErrorHandler called when a background write fails, or a segment is corrupt
     */
    public SegmentStore(Path directory, ReadingGrid grid, long memtableBytes, Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        DurableFiles.deleteTree(directory);
        this.directory = Files.createDirectories(directory);
        this.grid = grid;
        this.memtableBytes = memtableBytes;
        this.fatalErrorHandler = fatalErrorHandler;
        activeMemtable = new Memtable(grid);
        view = new View(ImmutableListMultimap.of(), List.of(activeMemtable));
        compactionThread.execute(WorkPriority.BACKGROUND::applyToCurrentThread);
    }

    /** Call this once, after the log's replay: the replay waits for flushes, and a priority cannot be raised again. */
    public void lowerFlushPriority() {
        nestedStores.forEach(SegmentStore::lowerFlushPriority);
        flushThread.execute(WorkPriority.COMMANDS::applyToCurrentThread);
    }

    @Override
    public void addBatch(LoggedBatch batch) {
        activeMemtable.addBatch(batch);
        if (activeMemtable.getSizeBytes() >= memtableBytes) {
            startFlush();
            while (pendingFlushes.size() > MAX_PENDING_FLUSH_COUNT) {
                pendingFlushes.remove().join();
            }
        }
    }

    @Override
    public void fillBlock(ReadingBlock block) {
        fillBlock(block, _ -> 0);
    }

    @Override
    public void fillBlock(ReadingBlock block, LongUnaryOperator getArchivedIndex) {
        long firstInterval = grid.getInterval(block.getQuery().startMillis());
        scanView(block.getQuery(), getArchivedIndex, run -> addToBlock(block, firstInterval, run));
    }

    @Override
    public void scanRuns(ReadingQuery query, LongUnaryOperator getArchivedIndex, RunConsumer consumer) {
        scanView(query, getArchivedIndex, run -> run.passTo(consumer));
    }

    @Override
    public ReadingStore openPremisesStore(ReadingGrid premisesGrid) {
        try {
            nestedStores.add(
                    new SegmentStore(directory.resolve("premises"), premisesGrid, memtableBytes, fatalErrorHandler));
            return nestedStores.getLast();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void scanView(ReadingQuery query, LongUnaryOperator getArchivedIndex, Consumer<ReadingRun> consumer) {
        long firstInterval = grid.getInterval(query.startMillis());
        long endInterval = grid.getInterval(query.endMillis());
        BlockExtracts extracts = batchExtracts;
        boolean isInBatch = extracts.coversQuery(query);
        viewLock.readLock().lock();
        try (var decompressor = new ZstdDecompressCtx()) {
            View current = view;
            long lastPartition = grid.getPartition(endInterval - 1);
            for (long partition = grid.getPartition(firstInterval); partition <= lastPartition; partition++) {
                long archivedIndex = getArchivedIndex.applyAsLong(partition);
                for (Segment segment : current.segmentsByPartition().get(partition)) {
                    if (segment.getScope().firstLogIndex() <= query.readingsIndex()) {
                        Segment.scanRuns(
                                query,
                                archivedIndex,
                                index -> isInBatch
                                        ? extracts.readBlock(segment, index, decompressor)
                                        : segment.readBlock(index, decompressor),
                                consumer);
                    }
                }
            }
            for (Memtable memtable : current.memtables()) {
                memtable.scanRuns(query::findNextDevice, query.endDeviceIndex(), firstInterval, endInterval, consumer);
            }
        } catch (UncheckedIOException corruption) {
            // Only the leader publishes results, so it must not stay with a segment that it cannot read.
            fatalErrorHandler.accept(corruption);
            throw corruption;
        } finally {
            viewLock.readLock().unlock();
        }
    }

    @Override
    public void runBatch(RoaringBitmap devices, Runnable reads) {
        batchExtracts = new BlockExtracts(devices);
        try {
            reads.run();
        } finally {
            batchExtracts = BlockExtracts.NONE;
        }
    }

    @Override
    public List<Long> listPartitions() {
        return ImmutableList.sortedCopyOf(view.segmentsByPartition().keySet());
    }

    @Override
    public List<Path> linkSegments(long partition, long logIndex, Path target) throws IOException {
        List<Path> links = linkPartition(partition, logIndex, target);
        try {
            for (Path link : links) {
                StoredFiles.verifyFile(link);
            }
        } catch (CorruptFileException e) {
            // Only a node with intact files can archive the partition.
            fatalErrorHandler.accept(e);
            throw e;
        }
        return links;
    }

    private List<Path> linkPartition(long partition, long logIndex, Path target) throws IOException {
        viewLock.readLock().lock();
        try {
            List<Segment> segments = view.segmentsByPartition().get(partition);
            List<Path> links = new ArrayList<>();
            if (!segments.isEmpty() && segments.getLast().getScope().lastLogIndex() >= logIndex) {
                for (Segment segment : segments) {
                    links.add(Files.createLink(target.resolve(segment.getPath().getFileName()), segment.getPath()));
                }
            }
            return links;
        } finally {
            viewLock.readLock().unlock();
        }
    }

    @Override
    public boolean isDiskLow() {
        File disk = directory.toFile();
        return disk.getUsableSpace()
                < Math.clamp(disk.getTotalSpace() / RESERVE_DIVISOR, MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
    }

    @Override
    public void flushReadings() {
        startFlush();
        pendingFlushes.forEach(CompletableFuture::join);
    }

    @Override
    public void deletePartitions(Set<Long> partitions) {
        startDeletion(scope -> partitions.contains(scope.partition()));
    }

    @Override
    public void deleteArchivedSegments(LongUnaryOperator getArchivedIndex) {
        startDeletion(scope -> scope.lastLogIndex() <= getArchivedIndex.applyAsLong(scope.partition()));
    }

    private void startDeletion(Predicate<Segment.Scope> isObsolete) {
        IoTask deletion = () -> replaceSegments(
                view.segmentsByPartition().values().stream()
                        .filter(segment -> isObsolete.test(segment.getScope()))
                        .toList(),
                List.of());
        // Passing through the flush thread orders the deletion after snapshots that were captured earlier.
        flushThread.execute(() -> {
            var _ = submitTask(compactionThread, deletion);
        });
    }

    @Override
    public StateMachine.Snapshot captureSnapshot() {
        startFlush();
        Path checkpoint = directory.resolve("checkpoint-" + checkpointCount++);
        // This runs before any later flush, so the segments then hold exactly the entries applied so far.
        CompletableFuture<Void> linked = submitTask(flushThread, () -> linkSegments(checkpoint));
        return target -> {
            linked.join();
            for (Path file : MoreFiles.listFiles(checkpoint)) {
                Files.move(file, target.resolve(file.getFileName()));
            }
            Files.delete(checkpoint);
        };
    }

    @Override
    public void restoreSnapshot(Path snapshotDirectory) {
        submitTask(flushThread, () -> {}).join();
        pendingFlushes.clear();
        activeMemtable = new Memtable(grid);
        List<Memtable> memtables = List.of(activeMemtable);
        submitTask(compactionThread, () -> {
                    viewLock.writeLock().lock();
                    try {
                        deleteSegments(view.segmentsByPartition().values());
                        view.memtables().forEach(Memtable::close);
                        List<Segment> segments = new ArrayList<>();
                        for (Path file : MoreFiles.listFiles(snapshotDirectory)) {
                            segments.add(new Segment(Files.createLink(directory.resolve(file.getFileName()), file)));
                        }
                        publishView(segments, memtables);
                    } finally {
                        viewLock.writeLock().unlock();
                    }
                })
                .join();
    }

    /** Returns the size of all segments. */
    public long getDiskBytes() {
        return view.segmentsByPartition().values().stream()
                        .mapToLong(Segment::getSizeBytes)
                        .sum()
                + nestedStores.stream().mapToLong(SegmentStore::getDiskBytes).sum();
    }

    public int getSegmentCount() {
        return view.segmentsByPartition().size();
    }

    /** Stops background work. The log must have stopped calling this store. */
    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        nestedStores.forEach(SegmentStore::close);
        for (ExecutorService executor : List.of(flushThread, compactionThread)) {
            executor.shutdownNow();
            Uninterruptibles.awaitTerminationUninterruptibly(executor);
        }
        runWithoutReaders(() -> {
            view.segmentsByPartition().values().forEach(Segment::close);
            view.memtables().forEach(Memtable::close);
        });
    }

    static void addToBlock(ReadingBlock block, long firstInterval, ReadingRun run) {
        long startInterval = Math.max(firstInterval, run.firstInterval);
        long endInterval = Math.min(firstInterval + block.getIntervalCount(), run.firstInterval + run.readingCount);
        if (startInterval >= endInterval || run.logIndex > block.getQuery().readingsIndex()) {
            return;
        }
        int blockOffset = (int) (startInterval - firstInterval);
        int runOffset = (int) (startInterval - run.firstInterval);
        int count = (int) (endInterval - startInterval);
        if (ReadingMarkers.getIntervalCount(run.appliedIndex) > 1) {
            for (int i = 0; run.kind != ReadingRun.KIND_IMPOSSIBLE && i < count; i++) {
                block.addLongRow(run.deviceIndex, blockOffset + i, run.createLongRow(runOffset + i, firstInterval));
            }
            return;
        }
        block.recordIndexes(run.deviceIndex, blockOffset, count, run.appliedIndex, run.logIndex);
        boolean isSplit =
                ReadingMarkers.isSplitRow(run.appliedIndex) && block.getQuery().containsDevice(run.deviceIndex);
        boolean isEstimate = ReadingMarkers.isEstimate(run.appliedIndex);
        if (run.kind == ReadingRun.KIND_PLAUSIBLE && !isSplit && !isEstimate) {
            block.addReadings(
                    run.deviceIndex, blockOffset, run.energyWattHours, runOffset, count, run.curtailedSeconds);
            return;
        }
        for (int i = 0; i < count; i++) {
            int wattHours = run.energyWattHours[runOffset + i];
            boolean setsSplitValue = isSplit
                    && (run.kind == ReadingRun.KIND_CORRECTION
                            || block.acceptsValue(run.deviceIndex, blockOffset + i, isEstimate));
            if (run.kind == ReadingRun.KIND_CORRECTION) {
                block.addCorrection(run.deviceIndex, blockOffset + i, wattHours);
            } else {
                block.addValue(
                        run.deviceIndex,
                        blockOffset + i,
                        wattHours,
                        run.curtailedSeconds,
                        (run.kind == ReadingRun.KIND_IMPOSSIBLE ? ReadingFlags.IMPOSSIBLE : 0)
                                | (isEstimate ? ReadingFlags.ESTIMATED : 0));
            }
            if (setsSplitValue) {
                block.markSplit(run.deviceIndex, blockOffset + i);
            }
        }
    }

    private void startFlush() {
        Memtable full = activeMemtable;
        activeMemtable = new Memtable(grid);
        synchronized (this) {
            view = new View(
                    view.segmentsByPartition(),
                    ImmutableList.copyOf(Iterables.concat(view.memtables(), List.of(activeMemtable))));
        }
        pendingFlushes.removeIf(flush -> flush.state() == Future.State.SUCCESS);
        pendingFlushes.add(submitTask(flushThread, () -> flushMemtable(full)));
    }

    private void flushMemtable(Memtable memtable) throws IOException {
        List<Segment> segments = memtable.writeSegments(directory);
        activePartitions =
                segments.stream().map(segment -> segment.getScope().partition()).collect(Collectors.toSet());
        synchronized (this) {
            publishView(
                    Iterables.concat(view.segmentsByPartition().values(), segments),
                    view.memtables().stream()
                            .filter(other -> !other.equals(memtable))
                            .toList());
        }
        runWithoutReaders(memtable::close);
        var _ = submitTask(compactionThread, this::compactSegments);
    }

    /** Runs one merge and queues the next, so that deletions and restores need not wait for all of them. */
    private void compactSegments() throws IOException {
        ImmutableListMultimap<Long, Segment> segments = view.segmentsByPartition();
        List<Segment> inputs = segments.keySet().stream()
                .map(partition ->
                        Compaction.selectInputs(segments.get(partition), activePartitions.contains(partition)))
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        if (!inputs.isEmpty()) {
            replaceSegments(inputs, List.of(Compaction.mergeSegments(inputs, directory, grid)));
            var _ = submitTask(compactionThread, this::compactSegments);
        }
    }

    private void replaceSegments(List<Segment> removed, List<Segment> added) throws IOException {
        synchronized (this) {
            List<Segment> segments = new ArrayList<>(view.segmentsByPartition().values());
            segments.removeAll(Set.copyOf(removed));
            publishView(Iterables.concat(segments, added), view.memtables());
        }
        deleteSegments(removed);
    }

    private synchronized void publishView(Iterable<Segment> segments, List<Memtable> memtables) {
        List<Segment> sorted = ImmutableList.sortedCopyOf(
                Comparator.comparingLong(segment -> segment.getScope().firstLogIndex()), segments);
        view = new View(Multimaps.index(sorted, segment -> segment.getScope().partition()), memtables);
    }

    private void deleteSegments(Collection<Segment> segments) throws IOException {
        runWithoutReaders(() -> segments.forEach(Segment::close));
        for (Segment segment : segments) {
            Files.delete(segment.getPath());
        }
    }

    private void runWithoutReaders(Runnable action) {
        viewLock.writeLock().lock();
        try {
            action.run();
        } finally {
            viewLock.writeLock().unlock();
        }
    }

    private void linkSegments(Path checkpoint) throws IOException {
        Files.createDirectory(checkpoint);
        viewLock.readLock().lock();
        try {
            View current = view;
            for (Segment segment : current.segmentsByPartition().values()) {
                Files.createLink(checkpoint.resolve(segment.getPath().getFileName()), segment.getPath());
            }
        } finally {
            viewLock.readLock().unlock();
        }
    }

    /** After one task has failed, all later ones fail too: a snapshot without that task's readings would lose them. */
    private CompletableFuture<Void> submitTask(ExecutorService executor, IoTask task) {
        return CompletableFuture.runAsync(
                () -> {
                    if (failure != null) {
                        throw new CompletionException(failure);
                    }
                    try {
                        task.run();
                    } catch (IOException | RuntimeException | Error e) {
                        failure = e;
                        if (!isClosed) {
                            fatalErrorHandler.accept(e);
                        }
                        throw new CompletionException(e);
                    }
                },
                executor);
    }

    private static ExecutorService createExecutor(String name) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }
}
