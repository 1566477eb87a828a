package io.gridshed.simulator.deterministic;

import io.gridshed.api.gateway.proto.Digest;
import io.gridshed.api.region.proto.ClockReading;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.region.control.ControlLog;
import io.gridshed.region.control.ControlStateMachine;
import io.gridshed.region.control.LocalOperations;
import io.gridshed.region.control.RegionClock;
import io.gridshed.region.control.RegionControlRpcService;
import io.gridshed.region.control.SiteComparison;
import io.gridshed.region.control.StatusReader;
import io.gridshed.region.gateway.digest.Digests;
import io.gridshed.region.gateway.shard.GatewayDependencies;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.RpcEndpoint;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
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
    final ReadingsDriver readings;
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
        clock.applyComparison(new SiteComparison.Uncontradicted(true), 0);
        control = new ControlLog(log, state, clock, observations, host);

        readings = new ReadingsDriver(context.observer(), process, readingsGroup, control, cluster);
        readiness = CompletableFuture.allOf(log.awaitReady(), readings.log.awaitReady());

        gateway = new GatewayDriver(
                process,
                new GatewayDependencies(
                        control,
                        observations,
                        readings.sink,
                        host,
                        host.getSite(),
                        cluster.getNodeLists(),
                        this::publishDigest),
                homeNetwork);
        var rounds = new RoundDriver(context.parameters(), process, control, observations);
        var statusReader = new StatusReader(host.getId(), control, observations);
        localOperations = new LocalOperations(host.getSite(), control, statusReader);
        endpoint = new RpcEndpoint(process, new RegionControlRpcService(control, statusReader, rounds).bindService());

        process.repeatTask(this::sampleClocks);
        process.repeatTask(() -> {
            control.runMaintenance();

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
}
