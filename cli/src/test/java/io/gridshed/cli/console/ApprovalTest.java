package io.gridshed.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests events above a threshold of 10 MW as the administrator, and approves them as another person. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ApprovalTest {
    private InProcessCluster cluster;
    private NodeConfig center;
    private Path approverToken;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        ClusterConfig config = InProcessCluster.createConfig(List.of("north"), ZoneOffset.UTC, 300)
                .withSettings("approval", Map.of("threshold_mw", 10))
                .withSettings("openadr", Map.of("programs", Map.of("emergency", Map.of("confirm", true))));
        center = config.getNode("center-1");
        ClusterInitializer.initializeCluster(ClusterDirectory.locateCluster(directory), config);
        cluster = new InProcessCluster(directory, SystemTimeSource.INSTANCE);
        cluster.awaitRegions();
        cluster.runForJson(
                "device import",
                Files.writeString(
                        directory.resolve("devices.csv"),
                        "device_id,region,device_type,rated_kw\nd1,north,battery,5\n"));
        approverToken = Files.writeString(directory.resolve("grace.token"), createToken("grace", "dispatcher"));
    }

    @AfterEach
    void cancelEvents() throws IOException {
        cluster.runForJson("event cancel-all");
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void holdsARequestThroughARestartUntilADifferentPersonApproves() throws IOException {
        String command = formatCreation("large", 11) + " --idempotency-key large";
        String approvalId = holdRequest(command);
        assertThat(cluster.runCli("event approve", approvalId).out()).contains("refused", "a different person");
        restartCenter(cluster.directory.readConfig());
        assertThat(holdRequest(command)).isEqualTo(approvalId);
        assertThat(cluster.runCli("event list --site north").out()).doesNotContain("large");

        cluster.runForJson("event approve", approvalId, "--token-file", approverToken);

        assertThat(readRegionalTargetMw("large")).isEqualTo(11);
        assertThat(cluster.runForJson(command).get("request_id").asText()).isEqualTo("large");
        assertThat(cluster.runCli("event approve", approvalId, "--token-file", approverToken)
                        .out())
                .contains("already approved");
        assertThat(cluster.runCli("audit list").out()).containsPattern("grace +approve_request");
    }

    @Test
    void countsSplitEventsAndAmendsButNoReduction() throws IOException {
        cluster.runForJson(formatCreation("first", 6));
        cluster.runForJson(
                formatCreation("tomorrow", 6), "--start", Instant.now().plus(Duration.ofDays(1)));
        holdRequest("event amend first --confirm --target-mw 11");
        holdRequest("event amend first --confirm --end " + Instant.now().plus(Duration.ofDays(2)));
        assertThat(readRegionalTargetMw("first")).isEqualTo(6);
        cluster.runForJson("event approve", holdRequest(formatCreation("second", 9)), "--token-file", approverToken);

        cluster.runForJson("event amend second --confirm --device-type battery");
        holdRequest("event amend second --confirm --all-devices");
        cluster.runForJson(
                "event amend second --confirm --target-mw 8 --end",
                Instant.now().plus(Duration.ofMinutes(30)));
        cluster.runForJson("device opt-out d1 --event second");
        cluster.runForJson(
                "event approve",
                holdRequest("event amend second --confirm --target-mw 9"),
                "--token-file",
                approverToken);
        assertThat(readRegionalTargetMw("second")).isEqualTo(9);
    }

    @ParameterizedTest
    @CsvSource({
        "event reject %s, rejected by admin",
        "event cancel closed, was cancelled",
        "event cancel-all, was cancelled"
    })
    void refusesAClosedRequestForGood(String closingCommand, String expectedDetail) throws IOException {
        String command = formatCreation("closed", 11) + " --idempotency-key " + UUID.randomUUID();
        String approvalId = holdRequest(command);

        cluster.runForJson(closingCommand.replace("%s", approvalId));

        assertThat(cluster.runCli("event approve", approvalId, "--token-file", approverToken)
                        .out())
                .contains("refused", expectedDetail);
        assertThat(cluster.runCli(command).out()).contains("refused", expectedDetail);
        assertThat(listAuditActions(approvalId))
                .containsExactly(
                        "hold_request", closingCommand.contains("reject") ? "reject_request" : "withdraw_request");
    }

    @Test
    void refusesAnApprovalOfAHigherTotalThanWasShown() throws IOException {
        String firstId = holdRequest(formatCreation("twin-1", 11));
        String secondId = holdRequest(formatCreation("twin-2", 11));
        cluster.runForJson("event approve", firstId, "--token-file", approverToken);

        assertThat(cluster.runForJson("event approvals").findValuesAsText("total_mw"))
                .contains("22.0");
        assertThat(cluster.runCli("event approve", secondId, "--token-file", approverToken)
                        .out())
                .contains("refused", "22.0 MW");
        cluster.runForJson("event approve --total-mw 22", secondId, "--token-file", approverToken);
    }

    @Test
    void withdrawsAnAmendOfAnEventThatHasChanged() throws IOException {
        cluster.runForJson(formatCreation("changed", 5));
        String approvalId = holdRequest("event amend changed --confirm --target-mw 11");
        cluster.runForJson("event amend changed --confirm --target-mw 2");

        assertThat(cluster.runCli("event approve", approvalId, "--token-file", approverToken)
                        .out())
                .contains("refused", "was amended");
        assertThat(readRegionalTargetMw("changed")).isEqualTo(2);
    }

    @Test
    void withdrawsAHeldAmendForANewerOne() throws IOException {
        cluster.runForJson(formatCreation("twice", 5));
        String olderId = holdRequest("event amend twice --confirm --target-mw 11");
        String newerId = holdRequest("event amend twice --confirm --target-mw 12");

        assertThat(cluster.runCli("event approve", olderId, "--token-file", approverToken)
                        .out())
                .contains("refused", newerId);
        cluster.runForJson("event approve", newerId, "--token-file", approverToken);
        assertThat(readRegionalTargetMw("twice")).isEqualTo(12);
    }

    /** Leaves out refused requests. */
    private List<String> listAuditActions(String searchText) throws IOException {
        return cluster.runForJson("audit list --search", searchText).findParents("action").stream()
                .filter(entry -> entry.get("refusal").asText().isEmpty())
                .sorted(Comparator.comparingLong(entry -> entry.get("sequence").asLong()))
                .map(entry -> entry.get("action").asText())
                .toList();
    }

    @Test
    void refusesARequestThatNobodyApprovesInTime() throws IOException {
        ClusterConfig config = cluster.directory.readConfig();
        restartCenter(config.withSettings("approval", Map.of("threshold_mw", 10, "timeout", "PT0.001S")));
        String command = formatCreation("late", 11) + " --idempotency-key late";
        try {
            Awaitility.await()
                    .atMost(InProcessCluster.TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(cluster.runCli(command).out()).contains("refused", "timeout"));
            assertThat(cluster.runCli("audit list").out()).containsPattern("timeout +expire_request");
        } finally {
            restartCenter(config);
        }
    }

    @Test
    void letsOnlyAGridOperatorExceedTheThresholdByOpenAdr() throws Exception {
        String gridOperator = createToken("iso", "openadr");
        String programId = Mappers.JSON
                .readTree(callCenter(
                                gridOperator, "/openadr3/3.1.0/programs", "--json", "{\"programName\":\"emergency\"}")
                        .out())
                .get("id")
                .asText();
        String event = """
                {"programID":"%s","intervalPeriod":{"start":"%s","duration":"PT1H"},
                 "payloadDescriptors":[{"objectType":"EVENT_PAYLOAD_DESCRIPTOR","payloadType":"DISPATCH_SETPOINT_RELATIVE","units":"KW"}],
                 "intervals":[{"id":0,"payloads":[{"type":"DISPATCH_SETPOINT_RELATIVE","values":[11000]}]}]}
                """.formatted(programId, Instant.now());

        assertThat(callCenter(Files.readString(approverToken), "/openadr3/3.1.0/events", "--json", event)
                        .out())
                .contains("second person");
        assertThat(callCenter(gridOperator, "/openadr3/3.1.0/events", "--json", event)
                        .exitStatus())
                .isEqualTo(201);
    }

    @Test
    void approvesInTheConsoleAndRaisesAnAlertAtAnOverride() throws Exception {
        holdRequest(formatCreation("reviewed", 12));
        try (var browser = new Chromium();
                ConsoleTab tab =
                        browser.openTab(center.getOperatorUri() + "/").signIn(Files.readString(approverToken))) {
            tab.clickButton("Approve");
            tab.awaitText("dialog", "admin", "12 MW");
            tab.inspectPage("approval");
            tab.confirmDialog();
            tab.awaitText("body", "Approval for reviewed: acknowledged");

            cluster.runForJson(
                    "event amend reviewed --confirm --target-mw 20 --emergency-override", "Frequency is falling");

            tab.awaitText(".alerts", "emergency override", "Frequency is falling");
        }
        assertThat(readRegionalTargetMw("reviewed")).isEqualTo(20);
        assertThat(cluster.runCli("audit list").out())
                .containsPattern("admin +override_approval.*Frequency is falling");
        assertThat(callCenter(Files.readString(approverToken), "/metrics").out())
                .contains("gridshed_center_approvals_overridden 1.0");
    }

    @Test
    void warnsTheApproverOfAnAmendThatStaysPendingInARegion() throws Exception {
        cluster.runForJson(
                formatCreation("unreachable", 5), "--start", Instant.now().plus(Duration.ofDays(3)));
        holdRequest("event amend unreachable --confirm --target-mw 11");
        cluster.stopSite("north");
        try (var browser = new Chromium();
                ConsoleTab tab =
                        browser.openTab(center.getOperatorUri() + "/").signIn(Files.readString(approverToken))) {
            tab.clickButton("Approve");
            tab.awaitText("dialog", "The change stays pending in north");
        } finally {
            cluster.startSite("north");
            cluster.awaitRegions();
        }
    }

    private void restartCenter(ClusterConfig config) throws IOException {
        cluster.stopSite("center");
        cluster.directory.writeConfig(config);
        cluster.startSite("center");
        cluster.awaitRegions();
    }

    private static String formatCreation(String eventId, int targetMw) {
        return "event create --duration 1h --confirm --event-id %s --target-mw %s".formatted(eventId, targetMw);
    }

    private String holdRequest(String command) throws IOException {
        InProcessCluster.Output output = cluster.runCli(command, "--json");
        assertThat(output.exitStatus()).as("%s", output).isEqualTo(ExitStatus.PENDING);
        return Mappers.JSON.readTree(output.out()).get("approval_id").asText();
    }

    private double readRegionalTargetMw(String eventId) throws IOException {
        return cluster.runForJson("event status --site north", eventId)
                .at("/event/target_mw")
                .asDouble();
    }

    private String createToken(String principal, String role) throws IOException {
        return cluster.runForJson("token create", principal, "--role", role)
                .get("token")
                .asText();
    }

    private InProcessCluster.Output callCenter(String token, String path, String... options)
            throws IOException, InterruptedException {
        return InProcessCluster.runCurl(
                cluster.directory.getSecrets(),
                center,
                path,
                ObjectArrays.concat("-HAuthorization: Bearer " + token, options));
    }
}
