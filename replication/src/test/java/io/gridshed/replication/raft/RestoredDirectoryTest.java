package io.gridshed.replication.raft;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredDirectoryTest {
    @Test
    void refusesARestoredLogThatWasCopiedOverTheEarlierOne(@TempDir Path directory) throws IOException {
        try (var group = TestGroup.startVoters(directory, 1)) {
            group.appendValue(0, "exported");
            Path export = directory.resolve("export");
            long lastIndex = TestGroup.getResult(group.getLog(0).exportSnapshot(export));
            group.appendValue(0, "lost");
            group.stopNodes(0);
            Path earlier = Files.move(group.getDirectory(0), directory.resolve("earlier"));
            OfflineReplicas.restoreGroup(
                    group.getOptions(0), 1000, lastIndex, target -> DurableFiles.linkTree(export, target));
            Path restored = Files.move(group.getDirectory(0), directory.resolve("restored"));
            Files.move(earlier, group.getDirectory(0));
            for (Path file : DurableFiles.listTree(restored)) {
                if (Files.isRegularFile(file)) {
                    Path target = group.getDirectory(0).resolve(restored.relativize(file));
                    Files.createDirectories(target.getParent());
                    Files.copy(file, target, REPLACE_EXISTING);
                }
            }

            assertThatThrownBy(() -> group.startNodes(0))
                    .hasStackTraceContaining("has a restored log and files of an earlier one");
        }
    }
}
