package io.gridshed.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class OfflineActionOwnerTest {
    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root")
    void letsTheNodesUserDeleteAnActionThatRootStored(@TempDir Path nodeDirectory) throws IOException {
        UserPrincipal nodeUser =
                nodeDirectory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
        Files.setOwner(nodeDirectory, nodeUser);

        OfflineActions.storeAction(nodeDirectory, "accept_data_loss", Map.of());

        assertThat(Files.getOwner(nodeDirectory.resolve("offline-actions"))).isEqualTo(nodeUser);
    }
}
