package io.gridshed.center;

import static io.gridshed.center.RegistryCluster.DEVICE_HEADER;
import static io.gridshed.center.RegistryCluster.importDevices;
import static io.gridshed.center.RegistryCluster.importExemptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingDeviceSecretTest {
    /** The entry stands for an import at a node that has been restarted with a further secret. */
    @Test
    void aLeaderWithoutTheNewestSecretStillProtectsHomesAndGivesUpItsLeadership(@TempDir Path directory)
            throws IOException {
        try (var cluster = new RegistryCluster(directory)) {
            importDevices(cluster.services, DEVICE_HEADER + "d1,north,thermostat,3,h1");
            assertThat(cluster.leaderHealthChecks).allMatch(BooleanSupplier::getAsBoolean);
            List<Secret> secrets =
                    ClusterDirectory.locateCluster(directory).getSecrets().readDeviceSecrets();
            int keyGeneration =
                    new DeviceKeyDeriver(List.of(secrets.getFirst(), secrets.getFirst())).getMinNewGeneration(0);
            cluster.replica.appendEntry(CenterEntry.newBuilder()
                    .setImportDevices(DeviceBatch.newBuilder()
                            .setRegion("north")
                            .setMinKeyGeneration(keyGeneration)
                            .addDevices(
                                    DeviceRecord.newBuilder().setDeviceId("d2").setHomeId("h2"))));

            importExemptions(cluster.shortTimeoutServices, "device_id,reason\nd1,medical");

            await().atMost(RegistryCluster.LONG_TIMEOUT).until(() -> cluster.north.isExempt("d1"));
            await().atMost(RegistryCluster.LONG_TIMEOUT)
                    .until(() -> !cluster.leaderHealthChecks.stream().allMatch(BooleanSupplier::getAsBoolean));
        }
    }
}
