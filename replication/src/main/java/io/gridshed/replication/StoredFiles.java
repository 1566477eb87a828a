package io.gridshed.replication;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceLoader;

/** Verifies the files of state machines. A checksum that is computed for a copy would certify earlier damage as well. */
public final class StoredFiles {
    private static final List<FileVerifier> VERIFIERS =
            ServiceLoader.load(FileVerifier.class, FileVerifier.class.getClassLoader()).stream()
                    .map(ServiceLoader.Provider::get)
                    .toList();

    private StoredFiles() {}

    /**
     * Calls the {@link FileVerifier} of {@code file}. A file without one is written anew for each snapshot. Call this after the file
     * has been copied or checksummed, so that it also finds damage that occurred meanwhile.
     *
     * @throws CorruptFileException also if the file is unreadable
     */
    public static void verifyFile(Path file) throws IOException {
        for (FileVerifier verifier : VERIFIERS) {
            try {
                if (file.toString().endsWith(verifier.getSuffix())) {
                    verifier.verifyFile(file);
                }
            } catch (ClosedByInterruptException e) {
                throw e;
            } catch (IOException e) {
                throw new CorruptFileException(file, e);
            }
        }
    }
}
