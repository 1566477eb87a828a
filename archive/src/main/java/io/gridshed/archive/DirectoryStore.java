package io.gridshed.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** An {@link ObjectStore} in a directory, whose file system must support hard links. */
public record DirectoryStore(Path root) implements ObjectStore {
    private static final String TEMPORARY_DIRECTORY = "tmp";
    private static final Duration MAX_TEMPORARY_FILE_AGE = Duration.ofHours(1);

    @Override
    public boolean createObject(String key, byte[] content) throws IOException {
        Path file = root.resolve(key);
        Path temporary = file.resolveSibling(TEMPORARY_DIRECTORY)
                .resolve(UUID.randomUUID().toString());
        createParentDurably(temporary);
        try {
            DurableFiles.syncPath(Files.write(temporary, content));
            deleteAbandonedFiles(temporary);
            // A rename would replace an existing object.
            Files.createLink(file, temporary);
        } catch (FileAlreadyExistsException _) {
            return false;
        } finally {
            Files.deleteIfExists(temporary);
        }
        DurableFiles.syncPath(file.resolveSibling("."));
        return true;
    }

    @Override
    public Optional<byte[]> readObject(String key) throws IOException {
        Path file = root.resolve(key);
        try {
            byte[] content = Files.readAllBytes(file);
            // A link is visible before its creator has made it durable.
            DurableFiles.syncPath(file.resolveSibling("."));
            return Optional.of(content);
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    @Override
    public Instant readCreationTime(String key) throws IOException {
        return Files.getLastModifiedTime(root.resolve(key)).toInstant();
    }

    @Override
    public List<String> listNames(String directory, String afterName) throws IOException {
        try {
            return MoreFiles.listFiles(root.resolve(directory)).stream()
                    .map(file -> file.getFileName().toString())
                    .filter(name -> name.compareTo(afterName) > 0 && !name.equals(TEMPORARY_DIRECTORY))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    @Override
    public void deleteObject(String key) throws IOException {
        Files.deleteIfExists(root.resolve(key));
    }

    private static void createParentDurably(Path path) throws IOException {
        Path parent = requireNonNull(path.toAbsolutePath().getParent());
        if (!Files.isDirectory(parent)) {
            createParentDurably(parent);
            Files.createDirectories(parent);
            DurableFiles.syncPath(parent.resolveSibling("."));
        }
    }

    /** Deletes what crashed writers have left beside {@code newFile}, by the file system's own clock. */
    private static void deleteAbandonedFiles(Path newFile) throws IOException {
        long limitMillis = newFile.toFile().lastModified() - MAX_TEMPORARY_FILE_AGE.toMillis();
        for (Path file : MoreFiles.listFiles(newFile.resolveSibling("."))) {
            if (file.toFile().lastModified() < limitMillis) {
                Files.deleteIfExists(file);
            }
        }
    }
}
