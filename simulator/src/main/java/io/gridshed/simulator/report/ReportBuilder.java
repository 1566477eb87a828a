package io.gridshed.simulator.report;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RecordedDevices;
import io.gridshed.simulator.history.RunRecord;
import io.gridshed.simulator.history.SimulatorRecord;
import io.gridshed.simulator.history.StartupRecord;
import io.gridshed.simulator.history.StatusLatencyRecord;
import io.gridshed.simulator.scenario.FeederEvents;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** Computes a {@link Report} from a history alone, in one parallel pass over the device logs. */
public final class ReportBuilder {
    private final HistoryReader history;
    private final RunRecord run;
    private final RecordedDevices devices;
    private final List<RequestAttempts> requests;
    private final LinkOutages outages;
    private final Map<String, EventDevices> events = new LinkedHashMap<>();
    private final List<StepReach> steps = new ArrayList<>();

    private ReportBuilder(HistoryReader history) {
        this.history = history;
        run = history.readRun();
        devices = new RecordedDevices(history);
        requests = RequestAttempts.groupAttempts(history.readRecords(HistoryFile.OPERATOR)).stream()
                .filter(request -> !request.getEventId().startsWith(FeederEvents.EVENT_ID_PREFIX))
                .toList();
        outages = new LinkOutages(devices.getCount());
    }

    /** @param violationCount the result of the history check */
    public static Report buildReport(HistoryReader history, long violationCount) {
        return readHistory(history).assembleReport(violationCount);
    }

    /** Does the part of {@link #buildReport} that can run beside the history check. */
    public static ReportBuilder readHistory(HistoryReader history) {
        var builder = new ReportBuilder(history);
        builder.readRounds();
        history.listFiles(HistoryTables.DEVICE_LOG).parallelStream()
                .forEach(file -> history.forEachRow(HistoryTables.DEVICE_LOG, file, builder::recordRow));
        return builder;
    }

    public Report assembleReport(long violationCount) {
        List<SimulatorRecord> simulators = history.readRecords(HistoryFile.SIMULATOR);
        long endMicros = simulators.stream()
                .mapToLong(SimulatorRecord::endMicros)
                .min()
                .orElse(run.startMicros() + Math.round(run.durationSeconds() * 1e6));
        var reconnects = new BacklogReporter(devices, outages, endMicros);
        history.forEachRow(HistoryTables.RECONNECTS, reconnects::recordRow);
        var outageReturns = new OutageReporter(devices, outages, endMicros);
        history.forEachRow(HistoryTables.OUTAGE_RETURNS, outageReturns::recordRow);
        var idlePeriods = new IdlePeriods(history, run, endMicros, requests);
        reconnects.excludeStorms(idlePeriods);
        NavigableSet<Long> nodeStartMicros = readNodeStarts();
        nodeStartMicros
                .tailSet(run.startMicros())
                .forEach(startMicros -> idlePeriods.addActivity(startMicros, endMicros));
        Range<Long> idlePeriod = idlePeriods.findLongestPeriod();
        var costs = new CostReporter(history);
        return new Report(
                run.name(),
                run.seed(),
                devices.getCount(),
                violationCount,
                buildSteps(new StepReach.RunContext(run, devices, outages, nodeStartMicros, costs)),
                buildEvents(),
                reconnects.buildBacklog(),
                outageReturns.buildReturns(),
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

    private void readRounds() {
        List<Round> rounds = new ArrayList<>();
        history.forEachRecord(HistoryFile.ROUNDS, record -> rounds.add(Round.fromRecord(record, devices)));
        rounds.sort(Comparator.comparingLong(Round::epoch).thenComparingLong(Round::index));
        for (RequestAttempts request : requests) {
            List<Round> eventRounds = rounds.stream()
                    .filter(round -> round.eventId().equals(request.getEventId()))
                    .toList();
            steps.add(new StepReach(request, eventRounds));
            events.computeIfAbsent(request.getEventId(), eventId -> {
                var event = new EventDevices(eventId, devices.getCount());
                eventRounds.forEach(event::recordRound);
                return event;
            });
        }
    }

    private void recordRow(DeviceLogRow row) {
        DeviceLogKind kind = row.kind();
        if (kind == DeviceLogKind.TRANSMITTED) {
            return;
        }
        int device = devices.getIndex(row.deviceId());
        LoggedCommand command = row.command();
        if (kind == DeviceLogKind.LINK_DOWN || kind == DeviceLogKind.LINK_UP) {
            outages.recordState(device, row.timeMicros(), kind == DeviceLogKind.LINK_UP);
        } else if (kind == DeviceLogKind.OPTED_OUT
                && devices.getTransport(device).equals(ConnectorConfig.VENDOR_CLOUD_KIND)) {
            events.values().forEach(event -> event.recordDroppedCommand(device, row.timeMicros()));
        } else if (command != null) {
            events.values().forEach(event -> event.recordRow(device, kind, command));
            if (kind == DeviceLogKind.APPLIED || kind == DeviceLogKind.CONFIRMED) {
                steps.forEach(step -> step.recordRow(device, row, command));
            }
        }
    }

    private List<Report.Step> buildSteps(StepReach.RunContext context) {
        return steps.parallelStream()
                .map(step -> step.buildStep(context, Objects.requireNonNull(events.get(step.getEventId()))))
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

    private List<Report.Event> buildEvents() {
        Map<String, List<RequestAttempts>> acceptedByEventId = new LinkedHashMap<>();
        for (String eventId : events.keySet()) {
            acceptedByEventId.put(
                    eventId,
                    requests.stream()
                            .filter(request -> request.getEventId().equals(eventId) && request.mayHaveEffect())
                            .dropWhile(request -> !request.hasAction(OperatorRecord.SUBMIT_EVENT))
                            .toList());
        }
        acceptedByEventId.values().removeIf(List::isEmpty);
        var reporter = new EventReporter(history, run, devices, acceptedByEventId);
        return acceptedByEventId.entrySet().stream()
                .map(event -> reporter.buildEvent(event.getValue(), Objects.requireNonNull(events.get(event.getKey()))))
                .toList();
    }
}
