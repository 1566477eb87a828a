package io.gridshed.replication;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** File operations that logs and file-based state machines share. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Makes the content of a file, or the entries of a directory, survive a power loss. */
    public static void syncPath(Path path) throws IOException {
        try (var channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Syncs {@code directory} and everything below it. */
    public static void syncTree(Path directory) throws IOException {
        for (Path path : listTree(directory)) {
            syncPath(path);
        }
    }

    /** Returns {@code directory} and everything below it, sorted. */
    public static List<Path> listTree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted().toList();
        }
    }

    /** Creates {@code target} with the subdirectories of {@code source}, and hard links to its files. */
    public static void linkTree(Path source, Path target) throws IOException {
        for (Path path : listTree(source)) {
            Path link = target.resolve(source.relativize(path));
            if (Files.isDirectory(path)) {
                Files.createDirectories(link);
            } else {
                Files.createLink(link, path);
            }
        }
    }

    /** Deletes {@code directory} and everything below it, if it exists. */
    public static void deleteTree(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Replaces the content of {@code file} atomically and durably. */
    public static void replaceFile(Path file, byte[] content) throws IOException {
        Path temporary = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), content);
        syncPath(temporary);
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(file.toAbsolutePath().resolveSibling("."));
    }
}
