package io.gridshed.region.control;

import io.gridshed.api.config.NodeConfig;
import io.gridshed.api.node.NodeContext;
import io.gridshed.api.region.proto.ClockReading;
import io.gridshed.api.region.proto.ReadClockRequest;
import io.gridshed.api.region.proto.RegionClockServiceGrpc;
import io.gridshed.core.region.RegionState;
import io.gridshed.replication.ReplicatedLog;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Samples the clocks of the other voters for a {@link RegionClock}, and answers their requests. */
final class ClockSynchronizer extends RegionClockServiceGrpc.RegionClockServiceImplBase {
    private static final Logger LOG = LoggerFactory.getLogger(ClockSynchronizer.class);

    /** A sample's error is at most half of its round trip, so a slower one is useless. */
    private static final Duration SAMPLE_TIMEOUT = Duration.ofMillis(400);

    private static final Duration VALID_SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration INVALID_SAMPLE_INTERVAL = Duration.ofMillis(50);

    private final NodeContext context;
    private final RegionClock clock;
    private final ReplicatedLog log;
    private final RegionState state;
    private final List<NodeConfig> otherVoters;

    ClockSynchronizer(NodeContext context, RegionClock clock, ReplicatedLog log, RegionState state) {
        this.context = context;
        this.clock = clock;
        this.log = log;
        this.state = state;
        otherVoters = context.getPeers().stream().filter(NodeConfig::isVoter).toList();
    }

    @Override
    public void readClock(ReadClockRequest request, StreamObserver<ClockReading> observer) {
        observer.onNext(clock.readClock(state.getLoggedTimeMillis()));
        observer.onCompleted();
    }

    /** Takes one sample from each voter that answers. */
    void synchronizeClock() {
        // The floor of region time is the last logged time, which is known only once the log has caught up.
        if (log.getStatus().isReady()) {
            List<RegionClock.Sample> samples = otherVoters.stream()
                    .gather(Gatherers.mapConcurrent(Math.max(1, otherVoters.size()), this::sampleVoter))
                    .flatMap(Optional::stream)
                    .toList();
            long previousMillis = clock.getTimeMillis();
            boolean wasValid = clock.isValid(state.getLoggedTimeMillis());
            if (clock.applySamples(samples, state.getLoggedTimeMillis()) == RegionClock.Verdict.SKEWED) {
                var _ = log.transferLeadership();
                LOG.atLevel(wasValid ? Level.WARN : Level.DEBUG)
                        .log(
                                "Region time disagrees with the cell; stepped it by offsetMillis={}",
                                clock.getTimeMillis() - previousMillis);
            }
        }
    }

    Duration getSampleInterval() {
        return clock.isValid(state.getLoggedTimeMillis()) ? VALID_SAMPLE_INTERVAL : INVALID_SAMPLE_INTERVAL;
    }

    private Optional<RegionClock.Sample> sampleVoter(NodeConfig voter) {
        var stub = RegionClockServiceGrpc.newBlockingStub(context.channels().getChannel(voter.id(), SAMPLE_TIMEOUT));
        long startNanos = context.timeSource().getMonotonicNanos();
        try {
            ClockReading reading = stub.readClock(ReadClockRequest.getDefaultInstance());
            long roundTripNanos = context.timeSource().getMonotonicNanos() - startNanos;
            // A pause of this process can outlast the deadline without failing the call.
            return roundTripNanos > SAMPLE_TIMEOUT.toNanos()
                    ? Optional.empty()
                    : Optional.of(new RegionClock.Sample(reading, startNanos + roundTripNanos / 2));
        } catch (StatusRuntimeException exception) {
            LOG.debug("No clock sample from node={}: {}", voter.id(), exception.getStatus());
            return Optional.empty();
        }
    }
}
