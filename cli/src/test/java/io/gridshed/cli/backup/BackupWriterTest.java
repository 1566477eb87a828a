package io.gridshed.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.format.Mappers;
import io.gridshed.client.operator.BackupStatus;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Backs up two regions of three mock voters each. A snapshot is the identifier of its node, unless a test replaces it. */
@Timeout(90)
class BackupWriterTest {
    private static final List<String> REGIONS = List.of("north", "south");

    @TempDir
    private Path directory;

    private final List<HttpsServer> servers = new ArrayList<>();
    private final Map<String, HttpHandler> snapshotHandlers = new ConcurrentHashMap<>();
    private final Map<String, BackupStatus> statusesByRegion = new ConcurrentHashMap<>();
    private volatile int absentStatusCode = 404;
    private ClusterDirectory cluster;

    @BeforeEach
    void startNodes() throws IOException {
        ClusterConfig config = new ClusterLayout(REGIONS, ZoneOffset.UTC, 1, 3, 0, 300).createConfigOnFreePorts();
        cluster = ClusterDirectory.locateCluster(directory.resolve("cluster"));
        ClusterInitializer.initializeCluster(cluster, config);
        for (NodeConfig node : config.nodes()) {
            HttpsServer server = HttpsServer.create(node.getBindAddress(NodePort.HTTPS), 0);
            server.setHttpsConfigurator(new HttpsConfigurator(KeyFiles.createServerContext(
                    cluster.getSecrets().getNodeCertificateFile(node.id()),
                    cluster.getSecrets().getNodeKeyFile(node.id()))));
            server.createContext(
                    "/v1/logs",
                    exchange -> snapshotHandlers
                            .getOrDefault(node.id(), _ -> sendResponse(exchange, 200, node.id()))
                            .handle(exchange));
            server.createContext("/health/live", HttpExchange::close);
            server.createContext(BackupStatus.PATH, exchange -> {
                BackupStatus status = statusesByRegion.get(node.site());
                sendResponse(
                        exchange, status == null ? absentStatusCode : 200, Mappers.JSON.writeValueAsString(status));
            });
            server.start();
            servers.add(server);
        }
    }

    @AfterEach
    void stopNodes() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void readsAnotherVoterIfOneFailsOrStopsAnswering() throws IOException {
        snapshotHandlers.put("north-1", exchange -> sendResponse(exchange, 500, "corrupt"));
        snapshotHandlers.put("north-2", _ -> {});

        writeBackup();

        assertThat(readArchive("north")).isEqualTo("north-3");
    }

    @Test
    void readsTheRegionsAgainIfOneForwardedEarlierReadingsMeanwhile() throws IOException {
        var isForwarded = new AtomicBoolean();
        statusesByRegion.put("south", new BackupStatus(10, Map.of("north", 7L), null));
        snapshotHandlers.put("north-1", exchange -> sendResponse(exchange, 200, "isForwarded=" + isForwarded));
        snapshotHandlers.put("south-1", exchange -> {
            isForwarded.set(true);
            // Later batches keep arriving and leaving.
            long nextIndex = statusesByRegion.get("south").readingsIndex() + 1;
            statusesByRegion.put("south", new BackupStatus(nextIndex, Map.of("north", nextIndex), null));
            sendResponse(exchange, 200, "south-1");
        });

        writeBackup();

        assertThat(readArchive("north")).isEqualTo("isForwarded=true");
    }

    @Test
    void recordsSinceWhenNoDeviceHasReachedACell() throws IOException {
        statusesByRegion.put("north", new BackupStatus(1, Map.of(), Instant.EPOCH));
        statusesByRegion.put("south", new BackupStatus(1, Map.of(), null));

        assertThat(writeBackup().archives())
                .filteredOn(archive -> archive.log() == LogKind.CONTROL)
                .extracting(BackupManifest.Archive::unreachedSince)
                .containsExactly(Instant.EPOCH, null);
    }

    @Test
    void asksACellAgainThatWasStillStartingBeforeItsSnapshot() throws IOException {
        absentStatusCode = 503;
        statusesByRegion.put("south", new BackupStatus(1, Map.of(), null));
        snapshotHandlers.put("north-1", exchange -> {
            statusesByRegion.put("north", new BackupStatus(1, Map.of(), Instant.EPOCH));
            sendResponse(exchange, 200, "north-1");
        });

        assertThat(writeBackup()
                        .findArchive("north", LogKind.CONTROL)
                        .orElseThrow()
                        .unreachedSince())
                .isEqualTo(Instant.EPOCH);
    }

    @Test
    void keepsTheBackupIfEarlierReadingsAreForwardedDuringEveryPass() throws IOException {
        var oldestIndex = new AtomicLong();
        statusesByRegion.put("south", new BackupStatus(1000, Map.of("north", 0L), null));
        snapshotHandlers.put("south-1", exchange -> {
            statusesByRegion.put("south", new BackupStatus(1000, Map.of("north", oldestIndex.incrementAndGet()), null));
            sendResponse(exchange, 200, "south-1");
        });

        assertThatThrownBy(this::writeBackup).hasMessageContaining("gridshed_readings_outbox_bytes");

        assertThat(BackupManifest.readManifest(directory.resolve("backup")).listSites())
                .containsExactlyElementsOf(REGIONS);
    }

    @Test
    void refusesABackupThatLacksOneOfARegionsLogs() throws IOException {
        BackupManifest whole = writeBackup();
        Mappers.JSON.writeValue(
                directory.resolve("backup").resolve(BackupManifest.FILE_NAME).toFile(),
                new BackupManifest(
                        whole.formatVersion(),
                        whole.secretSha256(),
                        whole.startedAt(),
                        whole.archives().subList(1, 4)));

        assertThatThrownBy(() -> new BackupCommand().verifyBackup(directory.resolve("backup")))
                .hasMessageContaining("has no readings log of site=north");
    }

    private BackupManifest writeBackup() throws IOException {
        Path backup = directory.resolve("backup");
        assertThat(new BackupWriter(cluster, backup, new PrintWriter(Writer.nullWriter())).writeBackup(REGIONS))
                .isEmpty();
        return BackupManifest.readManifest(backup);
    }

    private String readArchive(String region) throws IOException {
        Path plaintext = directory.resolve("plaintext");
        BackupCipher.readCiphers(cluster.getSecrets())
                .getLast()
                .decryptFile(
                        BackupManifest.getArchiveFile(directory.resolve("backup"), region, LogKind.READINGS),
                        plaintext);
        return Files.readString(plaintext);
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
