package io.gridshed.cell.control;

import io.gridshed.cellstate.CellState;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.cell.proto.ClockReading;
import io.gridshed.server.cell.proto.ReadClockRequest;
import io.gridshed.server.cell.proto.RegionClockServiceGrpc;
import io.gridshed.server.node.NodeContext;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Samples the clocks of the other voters and sites for a {@link CellClock}, and answers their requests. */
final class ClockSynchronizer extends RegionClockServiceGrpc.RegionClockServiceImplBase {
    private static final Logger LOG = LoggerFactory.getLogger(ClockSynchronizer.class);

    /** A sample's error is at most half of its round trip, so a slower one is useless. */
    private static final Duration SAMPLE_TIMEOUT = Duration.ofMillis(400);

    private static final Duration VALID_SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration INVALID_SAMPLE_INTERVAL = Duration.ofMillis(50);

    /** How long a starting cell waits for other sites to confirm its time, before it serves without them. */
    private static final Duration SITE_TIMEOUT = Duration.ofSeconds(2);

    /** With the center and this cell, so many other regions outvote three sites with wrong clocks. */
    private static final int MAX_REFERENCE_REGION_COUNT = 5;

    private final NodeContext context;
    private final CellClock clock;
    private final ReplicatedLog log;
    private final CellState state;
    private @Nullable Long firstComparisonNanos;

