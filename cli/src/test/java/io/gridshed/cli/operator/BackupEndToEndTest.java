package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.cell.control.CellControl;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cli.Main;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores a cell and then the center from the archive, and then everything from an earlier backup. */
class BackupEndToEndTest {
    private static final String HEADER = "device_id,region,device_type,rated_kw\n";

    @TempDir
    private Path directory;

    private InProcessCluster cluster;
    private Path backup;

    @Test
    void restoresACellTheCenterAndEverything() throws IOException {
        try (var started = new InProcessCluster(directory.resolve("cluster"))) {
            cluster = started;
            backup = directory.resolve("backup");
            importDevices("early,north,battery,5\nmoved,north,battery,5\n");
            String savedHash = publishResult("saved", "north");
            publishResult("restated", "south");
            runEvent("unpublished", "north");
            assertThat(cluster.runCli("backup create", backup).exitStatus()).isZero();
            importDevices("late,north,battery,5\n");
            cluster.runForJson("device move moved --to south");
            String revokedCredentials = rotateKey("early");
            rotateKey("early");
            cluster.runForJson("device exempt early --reason later");
            cluster.runForJson(
                    "event create --target-mw 1 --duration 1h --confirm --region north --event-id tomorrow --start",
                    Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS));
            String latestHash = publishResult("latest", "north");
            cluster.runForJson("results change-method restated --method average_10 --reason tariff --confirm");

            assertThat(backup.resolve("center.center.zip.enc"))
                    .content(StandardCharsets.ISO_8859_1)
                    .doesNotContain("moved");
            assertThat(cluster.runCli("secret rotate-backup").exitStatus()).isZero();
            checkRefusals();
            restoreCell(savedHash, latestHash);
            restoreCenter();
            restoreEverything(savedHash);
            assertThat(rotateKey("early")).isNotEqualTo(revokedCredentials);
        }
    }

    private void checkRefusals() throws IOException {
        assertThat(cluster.runCli("backup create", backup).err()).contains("already exists");
        assertThat(cluster.runCli("backup restore --ignore-archive --site north", backup)
                        .err())
                .contains("together");
        assertThat(cluster.runCli("archive restore --site north").err()).contains("nodes=[north-1] are running");
        assertThat(cluster.runForJson("archive status --verify").findValuesAsText("state"))
                .hasSize(5)
                .containsOnly("current");
        Path damaged = directory.resolve("damaged");
        DurableFiles.linkTree(backup, damaged);
        assertThat(Main.createCommandLine()
                        .setOut(new PrintWriter(new StringWriter()))
                        .execute("backup", "verify", damaged.toString()))
                .isZero();
        Files.delete(damaged.resolve("north.readings.zip.enc"));
        Files.writeString(damaged.resolve("north.readings.zip.enc"), "truncated");
    }

    private void restoreCell(String savedHash, String latestHash) throws IOException {
        long previousEpoch =
                cluster.runForJson("device show moved").findValue("epoch").asLong();
        eraseSite("north");
        startRestoredSites(cluster.runCli("archive restore --site north").exitStatus(), "north");
        rebuildRegion("north", List.of("tomorrow"));
        assertThat(cluster.runCli("event status tomorrow").out())
                .contains("scheduled")
                .doesNotContain("cancelled");

        assertThat(getRegion("north").get("epoch").asLong()).isGreaterThan(previousEpoch);
        assertThat(getRegion("north").get("device_count").asInt()).isEqualTo(2);
        assertThat(getRegion("north").get("exempt_count").asInt()).isEqualTo(1);
        assertThat(cluster.runCli("results export saved --output", directory.resolve("export-1"))
                        .exitStatus())
                .isZero();
        assertThat(requestResult("saved")).isEqualTo(savedHash);
        assertThat(requestResult("latest")).isEqualTo(latestHash);
        assertThat(cluster.runForJson("results request unpublished")
                        .at("/regions/0/manifest/version")
                        .asInt())
                .isEqualTo(1);
        cluster.runForJson("results export latest --output", directory.resolve("export-latest"));
    }

    private void restoreCenter() throws IOException {
        JsonNode token = cluster.runForJson("token create later --role viewer");
        Path tokenFile = Files.writeString(
                directory.resolve("later.token"), token.get("token").asText());
        JsonNode lostAuditLog = cluster.runForJson("audit list");
        eraseSite("center");
        startRestoredSites(cluster.runCli("archive restore --site center").exitStatus(), "center");
        cluster.awaitRegions();
        checkAuditSequencesAreNew(lostAuditLog);
        checkResultVersionIsKept();

        assertThat(cluster.runForJson("exemption list").findValuesAsText("reason"))
                .containsExactly("later");
        assertThat(cluster.runForJson("device show moved").findValue("region").asText())
                .isEqualTo("south");
        cluster.runForJson("token revoke", token.get("token_id").asText());
        assertThat(cluster.runCli("event list --token-file", tokenFile).err()).contains("revoked");

        assertThat(cluster.runForJson("token list").findValuesAsText("principal"))
                .containsExactly("admin", "later");
        cluster.runForJson("device exempt late --reason after-restore");
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> getRegion("north").get("exempt_count").asInt() == 2);
    }

    private void checkAuditSequencesAreNew(JsonNode lostAuditLog) throws IOException {
        List<JsonNode> lostRecords = lostAuditLog.findParents("sequence");
        assertThat(cluster.runForJson("audit list").findParents("sequence"))
                .filteredOn(record -> !lostRecords.contains(record))
                .isNotEmpty()
                .map(record -> record.get("sequence").asText())
                .doesNotContainAnyElementsOf(lostAuditLog.findValuesAsText("sequence"));
    }

    /** The center had listed version 2 of this event. */
    private void checkResultVersionIsKept() throws IOException {
        JsonNode version = cluster.runForJson("results request restated");
        assertThat(version.at("/event/manifest/version").asInt()).isEqualTo(2);
        assertThat(cluster.runCli("results diff restated").err()).startsWith("Version 1 to ");
        Path export = directory.resolve("export-2");
        cluster.runForJson("results export restated --output", export);
        assertThat(Main.createCommandLine()
                        .setOut(new PrintWriter(new StringWriter()))
                        .execute(
                                "results",
                                "audit",
                                export.toString(),
                                "--newest-hash",
                                version.at("/event/hash").asText(),
                                "--public-key",
                                cluster.directory
                                        .getSecrets()
                                        .getResultsPublicKeyFile()
                                        .toString()))
                .isZero();
    }

    private void restoreEverything(String savedHash) throws IOException {
        long previousEpoch = getRegion("north").get("epoch").asLong();
        for (String site : cluster.config.getSiteNames()) {
            eraseSite(site);
        }

        assertThat(cluster.runCli("backup restore --ignore-archive", directory.resolve("damaged"))
                        .err())
                .contains("north.readings.zip.enc is missing, or does not match");
        assertThat(cluster.directory.getNodeDirectory("north-1")).doesNotExist();
        startRestoredSites(
                cluster.runCli("backup restore --ignore-archive", backup).exitStatus(), "center", "north", "south");
        rebuildRegion("north", List.of());
        rebuildRegion("south", List.of());

        assertThat(getRegion("north").get("epoch").asLong()).isGreaterThan(previousEpoch);
        assertThat(cluster.runCli("audit list").out()).contains("create_event", "restore_backup");
        cluster.runForJson("token revoke t-0123456789abcdef");
        assertThat(cluster.runCli("audit verify").exitStatus()).isZero();
        assertThat(requestResult("saved")).isEqualTo(savedHash);
    }

    private void rebuildRegion(String region, List<String> scheduledEventIds) throws IOException {
        await().atMost(InProcessCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> getRegion(region).get("state").asText().equals("needs_rebuild"));
        assertThat(cluster.runCli("event create --target-mw 1 --duration 1h --confirm --region", region)
                        .exitStatus())
                .isEqualTo(1);
        assertThat(cluster.runCli("region rebuild --old-nodes-retired", region).out())
                .contains("--exemptions-reconciled");
        String rebuild = "region rebuild --old-nodes-retired --exemptions-reconciled";
        if (!scheduledEventIds.isEmpty()) {
            assertThat(cluster.runCli(rebuild, region).out()).contains("event_ids=" + scheduledEventIds);
        }
        cluster.runForJson(scheduledEventIds.isEmpty() ? rebuild : rebuild + " --scheduled-events keep", region);
        await().atMost(InProcessCluster.TIMEOUT)
                .until(() -> getRegion(region).get("state").asText().equals("ready"));
    }

    private JsonNode getRegion(String name) throws IOException {
        return cluster.runCli("region status --json")
                .parseJson()
                .get("regions")
                .get(cluster.config.getCellNames().indexOf(name));
    }

    private void eraseSite(String site) throws IOException {
        cluster.stopSite(site);
        DurableFiles.deleteTree(cluster.directory.getNodeDirectory(site + "-1"));
    }

    private void startRestoredSites(int exitStatus, String... sites) throws IOException {
        assertThat(exitStatus).isZero();
        for (String site : sites) {
            if (!site.equals("center")) {
                checkGatewayHasNoBarrier(site);
            }
            cluster.startSite(site);
        }
    }

    /** The gateway answers a device only after a read barrier. */
    private void checkGatewayHasNoBarrier(String region) throws IOException {
        var state = new CellStateMachine();
        var observations = PartitionReader.readWholeRegion(state, new DeviceObservations(), DispatchSettings.DEFAULT);
        try (var context = NodeContext.openContext(cluster.directory, region + "-1");
                var control = CellControl.startControl(context, state, observations)) {
            assertThat(control.getLog().awaitReady()).succeedsWithin(InProcessCluster.TIMEOUT);
            assertThat(control.startReadBarrier())
                    .failsWithin(InProcessCluster.TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("was restored");
        }
    }

    /** Returns the new credentials. */
    private String rotateKey(String deviceId) throws IOException {
        cluster.runForJson("device rotate-key", deviceId);
        Path file = directory.resolve(UUID.randomUUID() + ".csv");
        assertThat(cluster.runCli("device credentials", deviceId, "--output", file)
                        .exitStatus())
                .isZero();
        return Files.readString(file);
    }

    private void importDevices(String rows) throws IOException {
        Path file = Files.writeString(directory.resolve("devices.csv"), HEADER + rows);
        assertThat(cluster.runCli("device import", file).exitStatus()).isZero();
    }

    private String publishResult(String eventId, String region) throws IOException {
        runEvent(eventId, region);
        return requestResult(eventId);
    }

    private void runEvent(String eventId, String region) throws IOException {
        cluster.runForJson(
                "event create --target-mw 1 --duration 1h --confirm --event-id", eventId, "--region", region);
        cluster.runForJson("event cancel", eventId);
    }

    private String requestResult(String eventId) throws IOException {
        return cluster.runForJson("results request", eventId).findValue("hash").asText();
    }
}
