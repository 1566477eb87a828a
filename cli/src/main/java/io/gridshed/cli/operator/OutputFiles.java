package io.gridshed.cli.operator;

import static java.util.Objects.requireNonNull;

import io.gridshed.files.format.Checks;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes the file of an option {@code --output}. */
public final class OutputFiles {
    @FunctionalInterface
    public interface ContentWriter {
        void writeContent(OutputStream output) throws IOException;
    }

    private OutputFiles() {}

    /** Writes to a temporary file, which has owner-only permissions, so that a failure or a power loss leaves no partial file. */
    public static void writeNewFile(Path file, ContentWriter writer) throws IOException {
        Checks.checkInput(!Files.exists(file), "--output=" + file + " already exists");
        Path directory = requireNonNull(file.toAbsolutePath().getParent());
        Checks.checkInput(Files.isDirectory(directory), "The directory of --output=" + file + " does not exist");
        Path temporaryFile = Files.createTempFile(directory, ".export-", ".tmp");
        try {
            try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                writer.writeContent(output);
            }
            DurableFiles.syncPath(temporaryFile);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncPath(directory);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
