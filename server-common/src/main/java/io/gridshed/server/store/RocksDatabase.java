package io.gridshed.server.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** RocksDB without its write-ahead log: the replicated log repeats every write after the last checkpoint. */
final class RocksDatabase implements RecordDatabase {
    private static final long MEMTABLE_BYTES = 16 << 20;
    private static final int MAX_MEMTABLE_COUNT = 4;
    /** Includes the indexes and filters, so that native memory does not grow with the database. */
    private static final long CACHE_BYTES = 64 << 20;
    /** Compactions do not rewrite larger values, such as a regional event or the rows of its result. */
    private static final long MIN_BLOB_BYTES = 32 << 10;

    private static final int MAX_OPEN_FILE_COUNT = 256;
    private static final int FILTER_BITS_PER_KEY = 10;
    private static final int MAX_BATCH_COUNT = 1024;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private static boolean isLibraryLoaded;

    private final Path directory;
    private final Consumer<Throwable> fatalErrorHandler;
    private final Options options;
    private final WriteOptions writeOptions;
    private final RocksDB database;
    /** A native call after {@link #close}, which takes the write lock, would crash the process. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    @FunctionalInterface
    private interface NativeCall<T extends @Nullable Object> {
        T callDatabase() throws RocksDBException;
    }

    /** @param fatalErrorHandler called when a file is corrupt, or cannot be read or written */
    RocksDatabase(Path directory, Consumer<Throwable> fatalErrorHandler) throws IOException {
        loadLibrary();
        this.directory = directory;
        this.fatalErrorHandler = fatalErrorHandler;
        options = createOptions();
        writeOptions = new WriteOptions().setDisableWAL(true);
        try {
            if (!MoreFiles.listFiles(directory).isEmpty()) {
                verifyManifest(directory);
            }
            database = RocksDB.open(options, directory.toString());
        } catch (RocksDBException e) {
            throw new IOException("Cannot open the record store in directory=" + directory + ": " + e.getMessage(), e);
        }
    }

    @Override
    public byte @Nullable [] findValue(byte[] key) {
        return runCall(() -> Optional.ofNullable(database.get(key))).orElse(null);
    }

    /** Reads in growing batches, so that an abandoned iterator holds no native resource. */
    @Override
    public Iterator<Map.Entry<byte[], byte[]>> readRange(byte[] startKey, byte[] endKey, boolean isDescending) {
        return new AbstractIterator<>() {
            private final Deque<Map.Entry<byte[], byte[]>> batch = new ArrayDeque<>();
            private byte[] remainingStartKey = startKey;
            private byte[] remainingEndKey = endKey;
            private int maxCount = 1;
            private boolean hasMoreBatches = true;

            @Override
            protected Map.@Nullable Entry<byte[], byte[]> computeNext() {
                if (batch.isEmpty() && hasMoreBatches) {
                    maxCount = Math.min(MAX_BATCH_COUNT, 8 * maxCount);
                    hasMoreBatches =
                            runCall(() -> readBatch(remainingStartKey, remainingEndKey, isDescending, maxCount, batch));
                    if (hasMoreBatches) {
                        byte[] lastKey = batch.getLast().getKey();
                        remainingStartKey = isDescending ? startKey : Arrays.copyOf(lastKey, lastKey.length + 1);
                        remainingEndKey = isDescending ? lastKey : endKey;
                    }
                }
                return batch.isEmpty() ? endOfData() : batch.removeFirst();
            }
        };
    }

    @Override
    public void writeChanges(NavigableMap<byte[], Optional<byte[]>> changes) {
        runCall(() -> {
            try (var batch = new WriteBatch()) {
                for (Map.Entry<byte[], Optional<byte[]>> change : changes.entrySet()) {
                    if (change.getValue().isPresent()) {
                        batch.put(change.getKey(), change.getValue().get());
                    } else {
                        batch.delete(change.getKey());
                    }
                }
                database.write(writeOptions, batch);
                return true;
            }
        });
    }

