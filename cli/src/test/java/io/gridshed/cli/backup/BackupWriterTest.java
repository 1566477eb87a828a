package io.gridshed.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.gridshed.archive.DirectoryStore;
import io.gridshed.archive.LogArchive;
import io.gridshed.archive.LogRestorer;
import io.gridshed.cell.readings.ReadingsStateMachine;
import io.gridshed.cell.readings.ResultState;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.readings.OutboxBatch;
import io.gridshed.proto.results.RegionResultEntry;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.LogKind;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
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

    private final List<SegmentStore> stores = new ArrayList<>();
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

            server.start();
            servers.add(server);
        }
    }

    @AfterEach
    void stopNodes() {
        servers.forEach(server -> server.stop(0));
        stores.forEach(SegmentStore::close);
    }

    @Test
    void readsAnotherVoterIfOneFailsOrStopsAnswering() throws IOException {
        snapshotHandlers.put("north-1", exchange -> sendResponse(exchange, 500, "corrupt"));
        snapshotHandlers.put("north-2", _ -> {});

        writeBackup();

        assertThat(readArchive("north")).isEqualTo("north-3");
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

    /** North stores the batch after its snapshot, and south removes it from the outbox before its own. */
    @Test
    void restoresABatchThatIsForwardedDuringTheBackup() throws IOException {
        ReadingsStateMachine south = createReadings("south");
        south.applyEntry(
                1,
                ReadingsStateMachine.createEntry()
                        .setAddToOutbox(OutboxBatch.newBuilder().setDestinationRegion("north"))
                        .build()
                        .toByteArray());
        List<OutboxBatch> expectedBatches = south.getOutbox().listBatches();
        snapshotHandlers.put("south-1", exchange -> sendSnapshot(exchange, south));
        snapshotHandlers.put("north-1", exchange -> {
            south.getOutbox().restoreBatches(List.of());
            sendResponse(exchange, 200, "north-1");
        });

        writeBackup();

        ReadingsStateMachine restored = createReadings("restored");
        BackupSource.openBackup(cluster, directory.resolve("backup"))
                .loadLog(
                        "south",
                        LogKind.READINGS,
                        LogRestorer.openArchive(new LogArchive(
                                new DirectoryStore(directory.resolve("archive")), List.of(), "south", "readings")),
                        restored,
                        directory.resolve("snapshot"));
        assertThat(restored.getOutbox().listBatches()).hasSize(1).isEqualTo(expectedBatches);
    }

    private ReadingsStateMachine createReadings(String name) throws IOException {
        var grid = new ReadingGrid(300);
        var store = new SegmentStore(
                directory.resolve(name + "-store"), grid, SegmentStore.DEFAULT_MEMTABLE_BYTES, _ -> {});
        stores.add(store);
        return new ReadingsStateMachine(grid, store, new NoResults(), (_, _) -> false);
    }

    private static final class NoResults implements ResultState {
        @Override
        public ResultEntryOutcome applyEntry(long index, RegionResultEntry entry) {
            throw new UnsupportedOperationException();
        }

        @Override
        public StateMachine.Snapshot captureSnapshot() {
            return _ -> {};
        }

        @Override
        public void restoreSnapshot(Path directory) {}
    }

    private void sendSnapshot(HttpExchange exchange, ReadingsStateMachine readings) throws IOException {
        Path snapshot = Files.createTempDirectory(directory, "snapshot");
        readings.captureSnapshot().writeTo(snapshot);
        exchange.sendResponseHeaders(200, 0);
        try (var zip = new ZipOutputStream(exchange.getResponseBody())) {
            zip.putNextEntry(new ZipEntry("last-index"));
            zip.write('1');
            zip.putNextEntry(new ZipEntry("data/" + EarlierOutbox.STATE_FILE));
            Files.copy(snapshot.resolve(EarlierOutbox.STATE_FILE), zip);
        }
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
