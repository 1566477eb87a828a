package io.gridshed.replication.raft;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.StoredFiles;
import io.gridshed.replication.proto.SnapshotManifest;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.Timestamp;
import org.apache.ratis.util.function.CheckedConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Snapshots on disk. Each is a directory with a manifest of checksums, and becomes visible by one rename after all its
 * files are durable. Thread-safe, except that writing and restoring must not overlap.
 */
final class SnapshotStore implements StateMachineStorage {
    private static final int FORMAT_VERSION = 1;
    private static final int CHECKSUM_BUFFER_BYTES = 1 << 17;
    private static final String MANIFEST_FILE = "manifest";
    private static final String DATA_DIRECTORY = "data";
    private static final Duration TRANSFER_IDLE_TIMEOUT = Duration.ofSeconds(10);

    /** Ratis sends only files below this directory. */
    private final Path publishedDirectory;

    /** Exists from a restore until the replica's first start. */
    private final Path restoreMarker;

    private final Path stagingDirectory;

    /** Ratis receives only the manifest. */
    private final Path receivingDirectory;

    private final SnapshotReceiver receiver;
    private final Path receivedDirectory;
    private volatile @Nullable Published latest;
    private volatile @Nullable Timestamp lastTransferTime;

    record Published(
            Path directory,
            SnapshotManifest manifest,
            SnapshotInfo info,
            @Nullable LogEntryProto membership) {
        Path resolveFile(SnapshotManifest.File file) {
            return directory.resolve(DATA_DIRECTORY).resolve(file.getPath());
        }

        void verifyFile(SnapshotManifest.File file) throws IOException {
            verifyFiles(List.of(file), directory.resolve(DATA_DIRECTORY));
        }
    }

    SnapshotStore(Path groupDirectory) {
        publishedDirectory = groupDirectory.resolve("sm");
        restoreMarker = groupDirectory.resolve("restored");
        stagingDirectory = groupDirectory.resolve("staging");
        receivingDirectory = groupDirectory.resolve("receiving/manifest");
        receiver = new SnapshotReceiver(groupDirectory.resolve("receiving/files"), this::findLocalCopy);
        receivedDirectory = groupDirectory.resolve("received");
    }

    /** Removes the remains of interrupted work and finds the newest snapshot. Ratis has locked the directory. */
    @Override
    public synchronized void init(RaftStorage storage) throws IOException {
        DurableFiles.deleteTree(stagingDirectory);
        DurableFiles.deleteTree(receivingDirectory);
        Files.createDirectories(publishedDirectory);
        if (Files.exists(restoreMarker)) {
            checkRestoredDirectory(storage.getStorageDir().getCurrentDir().toPath());
        }
        Path newest = findNewestDirectory();
        latest = newest == null ? null : loadSnapshot(newest);
        adoptReceivedSnapshot();
    }

    void markRestored() throws IOException {
        Files.createFile(restoreMarker);
    }

    /** A restored log that was copied over the lost one would continue with that one's snapshot or entries. */
    private void checkRestoredDirectory(Path segmentDirectory) throws IOException {
        if (MoreFiles.listFiles(publishedDirectory).size() > 1
                || MoreFiles.listFiles(segmentDirectory).stream()
                        .anyMatch(file -> LogSegmentPath.matchLogSegment(file) != null)) {
            throw new IOException(
                    "directory=%s has a restored log and files of an earlier one. Move the node's data away, and install its bundle again."
                            .formatted(restoreMarker.getParent()));
        }
        Files.delete(restoreMarker);
        DurableFiles.syncPath(restoreMarker.resolveSibling("."));
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        Published snapshot = latest;
        return snapshot == null ? null : snapshot.info();
    }

    /** Returns the last entry in the newest snapshot, or {@link TermIndex#INITIAL_VALUE}. */
    TermIndex getLastEntry() {
        Published snapshot = latest;
        return snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.info().getTermIndex();
    }

    /** Returns the membership entry in force at {@code lastEntry}, if the newest snapshot ends there and records one. */
    Optional<LogEntryProto> findMembership(TermIndex lastEntry) {
        return Optional.ofNullable(latest)
                .filter(snapshot -> snapshot.info().getTermIndex().equals(lastEntry))
                .map(Published::membership);
    }

    /** Writes and publishes {@code snapshot}, then deletes older ones. */
    void writeSnapshot(TermIndex lastEntry, @Nullable LogEntryProto membership, StateMachine.Snapshot snapshot)
            throws IOException {
        writeSnapshot(lastEntry, membership, snapshot, StoredFiles::verifyFile);
    }

