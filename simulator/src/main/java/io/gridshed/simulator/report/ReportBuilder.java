package io.gridshed.simulator.report;

import com.google.common.collect.Maps;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RecordedDevices;
import io.gridshed.simulator.history.RunRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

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
        requests = RequestAttempts.groupAttempts(history.readRecords(HistoryFile.OPERATOR));
        outages = new LinkOutages(devices.getCount());
    }

    /** @param violationCount the result of the history check */
    public static Report buildReport(HistoryReader history, long violationCount) {
        var builder = new ReportBuilder(history);
        builder.readRounds();
        history.listFiles(HistoryTables.DEVICE_LOG).parallelStream()
                .forEach(file -> history.forEachRow(HistoryTables.DEVICE_LOG, file, builder::recordRow));
        return new Report(
                builder.run.name(),
                builder.run.seed(),
                builder.devices.getCount(),
                violationCount,
                builder.buildSteps(),
                builder.buildEvents(),
                BacklogReporter.buildBacklog(history, builder.devices, builder.outages),
                builder.buildStatusLatency(),
                history.readRecords(HistoryFile.SIMULATOR));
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
        } else if (command != null) {
            events.values().forEach(event -> event.recordRow(device, kind, command));
            if (kind == DeviceLogKind.APPLIED || kind == DeviceLogKind.CONFIRMED) {
                steps.forEach(step -> step.recordRow(device, row, command));
            }
        }
    }

    private List<Report.Step> buildSteps() {
        return steps.parallelStream()
                .map(step -> step.buildStep(
                        run, outages, Objects.requireNonNull(events.get(step.getEventId())), devices.getCount()))
                .toList();
    }

    private Map<String, Report.StatusLatency> buildStatusLatency() {
        Map<String, Samples> latencies = new TreeMap<>();
        history.forEachRecord(
                HistoryFile.STATUS_LATENCY,
                request -> latencies
                        .computeIfAbsent(request.subject(), _ -> new Samples())
                        .addValue((request.receivedMicros() - request.sentMicros()) / 1e6));
        return new TreeMap<>(Maps.transformValues(
                latencies,
                samples -> new Report.StatusLatency(
                        samples.getCount(),
                        Objects.requireNonNull(samples.getPercentile(50)),
                        Objects.requireNonNull(samples.getPercentile(99)))));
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
