package io.gridshed.simulator.deterministic;

import io.gridshed.api.gateway.proto.Digest;
import io.gridshed.api.region.proto.ClockReading;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.region.control.ControlLog;
import io.gridshed.region.control.ControlStateMachine;
import io.gridshed.region.control.LocalOperations;
import io.gridshed.region.control.RegionClock;
import io.gridshed.region.control.RegionControlRpcService;
import io.gridshed.region.control.StatusReader;
import io.gridshed.region.gateway.digest.Digests;
import io.gridshed.region.gateway.shard.GatewayDependencies;
import io.gridshed.region.readings.LogReadingSink;
import io.gridshed.region.readings.ReadingSettings;
import io.gridshed.region.readings.ReadingValidator;
import io.gridshed.region.readings.ReadingsStateMachine;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.RpcEndpoint;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A cell node: the production control plane, gateway core and readings log, driven by simulated timers. */
final class CellProgram implements NodeProgram {
    private static final long MAINTENANCE_INTERVAL_MICROS = 100 * EventQueue.MILLISECOND;
    private static final long CLOCK_SAMPLE_TIMEOUT_MICROS = 400 * EventQueue.MILLISECOND;
    private static final long CLOCK_SAMPLE_INTERVAL_MICROS = 2 * EventQueue.SECOND;

    final RegionStateMachine state = new RegionStateMachine();
    final ControlLog control;
    final ReadingsStateMachine readings;
    final LocalOperations localOperations;
    final RpcEndpoint endpoint;
    final GatewayDriver gateway;

    private final SimulationContext context;
    private final SimulatedProcess process;
    private final SimulatedCluster cluster;
    private final DeviceObservations observations = new DeviceObservations();
    private final ControlStateMachine stateMachine = new ControlStateMachine(state);
    private final ReplicatedLog log;
    private final RegionClock clock;
    private final CompletableFuture<Void> readiness;

    CellProgram(
            SimulationContext context,
            SimulatedProcess process,
            LogGroup controlGroup,
            LogGroup readingsGroup,
            SimulatedCluster cluster,
            HomeNetwork homeNetwork) {
        this.context = context;
        this.process = process;
        this.cluster = cluster;
        Host host = process.getHost();
        log = controlGroup.startReplica(process, stateMachine);
        clock = new RegionClock(host, context.parameters().cellNodeCount(), /* isVoter= */ true);
        control = new ControlLog(log, state, clock, observations, host);

        var grid = new ReadingGrid(SimulationParameters.READING_INTERVAL_SECONDS);
        readings = new ReadingsStateMachine(
                grid, new MemoryReadingStore(context.observer()), new NoResults(), (_, _) -> false);
        ReplicatedLog readingsLog = readingsGroup.startReplica(process, readings);
        var validator = new ReadingValidator(
                grid, ReadingSettings.DEFAULT, state.getRegistry()::getRatedWatts, control::getRegionTimeMillis);
        var sink = new LogReadingSink(readingsLog, validator, host, new SimpleMeterRegistry());
        readiness = CompletableFuture.allOf(log.awaitReady(), readingsLog.awaitReady());

        gateway = new GatewayDriver(
                process,
                new GatewayDependencies(
                        control, observations, sink, host, host.getSite(), cluster.getNodeLists(), this::publishDigest),
                homeNetwork);
        var rounds = new RoundDriver(context.parameters(), process, control, observations);
        var statusReader = new StatusReader(host.getId(), control, observations);
        localOperations = new LocalOperations(host.getSite(), control, statusReader);
        endpoint = new RpcEndpoint(process, new RegionControlRpcService(control, statusReader, rounds).bindService());

        process.repeatTask(this::sampleClocks);
        process.repeatTask(() -> {
            control.runMaintenance();
            sink.startCommitInterval();
            gateway.runWorkers();
            rounds.startDueRound();
            return MAINTENANCE_INTERVAL_MICROS;
        });
    }

    @Override
    public SimulatedProcess getProcess() {
        return process;
    }

    @Override
    public CompletableFuture<Void> awaitReady() {
        return readiness;
    }

    @Override
    public StateMachine getStateMachine() {
        return stateMachine;
    }

    private void publishDigest(Digest digest) {
        forEachPeer(peer -> process.sendMessage(peer.process, () -> Digests.applyDigest(digest, peer.observations)));
    }

    /** Gives the region clock one sample of each peer that answers in time, and returns the delay of the next call. */
    private long sampleClocks() {
        if (!log.awaitReady().isDone()) {
            return CLOCK_SAMPLE_TIMEOUT_MICROS;
        }
        Host host = process.getHost();
        long startNanos = host.getMonotonicNanos();
        List<RegionClock.Sample> samples = new ArrayList<>();
        forEachPeer(peer -> process.sendMessage(peer.process, () -> {
            ClockReading reading = peer.clock.readClock(peer.state.getLoggedTimeMillis());
            peer.process.sendMessage(process, () -> {
                long roundTripNanos = host.getMonotonicNanos() - startNanos;
                if (roundTripNanos <= CLOCK_SAMPLE_TIMEOUT_MICROS * 1000) {
                    samples.add(new RegionClock.Sample(reading, startNanos + roundTripNanos / 2));
                }
            });
        }));
        process.scheduleTask(CLOCK_SAMPLE_TIMEOUT_MICROS, () -> applyClockSamples(samples));
        return control.isClockValid() ? CLOCK_SAMPLE_INTERVAL_MICROS : CLOCK_SAMPLE_TIMEOUT_MICROS;
    }

    private void applyClockSamples(List<RegionClock.Sample> samples) {
        RegionClock.Verdict verdict = clock.applySamples(samples, state.getLoggedTimeMillis());
        if (verdict == RegionClock.Verdict.SKEWED) {
            context.observer().countCase(Coverage.CLOCK_DISAGREED_WITH_CELL);
            var _ = log.transferLeadership();
        }
        if (verdict == RegionClock.Verdict.SKEWED || verdict == RegionClock.Verdict.INITIALIZED) {
            context.observer()
                    .writeTrace(() -> "%s has clock verdict=%s sample_count=%d error_ms=%d"
                            .formatted(
                                    process.getHost().getId(),
                                    verdict,
                                    samples.size(),
                                    clock.getTimeMillis() - context.getNowMicros() / 1000));
        }
    }

    private void forEachPeer(Consumer<CellProgram> action) {
        for (CellProgram peer : cluster.getCellPrograms(process.getHost().getSite())) {
            if (!peer.equals(this)) {
                action.accept(peer);
            }
        }
    }

    /** The simulation publishes no results, so the readings log has no entries for this state machine. */
    private static final class NoResults implements StateMachine {
        @Override
        public byte[] apply(long index, byte[] entry) {
            throw new IllegalStateException("The readings log has a results entry at index=" + index);
        }

        @Override
        public Snapshot captureSnapshot() {
            return _ -> {};
        }

        @Override
        public void restoreSnapshot(Path directory) {}
    }
}
