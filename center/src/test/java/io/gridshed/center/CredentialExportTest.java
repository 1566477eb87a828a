package io.gridshed.center;

import static com.google.common.base.Preconditions.checkState;
import static io.gridshed.center.RegistryCluster.DEVICE_HEADER;
import static io.gridshed.center.RegistryCluster.createCaller;
import static io.gridshed.center.RegistryCluster.importDevices;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.operator.CredentialsRequest;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.client.operator.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialExportTest {
    @Test
    void namesThePresentOwnerDuringAPendingMove(@TempDir Path directory) throws IOException {
        try (var cluster = new RegistryCluster(directory)) {
            importDevices(cluster.services, DEVICE_HEADER + "d1,north,thermostat,3,h1");
            String expected = exportCredentials(cluster);
            cluster.north.isReachable = false;
            Outcome outcome = cluster.shortTimeoutServices
                    .devices()
                    .moveDevices(createCaller(), new MoveRequest(List.of("d1"), "south"))
                    .outcome();
            checkState(outcome == Outcome.PENDING, "The move has outcome=%s", outcome);

            assertThat(exportCredentials(cluster)).isEqualTo(expected);
        }
    }

    private static String exportCredentials(RegistryCluster cluster) throws IOException {
        var output = new ByteArrayOutputStream();
        cluster.services.devices().exportCredentials("admin", new CredentialsRequest(null, List.of("d1")), output);
        return output.toString(UTF_8);
    }
}