    @Override
    public void writeCheckpoint(Path checkpointDirectory) throws IOException {
        // The target may be an export or the archive's staging directory, so the caller decides whether a failure is
        // fatal.
        Optional<RocksDBException> failure = runCall(() -> {
            try (Checkpoint checkpoint = Checkpoint.create(database)) {
                checkpoint.createCheckpoint(checkpointDirectory.toString());
                return Optional.empty();
            } catch (RocksDBException e) {
                return Optional.of(e);
            }
        });
        if (failure.isPresent()) {
            throw new IOException(
                    "Cannot write a checkpoint to directory=" + checkpointDirectory + ": "
                            + failure.get().getMessage(),
                    failure.get());
        }
        // The checkpoint has a copy of the MANIFEST, which an open database never reads again.
        runCall(() -> {
            verifyManifest(checkpointDirectory);
            return true;
        });
    }

    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            database.close();
            writeOptions.close();
            options.close();
        } finally {
            lock.writeLock().unlock();
        }
    }

    /**
     * Checks that the MANIFEST of a checkpoint lists exactly its table files. RocksDB takes a record with a damaged length for an
     * unfinished write: it would open an earlier set of files without an error, and delete the later ones.
     */
    private static void verifyManifest(Path checkpointDirectory) throws RocksDBException {
        try (Options readOptions = createOptions();
                RocksDB checkpoint = RocksDB.openReadOnly(readOptions, checkpointDirectory.toString())) {
            Set<String> differingNames = Sets.symmetricDifference(
                    selectTableNames(checkpoint.getLiveFiles(/* flushMemtable= */ false).files.stream()
                            .map(Path::of)),
                    selectTableNames(MoreFiles.listFiles(checkpointDirectory).stream()));
            if (!differingNames.isEmpty()) {
                throw new IOException("it differs from its directory in files=" + differingNames);
            }
        } catch (RocksDBException | IOException e) {
            throw new RocksDBException("Its MANIFEST, or a file that it lists, is corrupt: " + e.getMessage());
        }
    }

    private static Set<String> selectTableNames(Stream<Path> files) {
        return files.map(file -> file.getFileName().toString())
                .filter(name -> name.endsWith(TableFileVerifier.SUFFIX))
                .collect(Collectors.toSet());
    }

    /** Adds the first entries of the range to {@code batch}, and returns whether it has more. */
    private boolean readBatch(
            byte[] startKey, byte[] endKey, boolean isDescending, int maxCount, Deque<Map.Entry<byte[], byte[]>> batch)
            throws RocksDBException {
        try (var lowerBound = new Slice(startKey);
                var upperBound = new Slice(endKey);
                ReadOptions bounds =
                        new ReadOptions().setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
                RocksIterator iterator = database.newIterator(bounds)) {
            Runnable seekStart = isDescending ? iterator::seekToLast : iterator::seekToFirst;
            Runnable advanceIterator = isDescending ? iterator::prev : iterator::next;
            long batchBytes = 0;
            for (seekStart.run();
                    iterator.isValid() && batch.size() < maxCount && batchBytes < MAX_BATCH_BYTES;
                    advanceIterator.run()) {
                batch.add(Map.entry(iterator.key(), iterator.value()));
                batchBytes += batch.getLast().getValue().length;
            }
            iterator.status();
            return iterator.isValid();
        }
    }

    @CanIgnoreReturnValue
    private <T> T runCall(NativeCall<T> call) {
        lock.readLock().lock();
        try {
            checkState(database.isOwningHandle(), "The record store in directory=%s is closed", directory);
            return call.callDatabase();
        } catch (RocksDBException e) {
            var failure =
                    new IOException("The record store in directory=" + directory + " failed: " + e.getMessage(), e);
            fatalErrorHandler.accept(failure);
            throw new UncheckedIOException(failure);
        } finally {
            lock.readLock().unlock();
        }
    }

    static Options createOptions() {
        // The native options share the ownership of both objects.
        try (var cache = new LRUCache(CACHE_BYTES, /* numShardBits= */ 3);
                var filter = new BloomFilter(FILTER_BITS_PER_KEY)) {
            return new Options()
                    .setCreateIfMissing(true)
                    .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL)
                    .setStatsDumpPeriodSec(0)
                    .setAvoidFlushDuringShutdown(true)
                    .setSkipStatsUpdateOnDbOpen(true)
                    .setAllowFAllocate(false)
                    .setMaxManifestFileSize(1 << 20)
                    .setMaxOpenFiles(MAX_OPEN_FILE_COUNT)
                    .setTableCacheNumshardbits(0)
                    .setWriteBufferSize(MEMTABLE_BYTES)
                    .setMaxWriteBufferNumber(MAX_MEMTABLE_COUNT)
                    .setCompressionType(CompressionType.LZ4_COMPRESSION)
                    .setEnableBlobFiles(true)
                    .setMinBlobSize(MIN_BLOB_BYTES)
                    .setBlobCompressionType(CompressionType.LZ4_COMPRESSION)
                    .setTableFormatConfig(new BlockBasedTableConfig()
                            .setFormatVersion(6)
                            .setBlockSize(16 << 10)
                            .setBlockCache(cache)
                            .setFilterPolicy(filter)
                            .setIndexType(IndexType.kTwoLevelIndexSearch)
                            .setPartitionFilters(true)
                            .setCacheIndexAndFilterBlocks(true));
        }
    }

    /** RocksDB itself deletes the extracted library only at a normal exit, so each killed process would leave one. */
    static synchronized void loadLibrary() throws IOException {
        if (!isLibraryLoaded) {
            Path libraryDirectory = Files.createTempDirectory("gridshed-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(libraryDirectory.toString());
                RocksDB.loadLibrary();
            } finally {
                DurableFiles.deleteTree(libraryDirectory);
            }
            isLibraryLoaded = true;
        }
    }
}
