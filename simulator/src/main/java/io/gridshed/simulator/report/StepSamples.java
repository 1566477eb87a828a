package io.gridshed.simulator.report;

import com.google.common.collect.Maps;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RunCells;
import io.gridshed.simulator.history.RunRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reach times of one request, among the devices of some partitions. */
final class StepSamples {
    final Map<String, Double> firstAppliedSecondsByCell = new HashMap<>();
    int notReleasedCount;

    private final ReachSamples fleetSamples = new ReachSamples();
    private final Map<String, ReachSamples> cellSamples = new HashMap<>();
    private final Map<String, ReachSamples> linkSamples = new HashMap<>();
    private final Map<String, ReachSamples> transportSamples = new HashMap<>();
    private final Map<String, ReachSamples> cellAppliedSamples = new HashMap<>();

    /**
     * What all steps of a run are measured against.
     *
     * @param nodeStartMicros when server processes were started
     */
    record RunContext(RunRecord run, NavigableSet<Long> nodeStartMicros, CostReporter costs) {}

    void addDevice(
            String cell, String transport, String linkClass, double seconds, double appliedSeconds, boolean isOnline) {
        fleetSamples.addDevice(seconds, isOnline);
        cellSamples.computeIfAbsent(cell, _ -> new ReachSamples()).addDevice(seconds, isOnline);
        cellAppliedSamples.computeIfAbsent(cell, _ -> new ReachSamples()).addDevice(appliedSeconds, isOnline);
        transportSamples.computeIfAbsent(transport, _ -> new ReachSamples()).addDevice(seconds, isOnline);
        linkSamples.computeIfAbsent(linkClass, _ -> new ReachSamples()).addDevice(seconds, isOnline);
    }

    void addSamples(StepSamples other) {
        other.firstAppliedSecondsByCell.forEach(
                (cell, seconds) -> firstAppliedSecondsByCell.merge(cell, seconds, Math::min));
        notReleasedCount += other.notReleasedCount;
        fleetSamples.addSamples(other.fleetSamples);
        addGroups(cellSamples, other.cellSamples);
        addGroups(linkSamples, other.linkSamples);
        addGroups(transportSamples, other.transportSamples);
        addGroups(cellAppliedSamples, other.cellAppliedSamples);
    }

    private static void addGroups(Map<String, ReachSamples> groups, Map<String, ReachSamples> otherGroups) {
        otherGroups.forEach((name, samples) -> groups.merge(name, samples, ReachSamples::addSamples));
    }

