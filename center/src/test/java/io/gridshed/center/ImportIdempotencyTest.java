package io.gridshed.center;

import static io.gridshed.center.RegistryCluster.DEVICE_HEADER;
import static io.gridshed.center.RegistryCluster.createCaller;
import static io.gridshed.center.RegistryCluster.importDevices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.center.requests.Caller;
import io.gridshed.client.operator.ExemptionImportReport;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.csv.ColumnMapping;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports that use an idempotency key again. */
class ImportIdempotencyTest {
    private static final String LIST = "home_id\nh1\nh2\n";

    @Test
    void refusesTheKeyOfADeviceImportForAnotherFile(@TempDir Path directory) throws IOException {
        try (var cluster = new RegistryCluster(directory)) {
            Caller caller = createCaller();
            importDevices(cluster.services, caller, DEVICE_HEADER + "d1,north,thermostat,3,h1");

            assertThatThrownBy(
                            () -> importDevices(cluster.services, caller, DEVICE_HEADER + "d2,north,thermostat,3,h2"))
                    .hasMessageContaining("was used for a different request");
        }
    }

    @Test
    void keepsARemovalWhenAMedicalListIsReplayed(@TempDir Path directory) throws IOException {
        try (var cluster = new RegistryCluster(directory)) {
            Caller caller = createCaller();
            importList(cluster.services, createCaller(), "home_id\nh1\n");
            importList(cluster.services, caller, LIST);
            removeAllExemptions(cluster);

            ExemptionImportReport replay = importList(cluster.services, caller, LIST);

            assertThat(List.of(replay.newCount(), replay.unchangedCount())).containsExactly(1, 1);
            assertThat(replay.detail()).contains("nothing was changed");
            assertThatThrownBy(() -> importList(cluster.services, caller, "home_id\nh3\n"))
                    .hasMessageContaining("was used for a different request");
            assertThat(listExemptionIds(cluster)).isEmpty();
        }
    }

    @Test
    void commitsEachRowOnceWhenAPausedNodeResumesAMedicalList(@TempDir Path directory) throws IOException {
        try (var cluster = new RegistryCluster(directory)) {
            Caller caller = createCaller();
            CenterServices pausedNode = cluster.createDelayedNode(() -> {
                importList(cluster.services, caller, LIST);
                removeAllExemptions(cluster);
                return true;
            });

            importList(pausedNode, caller, LIST);

            assertThat(listExemptionIds(cluster)).isEmpty();
        }
    }

    @Test
    void completesAnInterruptedMedicalListUnderItsKey(@TempDir Path directory) throws IOException {
        try (var cluster = new RegistryCluster(directory)) {
            Caller caller = createCaller();
            String list = IntStream.range(0, 2100)
                    .mapToObj(number -> "h" + number)
                    .collect(Collectors.joining("\n", "home_id\n", "\n"));
            OutputStream closedConnection = OutputStream.nullOutputStream();
            closedConnection.close();
            assertThatThrownBy(() -> cluster.services
                            .exemptionImporter()
                            .importExemptions(
                                    RegistryCluster.createUpload(caller, "list.csv", list, ColumnMapping.EMPTY),
                                    closedConnection))
                    .isInstanceOf(IOException.class);
            assertThat(listExemptionIds(cluster)).hasSize(2000);

            importList(cluster.services, caller, list);

            assertThat(listExemptionIds(cluster)).hasSize(2100);
        }
    }

    @Test
    void answersAReplayWithThePresentDeliveryState(@TempDir Path directory) throws IOException {
        try (var cluster = new RegistryCluster(directory)) {
            Caller caller = createCaller();
            importDevices(cluster.services, DEVICE_HEADER + "d1,north,thermostat,3,h1");
            cluster.north.isReachable = false;
            importList(cluster.shortTimeoutServices, caller, LIST);
            assertThat(importList(cluster.shortTimeoutServices, caller, LIST).outcome())
                    .isEqualTo(Outcome.PENDING);

            cluster.north.isReachable = true;

            assertThat(importList(cluster.services, caller, LIST).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
            assertThat(cluster.north.isExempt("d1")).isTrue();
            assertThat(listExemptionIds(cluster)).hasSize(2);
        }
    }

    private static ExemptionImportReport importList(CenterServices center, Caller caller, String list)
            throws IOException {
        return RegistryCluster.importExemptions(
                center, RegistryCluster.createUpload(caller, "list.csv", list, ColumnMapping.EMPTY));
    }

    private static List<String> listExemptionIds(RegistryCluster cluster) {
        return cluster.replica.readState(state -> state.getRestrictions().listRestrictions()).stream()
                .filter(record -> !record.getIsRemoved())
                .map(record -> record.getRestriction().getRestrictionId())
                .toList();
    }

    private static void removeAllExemptions(RegistryCluster cluster) {
        listExemptionIds(cluster).forEach(id -> cluster.services.exemptions().removeExemption(createCaller(), id));
    }
}
