package io.gridshed.cli.console;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with an approval threshold of 10 MW for each test class, and an administrator's tab for each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ConsoleFixture {
    private final Closer closer = Closer.create();
    private Chromium chromium;
    private Path directory;
    ConsoleCluster cluster;
    ConsoleTab tab;

    @BeforeAll
    void startClusterAndBrowser(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        chromium = new Chromium();
        closer.register(chromium::close);
        cluster = closer.register(new ConsoleCluster(directory.resolve("cluster"), "review.yaml"));
        cluster.startServers(/* centerNodeCount= */ 1);
        cluster.startFleet(List.of(), "");
    }

    @BeforeEach
    void openCenterTab() {
        tab = signIn("center", cluster.directory.getSecrets().readAdministratorToken());
    }

    @AfterEach
    void endFaultsAndEvents() throws Exception {
        cluster.resumeSites();
        cluster.center.cancelAllEvents(UUID.randomUUID().toString(), new CancelRequest(null, null, true));
        tab.close();
    }

    @AfterAll
    void stopClusterAndBrowser() throws IOException {
        closer.close();
    }

    ConsoleTab openTab(String site) {
        return chromium.openTab(cluster.getConsoleUrl(site));
    }

    ConsoleTab signIn(String site, String token) {
        ConsoleTab siteTab = openTab(site).signIn(token);
        siteTab.awaitText("h1", "Overview");
        return siteTab;
    }

    JsonNode runForJson(String command, Object... moreArguments) throws IOException {
        return Mappers.JSON.readTree(cluster.runCli(command + " --json", moreArguments));
    }

    Path writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text);
    }

    /** Creates an event of an hour, and waits until both regions' devices have confirmed it. */
    void startEvent(String eventId, String options) {
        cluster.runCli("event create --confirm --duration 1h --event-id %s %s".formatted(eventId, options));
        await().atMost(ConsoleCluster.TIMEOUT)
                .until(() -> cluster.center.getEventStatus(eventId).regions().stream()
                        .allMatch(region -> region.confirmedCount() > 0));
    }

    EventSummary getEvent(String eventId) {
        return cluster.center.getEventStatus(eventId).event();
    }

    static String formatTime(Instant time) {
        return DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss zzz", Locale.US)
                .format(time.atZone(ConsoleCluster.TIME_ZONE));
    }
}