    Report.Step buildStep(RequestAttempts request, RunContext context) {
        long sentMicros = request.getSentMicros();
        linkSamples.remove("");
        transportSamples.remove("");
        Map<String, Report.Reach> transports =
                new TreeMap<>(Maps.transformValues(transportSamples, ReachSamples::buildReach));
        Map<String, Double> p95SecondsByTransport = new TreeMap<>();
        transports.forEach((name, reach) -> p95SecondsByTransport.compute(name, (_, _) -> reach.p95Seconds()));
        Report.Reach fleet = fleetSamples.buildReach();
        RunCells runCells = context.run().getCells();
        Map<String, Report.Reach> cells = new TreeMap<>(Maps.transformValues(cellSamples, ReachSamples::buildReach));
        Map<String, Report.Reach> regions = buildRegions(cellSamples, runCells);
        Map<String, Report.Reach> appliedRegions = buildRegions(cellAppliedSamples, runCells);
        Map<String, Double> firstAppliedSecondsByRegion = new HashMap<>();
        firstAppliedSecondsByCell.forEach(
                (cell, seconds) -> firstAppliedSecondsByRegion.merge(runCells.getRegion(cell), seconds, Math::min));
        Double firstAppliedSeconds = findMaximum(firstAppliedSecondsByRegion, seconds -> seconds);
        Double worstCellP95Seconds = findMaximum(cells, Report.Reach::p95Seconds);
        Double worstP95Seconds = findMaximum(regions, Report.Reach::p95Seconds);
        Double worstP99Seconds = findMaximum(regions, Report.Reach::p99Seconds);
        return new Report.Step(
                getAtSeconds(request, context.run()),
                request.first().action(),
                request.getEventId(),
                request.answer().outcome(),
                (request.answer().receivedMicros() - sentMicros) / 1e6,
                fleet.selectedCount(),
                fleet.onlineCount(),
                firstAppliedSeconds,
                findMaximum(appliedRegions, Report.Reach::p95Seconds),
                findMaximum(appliedRegions, Report.Reach::p99Seconds),
                findMaximum(cellAppliedSamples, ReachSamples::getMaximumSeconds),
                fleet.p50Seconds(),
                fleet.p95Seconds(),
                fleet.p99Seconds(),
                findRegionWithP95(regions, worstP95Seconds),
                worstP95Seconds,
                worstP99Seconds,
                findRegionWithP95(cells, worstCellP95Seconds),
                findMaximum(firstAppliedSecondsByCell, seconds -> seconds),
                worstCellP95Seconds,
                findMaximum(cells, Report.Reach::p99Seconds),
                fleet.confirmedFractionAt60Seconds(),
                request.hasAction(OperatorRecord.CANCEL_EVENT) && request.mayHaveEffect() ? notReleasedCount : null,
                regions,
                Maps.filterKeys(cells, runCells.regionByCell()::containsKey),
                new TreeMap<>(Maps.transformValues(linkSamples, ReachSamples::buildReach)),
                transports,
                p95SecondsByTransport,
                firstAppliedSeconds == null || worstP95Seconds == null || worstP99Seconds == null
                        ? null
                        : findPowerReturn(request, context, firstAppliedSeconds, worstP95Seconds, worstP99Seconds),
                context.costs().buildStep(sentMicros, fleetSamples.getConfirmedCount()));
    }

    private static Map<String, Report.Reach> buildRegions(Map<String, ReachSamples> samplesByCell, RunCells cells) {
        Map<String, ReachSamples> samplesByRegion = new HashMap<>();
        samplesByCell.forEach((cell, samples) -> samplesByRegion
                .computeIfAbsent(cells.getRegion(cell), _ -> new ReachSamples())
                .addSamples(samples));
        return new TreeMap<>(Maps.transformValues(samplesByRegion, ReachSamples::buildReach));
    }

    /** The request waited for power if a node started after it was sent and before it had reached every region. */
    private static Report.@Nullable PowerReturn findPowerReturn(
            RequestAttempts request,
            RunContext context,
            double firstAppliedSeconds,
            double worstP95Seconds,
            double worstP99Seconds) {
        Long startMicros = context.nodeStartMicros().ceiling(request.getSentMicros());
        if (startMicros == null) {
            return null;
        }
        double waitSeconds = (startMicros - request.getSentMicros()) / 1e6;
        return waitSeconds > firstAppliedSeconds
                ? null
                : new Report.PowerReturn(
                        (startMicros - context.run().startMicros()) / 1e6,
                        worstP95Seconds - waitSeconds,
                        worstP99Seconds - waitSeconds);
    }

    private static Number getAtSeconds(RequestAttempts request, RunRecord run) {
        double seconds = Objects.requireNonNullElse(
                request.first().atSeconds(), (request.getSentMicros() - run.startMicros()) / 1e6);
        if (seconds == Math.rint(seconds)) {
            return (long) seconds;
        }
        return seconds;
    }

    private static @Nullable String findRegionWithP95(Map<String, Report.Reach> regions, @Nullable Double seconds) {
        return regions.entrySet().stream()
                .filter(entry ->
                        seconds != null && seconds.equals(entry.getValue().p95Seconds()))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    private static <T> @Nullable Double findMaximum(Map<String, T> regions, Function<T, @Nullable Double> getSeconds) {
        return regions.values().stream()
                .flatMap(region -> Stream.ofNullable(getSeconds.apply(region)))
                .max(Double::compare)
                .orElse(null);
    }
}
