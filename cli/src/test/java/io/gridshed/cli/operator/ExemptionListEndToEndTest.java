package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExemptionListEndToEndTest {
    @Test
    void listsOnlyEquipmentAsPendingInARegionThatDoesNotAnswer(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory.resolve("cluster"))) {
            cluster.runForJson("connector add acme --kind external");
            Path file = Files.writeString(directory.resolve("devices.csv"), """
                    device_id,region,device_type,rated_kw,connector
                    charger,south,ev_charger,7,acme
                    battery,south,battery,5,
                    """);
            await().atMost(InProcessCluster.TIMEOUT)
                    .until(() -> cluster.runCli("device import", file).exitStatus() == 0);
            for (String deviceId : new String[] {"charger", "battery"}) {
                String command = "device exempt %s --reason medical --idempotency-key %<s".formatted(deviceId);
                await().atMost(InProcessCluster.TIMEOUT)
                        .until(() -> cluster.runCli(command).exitStatus() == 0);
            }
            await().atMost(InProcessCluster.TIMEOUT)
                    .until(() -> !cluster.runForJson("exemption list")
                            .findValues("pending_regions")
                            .toString()
                            .contains("south"));

            cluster.stopSite("south");

            assertThat(cluster.runForJson("exemption list").findParents("pending_regions"))
                    .filteredOn(exemption -> !exemption.get("pending_regions").isEmpty())
                    .singleElement()
                    .asString()
                    .contains("charger", "\"pending_regions\":[\"south\"]");
        }
    }
}
