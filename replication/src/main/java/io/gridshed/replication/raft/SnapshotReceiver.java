package io.gridshed.replication.raft;

import com.google.common.io.MoreFiles;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.proto.FileProgress;
import io.gridshed.replication.proto.SnapshotManifest;
import io.gridshed.replication.proto.TransferRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Collects the files of a leader's snapshot. They outlive an interruption, a restart and a change of leader; their
 * checksums decide whether the next transfer can use them. Thread-safe.
 */
final class SnapshotReceiver {
    private final Path directory;
    private final Function<SnapshotManifest.File, Optional<Path>> findLocalCopy;
    private final Set<SnapshotManifest.File> verifiedFiles = new HashSet<>();
    private String transferId = "";
    private List<SnapshotManifest.File> files = List.of();

    SnapshotReceiver(Path directory, Function<SnapshotManifest.File, Optional<Path>> findLocalCopy) {
        this.directory = directory;
        this.findLocalCopy = findLocalCopy;
    }

    /** Holds the complete files, which may be hard links and are therefore never written. */
    Path getDataDirectory() {
        return directory.resolve("data");
    }

    synchronized FileProgress handleRequest(TransferRequest request) throws IOException {
        if (request.hasManifest()) {
            startTransfer(request.getTransferId(), request.getManifest());
            return FileProgress.getDefaultInstance();
        }
        checkTransfer(request.getTransferId());
        return writeChunk(files.get(request.getFileIndex()), request);
    }

    /** Runs {@code installation} while every file of the transfer is verified and durable. */
    synchronized <T> T installFiles(String expectedId, CheckedSupplier<T, IOException> installation)
            throws IOException {
        checkTransfer(expectedId);
        if (!verifiedFiles.containsAll(files)) {
            throw new IOException("transfer_id=" + expectedId + " is incomplete");
        }
        return installation.get();
    }

    synchronized void discardFiles() throws IOException {
        transferId = "";
        verifiedFiles.clear();
        DurableFiles.deleteTree(directory);
    }

    private void checkTransfer(String expectedId) throws IOException {
        if (!transferId.equals(expectedId)) {
            throw new IOException("transfer_id=" + expectedId + " is not the current transfer");
        }
    }

    private void startTransfer(String newId, SnapshotManifest manifest) throws IOException {
        transferId = "";
        files = manifest.getFilesList();
        verifiedFiles.retainAll(new HashSet<>(files));
        Set<Path> expectedPaths = new HashSet<>();
        for (SnapshotManifest.File file : files) {
            expectedPaths.addAll(List.of(getCompletePath(file), getPartialPath(file)));
        }
        Files.createDirectories(getDataDirectory());
        for (Path path : DurableFiles.listTree(directory)) {
            if (Files.isRegularFile(path) && !expectedPaths.contains(path)) {
                Files.delete(path);
            }
        }
        transferId = newId;
    }

    private FileProgress writeChunk(SnapshotManifest.File file, TransferRequest chunk) throws IOException {
        Path path = getCompletePath(file);
        if (!Files.exists(path)) {
            MoreFiles.createParentDirectories(path);
            Optional<Path> localCopy = findLocalCopy.apply(file);
            if (chunk.getIsQuery() && localCopy.isPresent()) {
                Files.createLink(path, localCopy.get());
            } else {
                long receivedBytes = appendChunk(getPartialPath(file), chunk);
                if (receivedBytes < file.getSizeBytes()) {
                    return FileProgress.newBuilder()
                            .setReceivedBytes(receivedBytes)
                            .build();
                }
                Files.move(getPartialPath(file), path);
            }
        }
        if (!verifiedFiles.contains(file)
                && !SnapshotStore.describeFile(path, file.getPath()).equals(file)) {
            Files.delete(path);
            Files.deleteIfExists(getPartialPath(file));
            return FileProgress.newBuilder().setIsDiscarded(true).build();
        }
        verifiedFiles.add(file);
        return FileProgress.newBuilder().setIsComplete(true).build();
    }

    /** Syncs each chunk, so that no backlog of dirty pages delays the fsync of a log on the same disk. */
    private static long appendChunk(Path path, TransferRequest chunk) throws IOException {
        if (!Files.exists(path)) {
            MoreFiles.createParentDirectories(path);
            Files.createFile(path);
        }
        if (Files.size(path) == chunk.getOffset()) {
            Files.write(path, chunk.getData().toByteArray(), StandardOpenOption.APPEND);
            DurableFiles.syncPath(path);
        }
        return Files.size(path);
    }

    private Path getCompletePath(SnapshotManifest.File file) {
        return getDataDirectory().resolve(file.getPath());
    }

    private Path getPartialPath(SnapshotManifest.File file) {
        return directory.resolve("partial").resolve(file.getPath());
    }
}
