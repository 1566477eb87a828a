package io.gridshed.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import io.gridshed.cli.Main;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodePort;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

/** Signs in with Chromium at npm's {@code oidc-provider}, for the console and for the CLI. */
class SignOnTest {
    private static final Duration TOKEN_LIFETIME = Duration.ofSeconds(6);

    @TempDir
    private Path directory;

    private InProcessCluster cluster;
    private Chromium browser;
    private String issuer;
    private String consoleUrl;
    private int loginPort;

    @Test
    void mapsGroupsToRolesAndEndsTheAccessOfADisabledUser() throws Throwable {
        runWithProvider(TOKEN_LIFETIME, provider -> {
            checkUserWithoutRole();
            checkDispatcher();
            checkOutage(provider);
        });
    }

    @Test
    void staysSignedInThroughFaultsOfTheProviderUntilTheSignOut() throws Throwable {
        runWithProvider(Duration.ofSeconds(20), _ -> {
            importDevice();
            setGroups(Map.of("ada", List.of("control-room"), "grace", List.of("staff")));
            cluster.runForJson("event create --target-mw 1 --duration 1h --confirm --event-id running");
            try (ConsoleTab tab = signInToConsole("ada")) {
                tab.awaitText("body", "ada@utility.example", "running");
                // A window that a page opens copies its session storage, as a duplicated tab does.
                Page duplicate = tab.page.waitForPopup(() -> tab.page.evaluate("() => { open(location.href); }"));
                duplicate.locator("header").waitFor();
                tab.clickButton("Stop all…");
                awaitRenewal(tab, "slow-token");
                awaitRenewal(tab, "failing-me");
                awaitRenewal(tab, "no-fault");
                tab.saveScreenshot("sign-on-renewed");
                tab.clickButton("Stop all events");
                tab.awaitText("body", "Cancel of all events: acknowledged");
                assertThat(duplicate.locator("header").innerText()).contains("ada@utility.example");
                checkApproversOfOneKind(readGrant(tab).get("token").asText());

                setGroups(Map.of("ada", List.of("staff"), "grace", List.of("staff")));
                tab.awaitText(".user", "viewer");
                assertThat(tab.findButton("Stop all…").count()).isZero();
                tab.saveScreenshot("sign-on-demoted");

                String refreshToken = readGrant(tab).get("refreshToken").asText();
                tab.clickButton("Sign out");
                duplicate.locator(".sign-in").waitFor();
                tab.clickButton("Use single sign-on");
                assertThat(callCenter("none", "/v1/sign-on/renewals", "{\"refresh_token\":\"" + refreshToken + "\"}"))
                        .containsAnyOf("has signed out", "invalid_grant");
                tab.page.fill("[name=login]", "grace");
                tab.page.fill("[name=password]", "any");
                tab.clickButton("Sign-in");
                tab.clickButton("Continue");
                tab.awaitText(".user", "grace@utility.example");

                setGroups(Map.of());
                tab.awaitText(".alerts", "Your sign-in cannot be renewed");
                tab.saveScreenshot("sign-on-ending");
            }
            assertThat(cluster.runCli("audit list").out()).containsPattern("ada@utility.example +sign_out");
        });
    }

    /** A person has a local token besides the sign-in, so neither may approve the other's request. */
    private void checkApproversOfOneKind(String signedOnToken) throws IOException, InterruptedException {
        String response =
                callCenter(signedOnToken, "/v1/events", "{\"target_mw\":11,\"duration_s\":60,\"confirm\":true}");
        assertThat(cluster.runCli(
                                "event approve",
                                Mappers.JSON
                                        .readTree(response)
                                        .get("approval_id")
                                        .asText())
                        .out())
                .contains("refused", "single sign-on");
        try (ConsoleTab local = browser.openTab(consoleUrl)
                .signIn(cluster.directory.getSecrets().readAdministratorToken())) {
            local.page.setViewportSize(1366, 657);
            local.clickButton("Approve");
            local.awaitText("dialog", "short of the target");
            local.confirmDialog();
            local.awaitText("dialog", "did not take effect", "give an override reason");
            local.assertUncovered("dialog .callout.critical");
            local.fillField("Reason", "frequency");
            local.saveScreenshot("sign-on-other-kind");
            local.confirmDialog();
            local.awaitText(".alerts", "emergency override");
        }
    }

