package io.gridshed.cli.results;

import static io.gridshed.files.format.Checks.checkInput;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.gridshed.replication.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A directory that appears whole or not at all, and that only its owner can read. It is a temporary sibling until then. */
final class OutputDirectory implements Closeable {
    private final Path target;
    private final Path staging;

    OutputDirectory(Path directory) throws IOException {
        checkInput(
                !Files.exists(directory)
                        || (Files.isDirectory(directory)
                                && MoreFiles.listFiles(directory).isEmpty()),
                "--output=" + directory + " exists and is not an empty directory");
        target = directory.toAbsolutePath().normalize();
        MoreFiles.createParentDirectories(target);
        staging = Files.createTempDirectory(requireNonNull(target.getParent()), target.getFileName() + ".partial-");
    }

    Path getStagingDirectory() {
        return staging;
    }

    void commitFiles() throws IOException {
        DurableFiles.syncTree(staging);
        Files.move(staging, target, StandardCopyOption.REPLACE_EXISTING);
        DurableFiles.syncPath(requireNonNull(target.getParent()));
    }

    /** Discards the files unless they were committed. */
    @Override
    public void close() throws IOException {
        if (Files.exists(staging)) {
            MoreFiles.deleteRecursively(staging, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