    /** @param verifyFile checks each file that the previous snapshot lacks */
    void writeSnapshot(
            TermIndex lastEntry,
            @Nullable LogEntryProto membership,
            StateMachine.Snapshot snapshot,
            CheckedConsumer<Path, IOException> verifyFile)
            throws IOException {
        Path dataDirectory = Files.createDirectories(stagingDirectory.resolve(DATA_DIRECTORY));
        snapshot.writeTo(dataDirectory);
        var manifest = SnapshotManifest.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setTerm(lastEntry.getTerm())
                .setIndex(lastEntry.getIndex());
        if (membership != null) {
            manifest.setMembershipEntry(ByteString.copyFrom(membership.toByteArray()));
        }
        Published previous = latest;
        Map<Path, SnapshotManifest.File> previousFiles = new HashMap<>();
        if (previous != null) {
            previous.manifest().getFilesList().forEach(file -> previousFiles.put(Path.of(file.getPath()), file));
        }
        for (Path path : DurableFiles.listTree(dataDirectory)) {
            Path relativePath = dataDirectory.relativize(path);
            SnapshotManifest.File previousFile = previousFiles.get(relativePath);
            if (previous != null
                    && previousFile != null
                    && Files.isSameFile(path, previous.resolveFile(previousFile))) {
                // A hard link to a file that is already durable and checksummed.
                manifest.addFiles(previousFile);
                continue;
            }
            DurableFiles.syncPath(path);
            if (Files.isRegularFile(path)) {
                manifest.addFiles(describeFile(path, relativePath.toString()));
                verifyFile.accept(path);
            }
        }
        manifest.setCrc32C(computeChecksum(manifest.build()));
        DurableFiles.syncPath(Files.write(
                stagingDirectory.resolve(MANIFEST_FILE), manifest.build().toByteArray()));
        DurableFiles.syncPath(stagingDirectory);
        publishSnapshot(stagingDirectory);
        // A replica that applies entries has no use for an interrupted transfer.
        receiver.discardFiles();
        deleteOlderSnapshots();
        scrubOneFile();
    }

    /** Verifies one of the files that a start does not, so that corruption is found while other replicas are intact. */
    private void scrubOneFile() throws IOException {
        Published snapshot = Objects.requireNonNull(latest);
        List<SnapshotManifest.File> files = snapshot.manifest().getFilesList().stream()
                .filter(SnapshotStore::hasBlockChecksums)
                .toList();
        if (!files.isEmpty()) {
            int hash = Hashing.murmur3_32_fixed()
                    .hashLong(snapshot.manifest().getIndex())
                    .asInt();
            snapshot.verifyFile(files.get(Math.floorMod(hash, files.size())));
        }
    }

    /** RocksDB verifies each block that it reads. Its files grow with age, so a start must not read them. */
    private static boolean hasBlockChecksums(SnapshotManifest.File file) {
        return file.getPath().endsWith(".sst") || file.getPath().endsWith(".blob");
    }

    /** Verifies the newest snapshot, if there is one, and restores it. Returns its last entry. */
    TermIndex restoreInto(StateMachine stateMachine) throws IOException {
        Published snapshot = latest;
        if (snapshot == null) {
            return TermIndex.INITIAL_VALUE;
        }
        for (SnapshotManifest.File file : snapshot.manifest().getFilesList()) {
            if (!hasBlockChecksums(file) || Files.size(snapshot.resolveFile(file)) != file.getSizeBytes()) {
                snapshot.verifyFile(file);
            }
        }
        stateMachine.restoreSnapshot(
                Files.createDirectories(snapshot.directory().resolve(DATA_DIRECTORY)));
        deleteOlderSnapshots();
        return snapshot.info().getTermIndex();
    }

    /** Hard-links the newest snapshot's data into {@code directory}, verifies it, and returns its last index. */
    long exportTo(Path directory) throws IOException {
        Published snapshot;
        synchronized (this) {
            snapshot = Objects.requireNonNull(latest);
            DurableFiles.linkTree(snapshot.directory().resolve(DATA_DIRECTORY), directory);
        }
        verifyFiles(snapshot.manifest().getFilesList(), directory);
        return snapshot.manifest().getIndex();
    }

    SnapshotReceiver getReceiver() {
        return receiver;
    }

    private Optional<Path> findLocalCopy(SnapshotManifest.File file) {
        return Optional.ofNullable(latest)
                .filter(snapshot -> snapshot.manifest().getFilesList().contains(file))
                .map(snapshot -> snapshot.resolveFile(file));
    }

    /** Joins the received files to their manifest, and syncs both, which Ratis does not do before it discards the log. */
    void assembleReceivedSnapshot() throws IOException {
        for (Path path : DurableFiles.listTree(receivingDirectory)) {
            if (Files.isRegularFile(path.resolve(MANIFEST_FILE))) {
                Files.move(
                        receiver.getDataDirectory(),
                        loadSnapshot(path).directory().resolve(DATA_DIRECTORY));
            }
        }
        receiver.discardFiles();
        DurableFiles.syncTree(receivingDirectory);
    }

