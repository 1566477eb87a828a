package io.gridshed.center.openadr;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.SnapshotPart;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredDocumentsTest {
    @Test
    void keepsAProgramThatWasCreatedWhileTheArchiveWasUnavailable(@TempDir Path directory) throws IOException {
        try (var center = new TestCenter(directory, "client_name: gridshed")) {
            // The cell accepts a copy once it has its epoch.
            TestCenter.waitUntil()
                    .until(() -> center.services
                            .regions()
                            .getCellHealth("north")
                            .state()
                            .name()
                            .equals("READY"));
            Path backup = center.createBackup();
            String programId = center.createProgram("emergency");
            TestCenter.waitUntil()
                    .until(() -> center.region.replayCell(0).captureSnapshot().anyMatch(SnapshotPart::hasDecisionCopy));
            center.stopAfterDeliveries();

            center.restoreBackup(backup);

            assertThat(center.sendGet("/programs/" + programId).status()).isEqualTo(200);
        }
    }
}
