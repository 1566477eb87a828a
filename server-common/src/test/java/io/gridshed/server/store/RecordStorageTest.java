package io.gridshed.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.registry.store.MemoryRecordStore;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.StoredFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RecordStorageTest {
    private static final int KEY_COUNT = 3000;

    private final Random random = new Random(1);
    private final MemoryRecordStore expected = new MemoryRecordStore();
    private final List<Throwable> fatalErrors = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void readsAgreeWithASortedMap() throws IOException {
        try (RecordStorage storage = createStorage("node")) {
            RecordStore store = storage.createStore();
            for (int round = 0; round < 200; round++) {
                writeRandomChanges(store, 100);
                byte[] key = createKey(random.nextInt(KEY_COUNT));
                assertThat(store.findValue(key)).isEqualTo(expected.findValue(key));
                int startIndex = random.nextInt(KEY_COUNT);
                int endIndex = random.nextInt(startIndex, KEY_COUNT) + 1;
                assertThat(listEntries(store, startIndex, endIndex, round % 2 == 0))
                        .isEqualTo(listEntries(expected, startIndex, endIndex, round % 2 == 0));
            }
        }
    }

    @Test
    void overlappingSnapshotsHaveTheStateOfTheirCapture() throws IOException {
        try (RecordStorage storage = createStorage("node");
                RecordStorage replica = createStorage("replica")) {
            RecordStore store = storage.createStore();
            List<StateMachine.Snapshot> snapshots = new ArrayList<>();
            List<List<String>> expectedStates = new ArrayList<>();
            for (int index = 0; index < 3; index++) {
                writeRandomChanges(store, 2500);
                snapshots.add(storage.captureSnapshot());
                expectedStates.add(listEntries(expected));
            }
            for (int index : List.of(1, 0, 2)) {
                writeRandomChanges(store, 2500);
                Path snapshotDirectory = writeSnapshot(snapshots.get(index));
                assertThat(listEntries(replica.restoreStore(snapshotDirectory))).isEqualTo(expectedStates.get(index));
                assertThat(listEntries(RecordStorage.IN_MEMORY.restoreStore(snapshotDirectory)))
                        .isEqualTo(expectedStates.get(index));
            }
            assertThat(listEntries(store)).isEqualTo(listEntries(expected));
        }
    }

    @Test
    void aRestoredStoreNeitherModifiesNorNeedsItsSnapshot() throws IOException {
        try (RecordStorage storage = createStorage("node")) {
            RecordStore previous = storage.createStore();
            writeRandomChanges(previous, 5000);
            Path snapshotDirectory = writeSnapshot(storage.captureSnapshot());
            List<String> hashes = hashFiles(snapshotDirectory);

            RecordStore store = storage.restoreStore(snapshotDirectory);
            assertThat(listEntries(previous)).isEqualTo(listEntries(expected));
            writeRandomChanges(store, 5000);
            Path nextDirectory = writeSnapshot(storage.captureSnapshot());

            assertThat(hashFiles(snapshotDirectory)).isEqualTo(hashes);
            assertThat(Files.isSameFile(findTableFile(snapshotDirectory), findTableFile(nextDirectory)))
                    .isTrue();
            DurableFiles.deleteTree(snapshotDirectory);
            assertThat(listEntries(store)).isEqualTo(listEntries(expected));
        }
    }

    @Test
    void aStartDiscardsTheWorkingFilesOfThePreviousProcess() throws IOException {
        try (RecordStorage storage = createStorage("node")) {
            writeRandomChanges(storage.createStore(), 5000);
            DurableFiles.linkTree(
                    writeSnapshot(storage.captureSnapshot()).resolve("records"), directory.resolve("killed/1"));
        }
        try (RecordStorage storage = createStorage("killed")) {
            RecordStore store = storage.createStore();
            store.writeValue(createKey(1), new byte[2 * DatabaseStorage.DEFAULT_BUFFER_BYTES]);

            assertThat(listEntries(store)).hasSize(1);
        }
    }

    @Test
    void aCorruptBlockStopsTheNode() throws IOException {
        try (RecordStorage storage = createStorage("node")) {
            writeRandomChanges(storage.createStore(), 5000);
            Path snapshotDirectory = writeSnapshot(storage.captureSnapshot());
            byte[] content = Files.readAllBytes(findTableFile(snapshotDirectory));
            content[content.length / 2] ^= 1;
            Files.write(findTableFile(snapshotDirectory), content);

            RecordStore store = storage.restoreStore(snapshotDirectory);

            assertThatThrownBy(() -> listEntries(store)).hasMessageContaining("checksum mismatch");
            assertThat(fatalErrors).hasSize(1);
        }
    }

    @Test
    void aFlippedBitInTheWorkingManifestStopsTheNodeOrLosesNoRecord() throws IOException {
        try (RecordStorage storage = createStorage("node")) {
            writeTables(storage);
            Path manifest = findFile(directory.resolve("node"), "MANIFEST-");
            byte[] content = Files.readAllBytes(manifest);
            for (int position = 0; position < content.length; position++) {
                flipBit(manifest, content, position);
                fatalErrors.clear();
                try (RecordStorage copy = createStorage("copy")) {
                    assertThat(listEntries(copy.restoreStore(writeSnapshot(storage.captureSnapshot()))))
                            .as("position=%d", position)
                            .isEqualTo(listEntries(expected));
                } catch (UncheckedIOException _) {
                    assertThat(fatalErrors)
                            .singleElement()
                            .asString()
                            .contains(manifest.getParent().toString(), "MANIFEST");
                }
            }
        }
    }

    @Test
    void opensASnapshotWithAShortenedManifestWholeOrNotAtAll() throws IOException {
        try (RecordStorage storage = createStorage("node")) {
            Path snapshotDirectory = writeTables(storage);
            Path manifest = findFile(snapshotDirectory, "MANIFEST-");
            byte[] content = Files.readAllBytes(manifest);
            for (int length = 0; length < content.length; length += 5) {
                Files.write(manifest, Arrays.copyOf(content, length));
                try {
                    assertThat(listEntries(storage.restoreStore(snapshotDirectory)))
                            .as("length=%d", length)
                            .isEqualTo(listEntries(expected));
                } catch (IOException e) {
                    assertThat(e).hasMessageContaining("MANIFEST");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void verificationFindsAFlippedBitInEveryByte(String suffix) throws IOException {
        Path file;
        try (RecordStorage storage = createStorage("node")) {
            RecordStore store = storage.createStore();
            store.writeValue(createKey(1), new byte[100]);
            store.writeValue(createKey(2), new byte[DatabaseStorage.DEFAULT_BUFFER_BYTES / 2]);
            store.writeValue(createKey(3), new byte[DatabaseStorage.DEFAULT_BUFFER_BYTES]);
            file = findFile(writeSnapshot(storage.captureSnapshot()), suffix);
        }
        StoredFiles.verifyFile(file);
        byte[] content = Files.readAllBytes(file);
        for (int position = 0; position < content.length; position++) {
            flipBit(file, content, position);

            assertThatThrownBy(() -> StoredFiles.verifyFile(file), "position=%d of %d", position, content.length)
                    .hasMessageContaining(file + " is corrupt");
        }
    }

    @Test
    void aClosedStoreRefusesReads() throws IOException {
        RecordStorage storage = createStorage("node");
        RecordStore store = storage.createStore();
        writeRandomChanges(store, 5000);
        storage.close();

        assertThatThrownBy(() -> listEntries(store)).hasMessageContaining("is closed");
    }

    /** Each flush has one value that is overwritten later and one that is not, so 11 of the 20 values remain. */
    @Test
    @ExpectedToFail(
            value = "A blob file stays whole while one of its values is live",
            withExceptions = AssertionError.class)
    void freesOverwrittenLargeValuesInACompaction() throws IOException, RocksDBException {
        RocksDatabase.loadLibrary();
        var value = new byte[1 << 20];
        random.nextBytes(value);
        try (Options options = RocksDatabase.createOptions();
                RocksDB database = RocksDB.open(options, directory.toString());
                FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
            for (int index = 1; index <= 10; index++) {
                database.put(createKey(0), value);
                database.put(createKey(index), value);
                database.flush(flushOptions);
            }

            database.compactRange();

            assertThat(database.getLongProperty("rocksdb.live-blob-file-size")).isLessThan(16L * value.length);
        }
    }

    private RecordStorage createStorage(String name) {
        return RecordStorage.createOnDisk(directory.resolve(name), fatalErrors::add);
    }

    private void writeRandomChanges(RecordStore store, int changeCount) {
        for (int index = 0; index < changeCount; index++) {
            byte[] key = createKey(random.nextInt(KEY_COUNT));
            var value = new byte[random.nextInt(200)];
            random.nextBytes(value);
            boolean isDeleted = random.nextInt(4) == 0;
            store.writeValue(key, isDeleted ? null : value);
            expected.writeValue(key, isDeleted ? null : value);
        }
    }

    /** Each snapshot flushes one table. Returns the last snapshot. */
    @CanIgnoreReturnValue
    private Path writeTables(RecordStorage storage) throws IOException {
        RecordStore store = storage.createStore();
        writeRandomChanges(store, 1000);
        writeSnapshot(storage.captureSnapshot());
        writeRandomChanges(store, 1000);
        return writeSnapshot(storage.captureSnapshot());
    }

    private static void flipBit(Path file, byte[] content, int position) throws IOException {
        byte[] corrupt = content.clone();
        corrupt[position] ^= 0x40;
        Files.write(file, corrupt, StandardOpenOption.WRITE);
    }

    @CanIgnoreReturnValue
    private Path writeSnapshot(StateMachine.Snapshot snapshot) throws IOException {
        Path snapshotDirectory = Files.createTempDirectory(directory, "snapshot");
        snapshot.writeTo(snapshotDirectory);
        return snapshotDirectory;
    }

    private static Path findTableFile(Path snapshotDirectory) throws IOException {
        return findFile(snapshotDirectory, ".sst");
    }

    private static Path findFile(Path root, String namePart) throws IOException {
        return DurableFiles.listTree(root).stream()
                .filter(file -> file.getFileName().toString().contains(namePart))
                .findFirst()
                .orElseThrow();
    }

    private static List<String> hashFiles(Path snapshotDirectory) throws IOException {
        List<String> hashes = new ArrayList<>();
        for (Path file : Iterables.filter(DurableFiles.listTree(snapshotDirectory), Files::isRegularFile)) {
            hashes.add(file + " " + Hashing.sha256().hashBytes(Files.readAllBytes(file)));
        }
        return hashes;
    }

    private static List<String> listEntries(RecordStore store) {
        return listEntries(store, 0, KEY_COUNT, /* isDescending= */ false);
    }

    private static List<String> listEntries(RecordStore store, int startIndex, int endIndex, boolean isDescending) {
        return Streams.stream(store.readRange(createKey(startIndex), createKey(endIndex), isDescending))
                .map(entry -> HexFormat.of().formatHex(Bytes.concat(entry.getKey(), entry.getValue())))
                .toList();
    }

    private static byte[] createKey(int index) {
        return RecordKey.fromNumbers(index).bytes();
    }
}