    ClockSynchronizer(NodeContext context, CellClock clock, ReplicatedLog log, CellState state) {
        this.context = context;
        this.clock = clock;
        this.log = log;
        this.state = state;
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
            List<NodeConfig> otherVoters = context.getMemberPeers(log).stream()
                    .filter(NodeConfig::isVoter)
                    .toList();
            clock.setVoterCount(otherVoters.size() + (context.node().isVoter() ? 1 : 0));
            List<CellClock.Sample> samples = sampleVoters(otherVoters);
            long previousMillis = clock.getTimeMillis();
            boolean wasValid = clock.isValid(state.getLoggedTimeMillis());
            if (clock.applySamples(samples, state.getLoggedTimeMillis()) == CellClock.Verdict.SKEWED) {
                var _ = log.transferLeadership();
                LOG.atLevel(wasValid ? Level.WARN : Level.DEBUG)
                        .log(
                                "Region time disagrees with the cell; stepped it by offsetMillis={}",
                                clock.getTimeMillis() - previousMillis);
            }
            if (!clock.isConfirmed() && clock.readClock(0).hasRegionMillis()) {
                compareWithOtherSites(samples);
            }
        } else {
            // The TLS handshakes of a starting JVM would otherwise make the first samples time out.
            Stream.concat(Stream.of(context.node().site()), listReferenceSites().stream())
                    .flatMap(site -> context.config().getVoters(site).stream())
                    .filter(node -> !node.equals(context.node()))
                    .forEach(node -> context.channels().getChannel(node.id()));
        }
    }

    Duration getSampleInterval() {
        return clock.isValid(state.getLoggedTimeMillis()) || clock.isContradicted()
                ? VALID_SAMPLE_INTERVAL
                : INVALID_SAMPLE_INTERVAL;
    }

    private void compareWithOtherSites(List<CellClock.Sample> peerSamples) {
        if (clock.isConfirmedByPeer(peerSamples)) {
            clock.applyComparison(new SiteComparison.Uncontradicted(true), state.getLoggedTimeMillis());
            return;
        }
        Map<String, List<CellClock.Sample>> samplesBySite = sampleOtherSites();
        long nowNanos = context.timeSource().getMonotonicNanos();
        Map<String, Long> siteTimes = new HashMap<>();
        samplesBySite.forEach((site, samples) -> siteTimes.put(site, computeSiteTime(samples, nowNanos)));
        List<CellClock.Sample> cellSamples = new ArrayList<>(peerSamples);
        ClockReading ownReading = clock.readClock(0);
        cellSamples.add(new CellClock.Sample(ownReading, nowNanos));
        SiteComparison.Outcome outcome = SiteComparison.compareTimes(
                ownReading.getRegionMillis(),
                computeMedian(cellSamples, ClockReading::getWallMillis, nowNanos),
                siteTimes,
                listReferenceSites().size() + 1);
        firstComparisonNanos = Objects.requireNonNullElse(firstComparisonNanos, nowNanos);
        if (outcome instanceof SiteComparison.Uncontradicted(boolean isConfirmed)) {
            // A contradiction stands while the sites that raised it are silent.
            if (!isConfirmed && (clock.isContradicted() || nowNanos - firstComparisonNanos < SITE_TIMEOUT.toNanos())) {
                return;
            }
        } else if (!clock.isContradicted()) {
            LOG.warn(
                    "Other sites contradict regionTimeMillis={}, so this node serves no device until they agree: siteTimes={}, loggedTimeMillis={}",
                    ownReading.getRegionMillis(),
                    siteTimes,
                    state.getLoggedTimeMillis());
        }
        clock.applyComparison(outcome, state.getLoggedTimeMillis());
    }

    private List<String> listReferenceSites() {
        return listReferenceSites(context.config().getCellMap(), context.node().site());
    }

    /**
     * Returns the center and one cell of each of the next regions, so that a start opens a bounded number of connections. The cells of
     * a region probably share their time source, so they have one vote, and those of the own region none.
     */
    static List<String> listReferenceSites(CellMap cellMap, String ownCell) {
        List<String> regions = cellMap.listRegions();
        int regionIndex = regions.indexOf(cellMap.getRegion(ownCell));
        int cellIndex = cellMap.listCells().indexOf(ownCell);
        return Stream.concat(
                        Stream.of(ClusterConfig.CENTER),
                        IntStream.range(1, regions.size())
                                .limit(MAX_REFERENCE_REGION_COUNT)
                                .mapToObj(offset ->
                                        cellMap.listCells(regions.get((regionIndex + offset) % regions.size())))
                                .map(cells -> cells.get(cellIndex % cells.size())))
                .toList();
    }

    /** Omits a site unless a majority of its voters answer, because a minority of its hosts may have wrong clocks. */
    private Map<String, List<CellClock.Sample>> sampleOtherSites() {
        List<String> otherSites = listReferenceSites();
        return otherSites.stream()
                .gather(Gatherers.mapConcurrent(
                        otherSites.size(),
                        site -> Map.entry(site, sampleVoters(context.config().getVoters(site)))))
                .filter(entry -> 2 * entry.getValue().size()
                        > context.config().getVoters(entry.getKey()).size())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Returns the region time of a cell that serves, and else the median of the site's wall clocks. */
    private static long computeSiteTime(List<CellClock.Sample> samples, long nowNanos) {
        List<CellClock.Sample> validSamples =
                samples.stream().filter(sample -> sample.reading().getIsValid()).toList();
        return validSamples.isEmpty()
                ? computeMedian(samples, ClockReading::getWallMillis, nowNanos)
                : computeMedian(validSamples, ClockReading::getRegionMillis, nowNanos);
    }

    private static long computeMedian(
            List<CellClock.Sample> samples, ToLongFunction<ClockReading> getMillis, long nowNanos) {
        return (long) CellClock.getUpperMedian(samples.stream()
                .map(sample -> getMillis.applyAsLong(sample.reading()) + sample.getAgeMillis(nowNanos))
                .toList());
    }

    private List<CellClock.Sample> sampleVoters(List<NodeConfig> voters) {
        return voters.stream()
                .gather(Gatherers.mapConcurrent(Math.max(1, voters.size()), this::sampleVoter))
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<CellClock.Sample> sampleVoter(NodeConfig voter) {
        var stub = RegionClockServiceGrpc.newBlockingStub(context.channels().getChannel(voter.id(), SAMPLE_TIMEOUT));
        long startNanos = context.timeSource().getMonotonicNanos();
        try {
            ClockReading reading = stub.readClock(ReadClockRequest.getDefaultInstance());
            long roundTripNanos = context.timeSource().getMonotonicNanos() - startNanos;
            // A pause of this process can outlast the deadline without failing the call.
            return roundTripNanos > SAMPLE_TIMEOUT.toNanos()
                    ? Optional.empty()
                    : Optional.of(new CellClock.Sample(reading, startNanos + roundTripNanos / 2));
        } catch (StatusRuntimeException exception) {
            LOG.debug("No clock sample from node={}: {}", voter.id(), exception.getStatus());
            return Optional.empty();
        }
    }
}
