package io.gridshed.migration;

import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;

/** The snapshots of the frozen versions in the archives of {@code write-histories.sh}. */
final class RecordedSnapshots {
    @FunctionalInterface
    interface Check {
        void checkSnapshot(Path directory) throws IOException;
    }

    private RecordedSnapshots() {}

    static void forEachSnapshot(String fileName, Check check) throws IOException {
        for (String release : List.of("36f9b54", "39bdb798", "f594c82f", "f5ea7f3c")) {
            Path archive = Path.of("../cli/src/test/fixtures", release + "-histories.zip");
            try (FileSystem files = FileSystems.newFileSystem(archive)) {
                for (Path file : DurableFiles.listTree(files.getPath("/"))) {
                    try {
                        if (file.endsWith(fileName)) {
                            check.checkSnapshot(file.getParent());
                        }
                    } catch (AssertionError | RuntimeException e) {
                        throw new AssertionError("archive=" + archive + " file=" + file + ": " + e.getMessage(), e);
                    }
                }
            }
        }
    }
}