    /** Ratis gives each transfer a directory of its own, and never deletes that of an interrupted one. */
    void deletePartialTransfers() throws IOException {
        DurableFiles.deleteTree(receivingDirectory);
    }

    /** Publishes the snapshot that Ratis has received from the leader, if there is one. */
    synchronized void adoptReceivedSnapshot() throws IOException {
        if (!Files.exists(receivedDirectory)) {
            return;
        }
        for (Path directory : MoreFiles.listFiles(receivedDirectory)) {
            publishSnapshot(directory);
        }
        Files.delete(receivedDirectory);
        DurableFiles.deleteTree(receivingDirectory);
    }

    /** Reads the manifest from the disk again, because Ratis sends that file. */
    Published prepareTransfer(SnapshotInfo snapshot) throws IOException {
        return loadSnapshot(
                Objects.requireNonNull(snapshot.getFiles().getFirst().getPath().getParent()));
    }

    void recordTransferProgress() {
        lastTransferTime = Timestamp.currentTime();
    }

    /** Returns whether a follower is receiving the newest snapshot, which a newer one would delete. */
    boolean isTransferActive() {
        Timestamp time = lastTransferTime;
        return time != null && time.elapsedTimeMs() < TRANSFER_IDLE_TIMEOUT.toMillis();
    }

    @Override
    public File getSnapshotDir() {
        return receivedDirectory.toFile();
    }

    @Override
    public File getTmpDir() {
        return receivingDirectory.toFile();
    }

    @Override
    public void format() {}

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}

    private synchronized void publishSnapshot(Path directory) throws IOException {
        long index = loadSnapshot(directory).manifest().getIndex();
        if (index <= getLastEntry().getIndex()) {
            DurableFiles.deleteTree(directory);
            return;
        }
        Path target = publishedDirectory.resolve("snapshot-%019d".formatted(index));
        Files.move(directory, target, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(publishedDirectory);
        latest = loadSnapshot(target);
    }

    private synchronized void deleteOlderSnapshots() throws IOException {
        Path newest = findNewestDirectory();
        for (Path directory : MoreFiles.listFiles(publishedDirectory)) {
            if (!directory.equals(newest)) {
                DurableFiles.deleteTree(directory);
            }
        }
    }

    private @Nullable Path findNewestDirectory() throws IOException {
        return MoreFiles.listFiles(publishedDirectory).stream()
                .max(Path::compareTo)
                .orElse(null);
    }

    private static Published loadSnapshot(Path directory) throws IOException {
        Path manifestFile = directory.resolve(MANIFEST_FILE);
        var manifest = SnapshotManifest.parseFrom(Files.readAllBytes(manifestFile));
        if (manifest.getFormatVersion() != FORMAT_VERSION || manifest.getCrc32C() != computeChecksum(manifest)) {
            throw new CorruptedFileException(
                    manifestFile.toFile(), "It is corrupt or not of formatVersion=" + FORMAT_VERSION);
        }
        return new Published(
                directory,
                manifest,
                new FileListSnapshotInfo(
                        List.of(new FileInfo(manifestFile, null)), manifest.getTerm(), manifest.getIndex()),
                manifest.getMembershipEntry().isEmpty()
                        ? null
                        : LogEntryProto.parseFrom(manifest.getMembershipEntry().toByteArray()));
    }

    private static void verifyFiles(List<SnapshotManifest.File> files, Path dataDirectory) throws IOException {
        for (SnapshotManifest.File expected : files) {
            Path path = dataDirectory.resolve(expected.getPath());
            if (!describeFile(path, expected.getPath()).equals(expected)) {
                throw new CorruptedFileException(path.toFile(), "This snapshot file does not match its checksum");
            }
        }
    }

    private static int computeChecksum(SnapshotManifest manifest) {
        return Hashing.crc32c()
                .hashBytes(manifest.toBuilder().clearCrc32C().build().toByteArray())
                .asInt();
    }

    static SnapshotManifest.File describeFile(Path path, String relativePath) throws IOException {
        var checksum = new CRC32C();
        try (FileChannel file = FileChannel.open(path)) {
            for (ByteBuffer buffer = ByteBuffer.allocate(CHECKSUM_BUFFER_BYTES); file.read(buffer.clear()) >= 0; ) {
                checksum.update(buffer.flip());
            }
        }
        return SnapshotManifest.File.newBuilder()
                .setPath(relativePath)
                .setSizeBytes(Files.size(path))
                .setCrc32C((int) checksum.getValue())
                .build();
    }
}
