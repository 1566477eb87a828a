package io.gridshed.simulator.report;

import static java.util.Objects.requireNonNull;

import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.RecordedDevices;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the rows of one partition into its {@link DeviceMeasures}. */
final class PartitionMeasurer {
    private final HistorySource history;
    private final List<RequestAttempts> requests;
    private final RecordedDevices devices;
    private final LinkOutages outages;
    private final Map<String, EventDevices> events = new HashMap<>();
    private final List<StepReach> steps = new ArrayList<>();

    PartitionMeasurer(HistorySource history, List<RequestAttempts> requests) {
        this.history = history;
        this.requests = requests;
        devices = new RecordedDevices(history);
        outages = new LinkOutages(devices.getCount());
    }

    DeviceMeasures measureDevices(long runEndMicros) {
        readRounds();
        history.forEachRow(HistoryTables.DEVICE_LOG, this::recordRow);
        history.forEachRecord(HistoryFile.RESULT_ROWS, row -> {
            EventDevices event = events.get(row.eventId());
            if (event != null && !row.isControl()) {
                event.recordResultRow(devices.getIndex(row.deviceId()));
            }
        });
        var measures = new DeviceMeasures();
        measures.deviceCount = devices.getCount();
        for (StepReach step : steps) {
            measures.steps.add(step.collectSamples(devices, outages, requireNonNull(events.get(step.getEventId()))));
        }
        events.forEach((eventId, event) -> measures.events.put(eventId, event.countDevices()));
        history.forEachRow(
                HistoryTables.RECONNECTS,
                row -> measures.backlog.recordRow(row, devices.getIndex(row.deviceId()), outages, runEndMicros));
        history.forEachRow(
                HistoryTables.OUTAGE_RETURNS,
                row -> measures.outageReturns.recordRow(
                        row,
                        outages.findNextDownMicros(devices.getIndex(row.deviceId()), row.linkUpMicros()),
                        runEndMicros));
        return measures;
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
}
