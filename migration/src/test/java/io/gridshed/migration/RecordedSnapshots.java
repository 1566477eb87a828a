package io.gridshed.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;

/** The snapshots in the archives of {@code write-histories.sh}. */
final class RecordedSnapshots {
    @FunctionalInterface
    interface Check {
        void checkSnapshot(Path directory) throws IOException;
    }

    private RecordedSnapshots() {}

    static void forEachSnapshot(String fileName, Check check) throws IOException {
        List<Path> archives = MoreFiles.listFiles(Path.of("../cli/src/test/fixtures")).stream()
                .filter(file -> file.toString().endsWith("-histories.zip"))
                .toList();
        assertThat(archives).isNotEmpty();
        for (Path archive : archives) {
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
