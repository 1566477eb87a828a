package io.gridshed.cli.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Range;
import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.RateLimiter;
import io.gridshed.archive.ArchiveLimits;
import io.gridshed.archive.DirectoryStore;
import io.gridshed.archive.ObjectStore;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.results.proto.VersionRequest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RegionalView;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Publishes a result of several times the archiver's buffer on three voters, whose archive takes about a tenth of the rate of its rows. */
class SlowArchiveTest {
    private static final int DEVICE_COUNT = 40_000;
    private static final int BYTES_PER_ROW = 48;
    private static final ArchiveLimits LIMITS = new ArchiveLimits(512 << 10, 10_000, Long.MAX_VALUE);

    /** So that the result outlasts a call's {@code wait_seconds}, and the test stays short, on any machine. */
    private static final Range<Double> WRITE_SECONDS = Range.closed(5.0, 20.0);

    private final RateLimiter archiveBytes = RateLimiter.create(Double.MAX_VALUE);
    private final AtomicInteger chunkCount = new AtomicInteger();

    @Test
    void publishesAResultAtTheRateOfTheArchive(@TempDir Path directory) throws IOException {
        try (Closer closer = Closer.create()) {
            FeederRegion region = closer.register(
                    new FeederRegion(directory.resolve("store"), directory.resolve("readings"), DEVICE_COUNT, 1, 1));
            ClusterDirectory cluster = ClusterDirectory.locateCluster(directory);
            ClusterConfig config = new ClusterLayout(
                            List.of("north"), ZoneOffset.UTC, 3, 3, 0, FeederRegion.INTERVAL_SECONDS)
                    .createConfigOnFreePorts();
            SecretGenerator.generateSecrets(cluster.getSecrets(), config, Instant.now());
            cluster.writeConfig(config);
            NodeRuntime runtime = createRuntime(new DirectoryStore(directory.resolve("archive")));
            List<NodeContext> contexts = new ArrayList<>();
            List<ReplicatedLog> logs = new ArrayList<>();
            for (NodeConfig node : config.getVoters("north")) {
                NodeContext real = NodeContext.openContext(cluster, node.id());
                closer.register(real::close);
                contexts.add(new NodeContext(
                        real.liveConfig(),
                        node,
                        real.secrets(),
                        real.dataDirectory(),
                        real.timeSource(),
                        real.channels(),
                        real.metrics(),
                        runtime));
                logs.add(FeederResultsBenchmark.startVoter(contexts.getLast(), region, /* isArchived= */ true, closer)
                        .log());
            }
            logs.forEach(log -> log.awaitReady().join());
            await().ignoreExceptions()
                    .until(() -> logs.getFirst()
                                    .awaitArchived(ArchiveScope.NEW_WRITE)
                                    .join()
                            >= 0);
            CellResultsClient client = CellResultsClient.connectToRegion(contexts.getFirst(), "north");
            RegionalView view = client.computeView("E0", "control_group");
            Stopwatch computation = Stopwatch.createStarted();
            client.computeView("E0", "control_group");
            double writeSeconds = Math.clamp(
                    computation.elapsed().toMillis() / 100.0,
                    WRITE_SECONDS.lowerEndpoint(),
                    WRITE_SECONDS.upperEndpoint());
            archiveBytes.setRate(DEVICE_COUNT * BYTES_PER_ROW / writeSeconds);
            chunkCount.set(0);

            List<String> progress = new ArrayList<>();
            RegionalManifest manifest = pollVersion(client, progress);

            assertThat(manifest.totals()).isEqualTo(view.totals());
            assertThat(progress)
                    .anyMatch(line ->
                            line.matches("north has 20 pages of event_id=E0: 20 read, 20 computed, 1?\\d stored"));
            assertThat(chunkCount).as("the archive has needed no snapshot").hasValue(0);
            assertThat(client.listVersions("E0")).hasSize(1);
        }
    }

    private static RegionalManifest pollVersion(CellResultsClient client, List<String> progress) {
        var request = VersionRequest.newBuilder()
                .setEventId("E0")
                .setRequestId("request")
                .setWaitSeconds(1)
                .build();
        while (true) {
            try {
                return client.requestVersion(request).manifest();
            } catch (StatusRuntimeException e) {
                assertThat(e.getStatus().getCode()).as(e.getMessage()).isEqualTo(CellResultsClient.IN_PROGRESS);
                progress.add(e.getStatus().getDescription());
            }
        }
    }

    private NodeRuntime createRuntime(ObjectStore store) {
        ObjectStore slowStore = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getName().equals("createObject")) {
                chunkCount.addAndGet(arguments[0].toString().contains("/chunks/") ? 1 : 0);
                // The first call takes the permits, and the second waits for them.
                archiveBytes.acquire(((byte[]) arguments[1]).length + 1);
                archiveBytes.acquire();
            }
            return method.invoke(store, arguments);
        });
        return Reflection.newProxy(NodeRuntime.class, (_, method, arguments) -> switch (method.getName()) {
            case "openArchiveStore" -> slowStore;
            case "getArchiveLimits" -> LIMITS;
            default -> method.invoke(NodeRuntime.SYSTEM, arguments);
        });
    }
}
