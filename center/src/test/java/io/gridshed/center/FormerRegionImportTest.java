package io.gridshed.center;

import static io.gridshed.center.RegistryCluster.DEVICE_HEADER;
import static io.gridshed.center.RegistryCluster.createCaller;
import static io.gridshed.center.RegistryCluster.importDevices;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.operator.ImportReport;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.client.operator.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports of a device that has moved. */
class FormerRegionImportTest {
    @Test
    void keepsARepeatedImportPendingUntilAFormerRegionHasIt(@TempDir Path directory) throws IOException {
        try (var cluster = new RegistryCluster(directory)) {
            CenterServices services = cluster.services;
            importDevices(services, DEVICE_HEADER + "d1,north,thermostat,3,h1");
            services.devices().moveDevices(createCaller(), new MoveRequest(List.of("d1"), "south"));
            cluster.awaitConvergence();
            cluster.north.isReachable = false;
            String file = "device_id,region,device_type,rated_kw,meter_max_kw\nd1,south,thermostat,3,20";

            for (int attempt = 0; attempt < 2; attempt++) {
                ImportReport report = importDevices(cluster.shortTimeoutServices, file);
                assertThat(report.outcome()).isEqualTo(Outcome.PENDING);
                assertThat(report.pendingRegions()).contains("north");
            }
            assertThat(importDevices(services, DEVICE_HEADER + "d2,south,thermostat,3,h2")
                            .outcome())
                    .isEqualTo(Outcome.ACKNOWLEDGED);

            cluster.north.isReachable = true;
            assertThat(importDevices(services, file).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
        }
    }
}
