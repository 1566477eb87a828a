package io.gridshed.cell.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.RoundCompactor;
import io.gridshed.cellstate.selection.RoundMismatchException;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.ObservedPresence;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.PresencePlanner;
import io.gridshed.dispatch.RoundPlanner;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three replicas on real RPC, without a log. The candidate table of the first differs from the others'. */
class DivergedReplicaTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int DEVICE_COUNT = 2000;
    private static final EventSpec SPEC = EventSpec.newBuilder()
            .setEventId("E1")
            .setRevision(1)
            .setTargetWatts(400_000)
            .setStartMillis(START_MILLIS)
            .setEndMillis(START_MILLIS + 3_600_000)
            .build();

    private final Closer closer = Closer.create();
    private final List<NodeContext> contexts = new ArrayList<>();
    private final List<RpcServer> servers = new ArrayList<>();
    private final List<RuntimeException> fatalErrors = new CopyOnWriteArrayList<>();
    private final Replica wrong = new Replica(DEVICE_COUNT);
    private final Replica correct = new Replica(DEVICE_COUNT - 100);
    private final List<Replica> replicas = List.of(wrong, correct, new Replica(DEVICE_COUNT - 100));

    @BeforeEach
    void startServers(@TempDir Path path) throws IOException {
        ClusterDirectory directory = ClusterDirectory.locateCluster(path);
        ClusterConfig config =
                new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 3, 0, 300).createConfigOnFreePorts();
        SecretGenerator.generateSecrets(
                directory.getSecrets(), config, Instant.ofEpochMilli(SystemTimeSource.INSTANCE.getEpochMillis()));
        directory.writeConfig(config);
        for (Replica replica : replicas) {
            NodeContext context = NodeContext.openContext(directory, "north-" + (contexts.size() + 1));
            Files.createDirectories(context.dataDirectory());
            closer.register(context::close);
            contexts.add(context);
            var service = new RoundService(replica.getState(), () -> CompletableFuture.completedFuture(null));
            servers.add(RpcServer.startServer(context.node(), context.secrets(), List.of(service)));
            closer.register(servers.getLast()::close);
        }
    }

    @AfterEach
    void stopServers() throws IOException {
        closer.close();
    }

    @Test
    void confirmsOnlyTheRoundOfACorrectProposerAndStopsAWrongOne() {
        RoundEntry correctRound = correct.planCompactRound();
        await().atMost(TIMEOUT).until(() -> createConfirmer(1).confirmRound(correctRound));
        assertThat(fatalErrors).isEmpty();

        RoundEntry wrongRound = wrong.planCompactRound();
        await().atMost(TIMEOUT).until(() -> {
            assertThat(createConfirmer(0).confirmRound(wrongRound)).isFalse();
            return !fatalErrors.isEmpty();
        });
    }

    @Test
    void stopsNeitherOfTwoReplicasThatDisagree() throws InterruptedException {
        servers.get(2).close();

        assertThat(createConfirmer(0).confirmRound(wrong.planCompactRound())).isFalse();
        assertThat(createConfirmer(1).confirmRound(correct.planCompactRound())).isFalse();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void stopsAWrongReplicaAtAConfirmedRound() {
        RoundEntry round = correct.planCompactRound();
        correct.applyEntry(correct.createEntry().setRound(round));

        assertThatThrownBy(() -> wrong.applyEntry(wrong.createEntry().setRound(round)))
                .isInstanceOf(RoundMismatchException.class);
    }

    private RoundConfirmer createConfirmer(int nodeIndex) {
        return new RoundConfirmer(contexts.get(nodeIndex), contexts.get(nodeIndex)::getPeers, fatalErrors::add);
    }

    private static final class Replica extends FakeControlPlane {
        private final CellObservations observations;

        Replica(int reportingCount) {
            applyEntry(createEntry().setInitializeCellId("cell"));
            applyEntry(createEntry()
                    .setRegistryChange(RegistryChange.newBuilder()
                            .setCenterSequence(1)
                            .setSetEpoch(SetEpoch.newBuilder().setCellId("cell").setEpoch(1))));
            var devices = EnrollDevices.newBuilder();
            IntStream.range(0, DEVICE_COUNT)
                    .forEach(index ->
                            devices.addDevicesBuilder().setDeviceId("d" + index).setRatedWatts(1000));
            applyEntry(createEntry()
                    .setRegistryChange(
                            RegistryChange.newBuilder().setCenterSequence(2).setEnrollDevices(devices)));
            var reports = new DeviceObservations();
            IntStream.range(0, reportingCount)
                    .forEach(index -> reports.recordMeasurement(
                            index, PowerMeasurement.packMeasurement(START_MILLIS, 1000, false), 1));
            observations = PartitionReader.readWholeRegion(state, reports, DispatchSettings.DEFAULT);
            new PresencePlanner(state, new ObservedPresence(observations, DispatchSettings.DEFAULT))
                    .commitAllChanges(
                            START_MILLIS, entry -> applyEntry(createEntry().setPresence(entry)));
            applyEntry(createEntry().setEventSpec(SPEC));
        }

        @Override
        public long getRegionTimeMillis() {
            return START_MILLIS;
        }

        CellEvent getEvent() {
            return state.findEvent(SPEC.getEventId()).orElseThrow();
        }

        RoundEntry planCompactRound() {
            RoundEntry planned =
                    new RoundPlanner(observations, DispatchSettings.DEFAULT).planRound(getEvent(), START_MILLIS, 1);
            return RoundCompactor.compactRound(getEvent().createRoundBasis(state.getCandidateTable()), planned);
        }
    }
}
