package io.gridshed.simulator.report;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RunCells;
import io.gridshed.simulator.history.RunRecord;
import io.gridshed.simulator.history.SimulatorRecord;
import io.gridshed.simulator.history.StartupRecord;
import io.gridshed.simulator.history.StatusLatencyRecord;
import io.gridshed.simulator.scenario.FeederEvents;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** Computes a {@link Report} from a history alone, whose partitions are measured separately. Thread-safe. */
public final class ReportBuilder {
    private final HistoryReader history;
    private final RunRecord run;

    private final List<RequestAttempts> requests;
    private final List<SimulatorRecord> simulators;
    private final long endMicros;

    /** Reads the small files of {@code history}, and none of its devices' rows. */
    public ReportBuilder(HistoryReader history) {
        this.history = history;
        run = history.readRun();

        requests = RequestAttempts.groupAttempts(RunCells.readAttempts(history)).stream()
                .filter(request -> !request.getEventId().startsWith(FeederEvents.EVENT_ID_PREFIX))
                .toList();
        simulators = history.readRecords(HistoryFile.SIMULATOR);
        endMicros = simulators.stream()
                .mapToLong(SimulatorRecord::endMicros)
                .min()
                .orElse(run.startMicros() + Math.round(run.durationSeconds() * 1e6));
    }

    /** @param partition one of {@link HistorySource#listPartitions} */
    public DeviceMeasures measurePartition(HistorySource partition) {
        return new PartitionMeasurer(partition, requests).measureDevices(endMicros);
    }

    /** @param measures those of all partitions */
    public Report assembleReport(DeviceMeasures measures, long violationCount) {
        var idlePeriods = new IdlePeriods(history, run, endMicros, requests);
        measures.backlog.excludeStorms(idlePeriods, endMicros);
        NavigableSet<Long> nodeStartMicros = readNodeStarts();
        nodeStartMicros
                .tailSet(run.startMicros())
                .forEach(startMicros -> idlePeriods.addActivity(startMicros, endMicros));
        Range<Long> idlePeriod = idlePeriods.findLongestPeriod();
        var costs = new CostReporter(history);
        return new Report(
                run.name(),
                run.seed(),
                measures.deviceCount,
                violationCount,
                buildSteps(measures, new StepSamples.RunContext(run, nodeStartMicros, costs)),
                buildEvents(measures),
                history.readRecords(HistoryFile.PAYMENT_RUNS),
                measures.backlog.buildBacklog(),
                measures.outageReturns.buildReturns(),
                history.readRecords(HistoryFile.STARTUP).stream()
                        .reduce(StartupRecord::addShard)
                        .orElse(null),
                buildStatusLatency(),
                idlePeriod == null ? null : costs.buildIdle(idlePeriod, run.startMicros()),
                costs.buildNodes(idlePeriod),
                simulators);
    }

    /** A restart from outside the run has no fault record, but shows in the node's uptime. */
    private NavigableSet<Long> readNodeStarts() {
        NavigableSet<Long> startMicros = new TreeSet<>();
        history.forEachRecord(HistoryFile.NODE_USAGE, sample -> startMicros.add(sample.computeStartMicros()));
        history.readRecords(HistoryFile.SERVER_FAULTS).stream()
                .filter(fault -> fault.action().equals(ServerStep.RESTART))
                .forEach(fault -> startMicros.add(fault.startedMicros()));
        return startMicros;
    }

    private List<Report.Step> buildSteps(DeviceMeasures measures, StepSamples.RunContext context) {
        return Streams.zip(
                        measures.steps.stream(),
                        requests.stream(),
                        (samples, request) -> samples.buildStep(request, context))
                .toList();
    }

    private Map<String, Report.StatusLatency> buildStatusLatency() {
        return new TreeMap<>(Maps.transformValues(
                Multimaps.index(history.readRecords(HistoryFile.STATUS_LATENCY), StatusLatencyRecord::subject)
                        .asMap(),
                ReportBuilder::summarizeRequests));
    }

    private static Report.StatusLatency summarizeRequests(Collection<StatusLatencyRecord> statusRequests) {
        var samples = new Samples();
        statusRequests.forEach(request -> samples.addValue((request.receivedMicros() - request.sentMicros()) / 1e6));
        return new Report.StatusLatency(
                samples.getCount(),
                (int) statusRequests.stream()
                        .filter(StatusLatencyRecord::hasFailed)
                        .count(),
                Objects.requireNonNull(samples.getPercentile(50)),
                Objects.requireNonNull(samples.getPercentile(99)));
    }

    private List<Report.Event> buildEvents(DeviceMeasures measures) {
        Map<String, List<RequestAttempts>> acceptedByEventId = new LinkedHashMap<>();
        for (String eventId :
                requests.stream().map(RequestAttempts::getEventId).distinct().toList()) {
            acceptedByEventId.put(
                    eventId,
                    requests.stream()
                            .filter(request -> request.getEventId().equals(eventId) && request.mayHaveEffect())
                            .dropWhile(request -> !request.hasAction(OperatorRecord.SUBMIT_EVENT))
                            .toList());
        }
        acceptedByEventId.values().removeIf(List::isEmpty);
        var reporter = new EventReporter(history, run, acceptedByEventId);
        return acceptedByEventId.entrySet().stream()
                .map(event -> reporter.buildEvent(
                        event.getValue(), Objects.requireNonNull(measures.events.get(event.getKey()))))
                .toList();
    }
}
