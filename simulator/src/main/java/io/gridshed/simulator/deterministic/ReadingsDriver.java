package io.gridshed.simulator.deterministic;

import com.google.common.collect.Lists;
import io.gridshed.api.readings.proto.ForwardedReadings;
import io.gridshed.api.readings.proto.ForwardingReply;
import io.gridshed.api.readings.proto.ReadingForwardingServiceGrpc;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.region.readings.ForwardedReadingService;
import io.gridshed.region.readings.LogReadingSink;
import io.gridshed.region.readings.OwnerRoutingSink;
import io.gridshed.region.readings.ReadingForwarder;
import io.gridshed.region.readings.ReadingSettings;
import io.gridshed.region.readings.ReadingValidator;
import io.gridshed.region.readings.ReadingsStateMachine;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.RpcEndpoint;
import io.gridshed.simulator.deterministic.runtime.RunObserver;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import io.gridshed.simulator.deterministic.runtime.SimulatedSiteCaller;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;

/** One node's readings log with the production sinks and forwarders, driven by simulated timers. */
final class ReadingsDriver {
    private static final long COMMIT_INTERVAL_MICROS = 200 * EventQueue.MILLISECOND;
    private static final Duration FORWARDING_PERIOD = Duration.ofSeconds(1);
    private static final Duration FORWARDING_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FORWARDING_HEDGE_DELAY = Duration.ofSeconds(5);

    final ReadingsStateMachine stateMachine;
    final ReplicatedLog log;
    final ReadingSink sink;

    private final RpcEndpoint endpoint;

    ReadingsDriver(
            RunObserver observer,
            SimulatedProcess process,
            LogGroup group,
            ControlPlane control,
            SimulatedCluster cluster) {
        var grid = new ReadingGrid(SimulationParameters.READING_INTERVAL_SECONDS);
        DeviceRegistry registry = control.getState().getRegistry();
        stateMachine =
                new ReadingsStateMachine(grid, new MemoryReadingStore(observer), new NoResults(), (_, _) -> false);
        log = group.startReplica(process, stateMachine);
        var validator = new ReadingValidator(
                grid, ReadingSettings.DEFAULT, registry::getMeterRange, control::getRegionTimeMillis);
        var localSink = new LogReadingSink(log::appendEntry, validator, process.getHost(), new SimpleMeterRegistry());
        sink = new OwnerRoutingSink(
                localSink,
                registry,
                log::appendEntry,
                stateMachine.getOutbox()::getSizeBytes,
                /* outboxCapacityBytes= */ Long.MAX_VALUE);
        endpoint = new RpcEndpoint(process, new ForwardedReadingService(control, sink).bindService());
        process.repeatTask(() -> {
            localSink.startCommitInterval();
            return COMMIT_INTERVAL_MICROS;
        });
        for (String region : SimulatedCluster.REGIONS) {
            var caller = new SimulatedSiteCaller(
                    process,
                    () -> Lists.transform(cluster.getCellPrograms(region), program -> program.readings.endpoint));
            Function<ForwardedReadings, ForwardingReply> destination = request -> {
                observer.countCase(Coverage.READINGS_FORWARDED);
                return caller.callSiteAsync(
                                FORWARDING_TIMEOUT,
                                FORWARDING_HEDGE_DELAY,
                                channel -> ReadingForwardingServiceGrpc.newBlockingStub(channel)
                                        .forwardReadings(request))
                        .join();
            };
            var forwarder =
                    new ReadingForwarder(region, destination, control, log, stateMachine.getOutbox(), localSink);
            process.startThread(() -> {
                while (!process.isKilled()) {
                    process.sleepFor(FORWARDING_PERIOD);
                    forwarder.deliverOutbox();
                }
            });
        }
    }

    /** The simulation publishes no results, so the readings log has no entries for this state machine. */
    private static final class NoResults implements StateMachine {
        @Override
        public byte[] applyEntry(long index, byte[] entry) {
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