    private void awaitRenewal(ConsoleTab tab, String faultName) throws IOException {
        Path fault = Files.createFile(directory.resolve(faultName));
        String token = readGrant(tab).get("token").asText();
        tab.page.waitForCondition(() -> faultName.equals("no-fault") || !Files.exists(fault));
        tab.page.waitForCondition(
                () -> !readGrant(tab).path("token").asText(token).equals(token));
    }

    private static JsonNode readGrant(ConsoleTab tab) {
        return Mappers.JSON.valueToTree(
                tab.page.evaluate("() => JSON.parse(sessionStorage.getItem('gridshed.grant')) ?? {}"));
    }

    private String callCenter(String token, String path, String body) throws IOException, InterruptedException {
        return InProcessCluster.runCurl(
                        cluster.directory.getSecrets(),
                        cluster.directory.readConfig().getNode("center-1"),
                        path,
                        "-HAuthorization: Bearer " + token,
                        "--json",
                        body)
                .out();
    }

    private void runWithProvider(Duration tokenLifetime, ThrowingConsumer<Process> checks) throws Throwable {
        ClusterConfig config = InProcessCluster.createConfig(List.of("north"), ZoneOffset.UTC, 300)
                .withSettings("approval", Map.of("threshold_mw", 10));
        ClusterDirectory files = ClusterDirectory.locateCluster(directory.resolve("cluster"));
        ClusterInitializer.initializeCluster(files, config);
        consoleUrl = config.getNode("center-1").getOperatorUri() + "/";
        // A center node does not use this port.
        loginPort = config.getNode("center-1").getPort(NodePort.MQTT);
        Process provider = startProvider(files.getSecrets());
        try (var chromium = new Chromium()) {
            browser = chromium;
            issuer = provider.inputReader()
                    .lines()
                    .filter(line -> line.startsWith("https:"))
                    .findFirst()
                    .orElseThrow();
            Files.writeString(files.getSecrets().directory().resolve("oidc.secret"), "client-secret");
            files.writeConfig(config.withSettings("oidc", Mappers.YAML.readTree("""
                    {issuer: "%s", client_id: gridshed, client_secret_file: oidc.secret, ca_file: ca.pem, token_lifetime: %s,
                     roles: [{group: control-room, role: dispatcher}, {group: staff, role: viewer}]}
                    """.formatted(issuer, tokenLifetime))));
            try (var started = new InProcessCluster(directory.resolve("cluster"), SystemTimeSource.INSTANCE)) {
                cluster = started;
                cluster.awaitRegions();
                checks.accept(provider);
            }
        } finally {
            provider.destroyForcibly();
        }
    }

    private void checkUserWithoutRole() throws IOException {
        setGroups(Map.of("guest", List.of("visitors")));
        assertThat(cluster.runCli("token revoke oidc-0123456789abcdef").out())
                .contains("Disable that user at the identity provider");
        try (ConsoleTab tab = signInToConsole("guest")) {
            tab.awaitText(".sign-in", "none of the groups=[\"visitors\"] of guest@utility.example");
            tab.page.route("**/v1/sign-on", Route::abort, new Page.RouteOptions().setTimes(1));
            tab.page.reload();
            tab.findButton("Use single sign-on").waitFor();
        }
    }

    private void importDevice() throws IOException {
        cluster.runForJson(
                "device import",
                Files.writeString(
                        directory.resolve("devices.csv"),
                        "device_id,region,device_type,rated_kw\nd1,north,battery,5\n"));
    }

