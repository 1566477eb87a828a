package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.gridshed.cli.Main;
import io.gridshed.client.config.ArchiveSettings;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.cluster.ClusterLayout;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveEndToEndTest {
    private static final String CREATE_EVENT =
            "event create --target-mw 1 --duration 1h --confirm --region north --event-id";

    @TempDir
    private Path directory;

    private InProcessCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new InProcessCluster(directory.resolve("cluster"));
        assertThat(importDevice("d1")).isZero();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void centerThatIsLostDuringAnArchiveOutageKeepsWhatItAcknowledgedOrRefused() throws IOException {
        // Writes need this directory, and reads do not, as with a full archive.
        Path temporaryFiles = cluster.directory.resolvePath("archive/center/center/records/tmp");
        await().ignoreExceptionsInstanceOf(IOException.class).untilAsserted(() -> {
            Files.delete(temporaryFiles);
            Files.createFile(temporaryFiles);
        });

        assertThat(importDevice("d2")).isNotZero();

        int refusalStatus =
                cluster.runCli("event cancel E1 --idempotency-key early").exitStatus();
        cluster.runForJson(CREATE_EVENT, "E1");
        cluster.runForJson("device exempt d1 --reason oxygen");
        cluster.stopSite("center");
        Files.delete(temporaryFiles);
        restoreSite("center");
        cluster.awaitRegions();

        assertThat(cluster.runCli("event cancel E1 --idempotency-key early").exitStatus())
                .isEqualTo(refusalStatus)
                .isNotZero();
        assertThat(cluster.runForJson("exemption list").findValuesAsText("reason"))
                .containsExactly("oxygen");
        assertThat(cluster.runForJson("event list").findValuesAsText("event_id"))
                .containsExactly("E1");
        assertThat(cluster.runForJson("event cancel E1").get("outcome").asText())
                .isEqualTo("acknowledged");
        assertThat(importDevice("d2")).isZero();
    }

    @Test
    void detectsRollbackThatTheCenterCannotSeeAndRestoresUnmergedActions() throws IOException {

        Path nodeDirectory = cluster.directory.getNodeDirectory("north-1");
        cluster.stopSite("center");
        cluster.stopSite("north");
        for (Path file : DurableFiles.listTree(nodeDirectory)) {
            Files.copy(file, directory.resolve("disk-copy").resolve(nodeDirectory.relativize(file)));
        }
        cluster.startSite("north");
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runCli("device exempt d1 --reason local --site north --idempotency-key local")
                                .exitStatus()
                        == 0);

        Instant exemptionTime = Instant.now().plusSeconds(1);
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> Instant.parse(cluster.runCli("archive status --json")
                                .parseJson()
                                .at("/logs/1/written_at")
                                .asText())
                        .isAfter(exemptionTime));
        cluster.stopSite("north");
        DurableFiles.deleteTree(nodeDirectory);
        Files.move(directory.resolve("disk-copy"), nodeDirectory);
        cluster.startSite("north");
        cluster.startSite("center");
        awaitNorthState("cell_rolled_back");

        cluster.stopSite("north");
        restoreSite("north");
        awaitNorthState("needs_rebuild");
        cluster.runForJson("region rebuild north --old-nodes-retired --exemptions-reconciled");

        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> cluster.runForJson("exemption list")
                        .findValuesAsText("reason")
                        .equals(List.of("local")));
    }

    @Test
    void refusesSecondDeploymentWhileTheFirstIsRunning() throws IOException {
        ClusterDirectory second = ClusterDirectory.locateCluster(Files.createDirectory(directory.resolve("second")));
        DurableFiles.linkTree(
                cluster.directory.getSecrets().directory(), second.getSecrets().directory());
        second.writeConfig(new ClusterLayout(
                        cluster.config.getCellNames(), ZoneOffset.UTC, 1, 1, 0, cluster.config.readingIntervalS())
                .createConfigOnFreePorts()
                .withSettings(
                        ArchiveSettings.SECTION,
                        new ArchiveSettings(
                                cluster.directory.resolvePath("archive").toUri().toString())));
        var errors = new StringWriter();

        int exitStatus = Main.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute(
                        "archive",
                        "restore",
                        "--site",
                        "center,north,south",
                        "--data-dir",
                        directory.resolve("second").toString());

        assertThat(exitStatus).isNotZero();
        assertThat(errors.toString()).contains("another deployment");
        assertThat(importDevice("d2")).isZero();
    }

    private int importDevice(String deviceId) throws IOException {
        Path file = Files.writeString(
                directory.resolve("devices.csv"),
                "device_id,region,device_type,rated_kw\n" + deviceId + ",north,battery,5\n");
        return cluster.runCli("device import", file).exitStatus();
    }

    private void restoreSite(String site) throws IOException {
        DurableFiles.deleteTree(cluster.directory.getNodeDirectory(site + "-1"));
        var output = cluster.runCli("archive restore --site", site);
        assertThat(output.exitStatus()).as(output.err()).isZero();
        cluster.startSite(site);
    }

    private void awaitNorthState(String state) {
        await().atMost(InProcessCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> cluster.runCli("region status --json")
                        .parseJson()
                        .at("/regions/0/state")
                        .asText()
                        .equals(state));
    }
}
