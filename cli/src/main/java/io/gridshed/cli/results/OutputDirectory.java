package io.gridshed.cli.results;

import static io.gridshed.api.operator.Checks.checkInput;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A directory that appears whole or not at all. Its files are written to a temporary sibling. */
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
        staging = Files.createDirectory(target.resolveSibling(
                target.getFileName() + ".partial-" + ProcessHandle.current().pid()));
    }

    Path getStagingDirectory() {
        return staging;
    }

    void commitFiles() throws IOException {
        Files.move(staging, target, StandardCopyOption.REPLACE_EXISTING);
    }

    /** Discards the files unless they were committed. */
    @Override
    public void close() throws IOException {
        if (Files.exists(staging)) {
            MoreFiles.deleteRecursively(staging, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