    private void checkDispatcher() throws IOException {
        importDevice();
        setGroups(Map.of("ada", List.of("staff", "control-room")));
        try (ConsoleTab tab = signInToConsole("ada")) {
            tab.awaitText("body", "ada@utility.example", "dispatcher");
            assertThat(signInToCli("ada")).contains("Signed in as ada@utility.example with role=dispatcher");
            Instant firstExpiry = Instant.now().plus(TOKEN_LIFETIME);
            await().atMost(InProcessCluster.TIMEOUT).until(() -> Instant.now().isAfter(firstExpiry));

            cluster.runForJson("event create --target-mw 1 --duration 1h --confirm --event-id after-renewal");
            cluster.runForJson("event status after-renewal --site north");
            tab.awaitText("main", "after-renewal");
            assertThat(cluster.runCli("token list").err())
                    .contains("principal=ada@utility.example has role=dispatcher");
            assertThat(cluster.runCli("audit list").out()).containsPattern("ada@utility.example +sign_in");

            setGroups(Map.of());
            tab.awaitText(".sign-in", "has expired");
            tab.findButton("Use single sign-on").waitFor();
            tab.inspectPage("sign-on");
            await().atMost(InProcessCluster.TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(cluster.runCli("event list").err()).contains("invalid_grant", "gridshed login"));
        }
    }

    private void checkOutage(Process provider) throws IOException {
        provider.destroyForcibly().onExit().join();
        assertThat(cluster.runCli("event list").err()).contains("does not answer");
        assertThat(cluster.runCli("logout").exitStatus()).isZero();

        assertThat(cluster.runForJson("event cancel after-renewal --site north")
                        .at("/event/state")
                        .asText())
                .isEqualTo("cancelled");
    }

    private ConsoleTab signInToConsole(String user) {
        ConsoleTab tab = browser.openTab(consoleUrl, issuer);
        tab.clickButton("Use single sign-on");
        fillProviderForms(tab, user);
        return tab;
    }

    private String signInToCli(String user) {
        var output = new StringWriter();
        var writer = new PrintWriter(output);
        CompletableFuture<Integer> exitStatus = CompletableFuture.supplyAsync(
                () -> Main.createCommandLine()
                        .setOut(writer)
                        .setErr(writer)
                        .execute("login", "--port=" + loginPort, "--data-dir=" + directory.resolve("cluster")),
                Thread::startVirtualThread);
        await().atMost(InProcessCluster.TIMEOUT)
                .untilAsserted(() ->
                        assertThat(output.toString()).contains("code_challenge").endsWith("\n"));
        try (ConsoleTab tab = browser.openTab(output.toString().lines().toList().getLast(), issuer, getLoginUrl())) {
            fillProviderForms(tab, user);
            tab.awaitText("body", "return to the terminal");
        }
        assertThat(exitStatus.join()).as("%s", output).isZero();
        return output.toString();
    }

    private static void fillProviderForms(ConsoleTab tab, String user) {
        tab.page.fill("[name=login]", user);
        tab.page.fill("[name=password]", "any");
        tab.clickButton("Sign-in");
        tab.clickButton("Continue");
    }

    private Process startProvider(ClusterSecrets secrets) throws IOException {
        Files.copy(secrets.getNodeCertificateFile("center-1"), directory.resolve("certificate.pem"));
        Files.copy(secrets.getNodeKeyFile("center-1"), directory.resolve("key.pem"));
        return new ProcessBuilder(
                        "node",
                        "src/test/javascript/identity-provider.js",
                        directory.toString(),
                        consoleUrl,
                        getLoginUrl())
                .redirectErrorStream(true)
                .start();
    }

    private String getLoginUrl() {
        return "http://127.0.0.1:" + loginPort + "/";
    }

    private void setGroups(Map<String, List<String>> groupsByUser) throws IOException {
        SecretGenerator.writeSecret(directory.resolve("groups.json"), Mappers.JSON.writeValueAsString(groupsByUser));
    }
}
