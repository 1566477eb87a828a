package io.gridshed.archive;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.gridshed.archive.proto.ArchivedChunk;
import io.gridshed.archive.proto.ArchivedFile;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StoredFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads the chunks of a snapshot that the archive lacks. Not thread-safe. */
final class SnapshotUploader {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotUploader.class);
    private static final int CHUNK_BYTES = 4 << 20;

    /** Each upload reads this many reusable chunks back, in turn, so that a corrupt one does not stay in every snapshot. */
    private static final int SCRUBBED_CHUNK_COUNT = 64;

    private final LogArchive archive;

    /** Saves reading the immutable files of the previous upload again. */
    private Map<FileIdentity, List<ArchivedChunk>> chunksByFile = Map.of();

    private String lastScrubbedName = "";

    private record FileIdentity(String path, @Nullable Object fileKey, long sizeBytes, FileTime modificationTime) {}

    SnapshotUploader(LogArchive archive) {
        this.archive = archive;
    }

    /**
     * Returns files that may be committed only while {@code snapshotSequence} is that of the archive's newest snapshot.
     *
     * @param startTime the file system's time before the snapshot was written
     */
    List<ArchivedFile> uploadFiles(Path directory, FileTime startTime, long snapshotSequence) throws IOException {
        NavigableSet<String> reusableNames = listReusableChunks(snapshotSequence);
        scrubChunks(reusableNames);
        return uploadFiles(directory, startTime, snapshotSequence, reusableNames);
    }

    /** @param snapshotSequence names the new chunks; see {@link ChunkNames} */
    List<ArchivedFile> uploadFiles(Path directory, FileTime startTime, long snapshotSequence, Set<String> reusableNames)
            throws IOException {
        Map<String, String> namesByHash = new HashMap<>();
        reusableNames.forEach(name -> namesByHash.put(ChunkNames.getContentHash(name), name));
        Map<FileIdentity, List<ArchivedChunk>> uploaded = new HashMap<>();
        List<ArchivedFile> files = new ArrayList<>();
        for (Path file : Iterables.filter(DurableFiles.listTree(directory), Files::isRegularFile)) {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            var identity = new FileIdentity(
                    directory.relativize(file).toString(),
                    attributes.fileKey(),
                    attributes.size(),
                    attributes.lastModifiedTime());
            List<ArchivedChunk> chunks = chunksByFile.get(identity);
            if (chunks == null || !reusableNames.containsAll(Lists.transform(chunks, ArchivedChunk::getName))) {
                chunks = uploadFile(file, snapshotSequence, namesByHash);
                StoredFiles.verifyFile(file);
            }
            // A file that was written for this snapshot could share its whole identity with its successor.
            if (identity.modificationTime().compareTo(startTime) < 0) {
                uploaded.put(identity, chunks);
            }
            files.add(ArchivedFile.newBuilder()
                    .setPath(identity.path())
                    .addAllChunks(chunks)
                    .build());
        }
        chunksByFile = uploaded;
        return files;
    }

    /** Returns the existing chunks of the newest snapshot, and of interrupted uploads since. */
    private NavigableSet<String> listReusableChunks(long snapshotSequence) throws IOException {
        Set<String> referencedNames = new HashSet<>();
        try {
            if (snapshotSequence > 0) {
                ChunkNames.streamNames(archive.readRecord(snapshotSequence).getSnapshot())
                        .forEach(referencedNames::add);
            }
        } catch (DamagedArchiveException e) {
            LOG.warn("Uploading a whole snapshot: {}", e.getMessage());
        }
        NavigableSet<String> names = new TreeSet<>(archive.listChunkNames());
        names.removeIf(
                name -> !referencedNames.contains(name) && ChunkNames.getSnapshotSequence(name) != snapshotSequence);
        return names;
    }

    private void scrubChunks(NavigableSet<String> names) throws IOException {
        List<String> selected = Stream.concat(
                        names.tailSet(lastScrubbedName, false).stream(), names.headSet(lastScrubbedName, true).stream())
                .limit(SCRUBBED_CHUNK_COUNT)
                .toList();
        for (String name : selected) {
            lastScrubbedName = name;
            try {
                archive.readChunk(name);
            } catch (DamagedArchiveException e) {
                LOG.error("Replacing a chunk of the archive: {}", e.getMessage());
                archive.deleteChunk(name);
                names.remove(name);
            }
        }
    }

    private List<ArchivedChunk> uploadFile(Path file, long snapshotSequence, Map<String, String> namesByHash)
            throws IOException {
        List<ArchivedChunk> chunks = new ArrayList<>();
        try (InputStream input = Files.newInputStream(file)) {
            for (byte[] content = input.readNBytes(CHUNK_BYTES);
                    content.length > 0;
                    content = input.readNBytes(CHUNK_BYTES)) {
                String hash = archive.computeContentHash(content);
                String name = namesByHash.get(hash);
                if (name == null) {
                    name = ChunkNames.formatName(snapshotSequence, hash);
                    archive.createChunk(name, content);
                    namesByHash.put(hash, name);
                }
                chunks.add(ArchivedChunk.newBuilder()
                        .setName(name)
                        .setSizeBytes(content.length)
                        .build());
            }
        }
        return chunks;
    }
}
