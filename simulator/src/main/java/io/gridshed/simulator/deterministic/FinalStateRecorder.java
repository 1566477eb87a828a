package io.gridshed.simulator.deterministic;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.cellstate.EventRound;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.files.format.Mappers;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.deterministic.model.ReadingModel;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.history.AcknowledgedReadingsRow;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RoundRecord;
import java.time.Instant;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Adds the cells' committed rounds and stored readings to the history, at the end of a run. */
record FinalStateRecorder(SimulationContext context, SimulatedCluster cluster, List<SimulatedHome> homes) {
    private static final long INTERVAL_MILLIS = SimulationParameters.READING_INTERVAL_SECONDS * 1000L;
    /** The event identifier and region of the result rows, which cover all readings of all regions. */
    private static final String ALL_READINGS = "all-readings";

    /** The readings that one node of a region has stored. */
    private record StoredReadings(DeviceRegistry registry, ReadingBlock block) {
        boolean isOwner(String deviceId, long startMillis) {
            int deviceIndex = registry.findDeviceIndex(deviceId);
            return deviceIndex != DeviceIdTable.NOT_FOUND && registry.isOwnedAt(deviceIndex, startMillis);
        }

        boolean hasReading(String deviceId, int intervalOffset) {
            int deviceIndex = registry.findDeviceIndex(deviceId);
            return deviceIndex != DeviceIdTable.NOT_FOUND && block.getFlags(deviceIndex, intervalOffset) != 0;
        }

        int getWattHours(String deviceId, int intervalOffset) {
            return block.getEnergyWattHours(registry.findDeviceIndex(deviceId), intervalOffset);
        }
    }

    void recordRounds(String region) {
        CellStateMachine state = cluster.getCellState(region);
        for (CellEvent event : state.getEventHistory().listEvents(0, Long.MAX_VALUE)) {
            checkRevisions(region, event);
            for (EventRound round : event.rounds()) {
                AssignmentChange change = round.change();
                long resumeLogIndex = event.getSpec().getPosition().getOccurrenceLogIndex();
                context.observer()
                        .countCaseIf(
                                resumeLogIndex != 0
                                        && change.logIndex() > resumeLogIndex
                                        && !change.addedDevices().isEmpty(),
                                Coverage.ROUND_ADDED_DEVICES_AFTER_GAP);
                context.history()
                        .appendRecord(
                                HistoryFile.ROUNDS,
                                new RoundRecord(
                                        event.getEventId(),
                                        region,
                                        round.roundNumber(),
                                        round.eventRevision(),
                                        change.epoch(),
                                        change.logIndex(),
                                        change.timeMillis() * 1000,
                                        listDeviceIds(state, change.addedDevices()),
                                        listDeviceIds(state, change.releasedDevices())));
            }
        }
    }

    /** Tells the model which readings the nodes of a lost cell had stored, of the devices whose syncs carry readings. */
    void recordLostReadings(String region) {
        long startMillis = EventQueue.START_MICROS / 1000;
        int intervalCount = (int) ((context.getNowMicros() / 1000 - startMillis) / INTERVAL_MILLIS) + 1;
        for (CellProgram node : cluster.getCellPrograms(region)) {
            StoredReadings store = readStore(node, startMillis, startMillis + intervalCount * INTERVAL_MILLIS);
            for (SimulatedHome home : homes) {
                for (int offset = 0; offset < intervalCount; offset++) {
                    if (home.carriesReadings() && store.hasReading(home.deviceId, offset)) {
                        var key = new ReadingModel.Key(home.deviceId, startMillis + offset * INTERVAL_MILLIS);
                        context.model().readings.addLostReading(key);
                    }
                }
            }
        }
    }

    /**
     * Records each interval as a result version with a row per device, which is the form that the checker of P7 reads.
     * That checker lets a moved device lack readings, so this also checks that the owner has each.
     */
    void recordReadings() {
        long startMillis = EventQueue.START_MICROS / 1000;
        int intervalCount = (int) ((context.getNowMicros() / 1000 - startMillis) / INTERVAL_MILLIS) + 1;
        List<StoredReadings> stores = cluster.listCells().stream()
                .map(region -> context.random().chooseItem(cluster.getCellPrograms(region)))
                .map(node -> readStore(node, startMillis, startMillis + intervalCount * INTERVAL_MILLIS))
                .toList();
        for (int offset = 0; offset < intervalCount; offset++) {
            long intervalStartMillis = startMillis + offset * INTERVAL_MILLIS;
            String versionId = ALL_READINGS + "-" + offset;
            recordManifest(versionId, intervalStartMillis);
            for (SimulatedHome home : homes) {
                int intervalOffset = offset;
                List<StoredReadings> holders = stores.stream()
                        .filter(store -> store.hasReading(home.deviceId, intervalOffset))
                        .toList();
                var key = new ReadingModel.Key(home.deviceId, intervalStartMillis);
                ReadingModel.Upload upload =
                        context.model().readings.getDurableUploads().get(key);
                checkOwnership(key, stores, holders, upload != null);
                if (context.model().readings.mayBeReplaced(key)) {
                    continue;
                }
                if (upload != null) {
                    recordAcknowledgement(key, upload);
                }
                long wattHours = holders.stream()
                        .mapToLong(store -> store.getWattHours(home.deviceId, intervalOffset))
                        .sum();
                context.history()
                        .appendRecord(
                                HistoryFile.RESULT_ROWS,
                                new ResultRowRecord(
                                        versionId, ALL_READINGS, 1, home.deviceId, null, wattHours, holders.size()));
            }
        }
    }

    /** An event that has reached its end takes no later one, which would curtail its devices again. */
    private void checkRevisions(String region, CellEvent event) {
        for (int index = 1; index < event.revisions().size(); index++) {
            long endMillis = EventSteps.getWholeSpec(
                            event.revisions().get(index - 1).spec())
                    .getEndMillis();
            EventRevision revision = event.revisions().get(index);
            if (revision.cancelMillis() == 0
                    && EventSteps.getWholeSpec(revision.spec()).getEndMillis() > endMillis) {
                context.observer()
                        .checkModelCase(
                                Promise.P5,
                                revision.timeMillis() < endMillis,
                                () -> "region=%s extended event_id=%s at time_ms=%d, after its end_ms=%d"
                                        .formatted(region, event.getEventId(), revision.timeMillis(), endMillis));
            }
        }
    }

    private void recordAcknowledgement(ReadingModel.Key key, ReadingModel.Upload upload) {
        context.history()
                .appendRow(
                        HistoryTables.ACKNOWLEDGED_READINGS,
                        new AcknowledgedReadingsRow(
                                upload.acknowledgedMicros(),
                                key.deviceId(),
                                key.startMillis() / 1000,
                                SimulationParameters.READING_INTERVAL_SECONDS,
                                1,
                                upload.wattHours()));
    }

    /** Every interval has exactly one owner, and only that region has its reading. */
    private void checkOwnership(
            ReadingModel.Key key, List<StoredReadings> stores, List<StoredReadings> holders, boolean isDurable) {
        List<StoredReadings> owners = stores.stream()
                .filter(store -> store.isOwner(key.deviceId(), key.startMillis()))
                .toList();
        if (owners.size() != 1 || !(holders.equals(owners) || (holders.isEmpty() && !isDurable))) {
            context.observer()
                    .reportViolation("%s is not stored at its one owner alone: owner_count=%d holder_count=%d"
                            .formatted(key, owners.size(), holders.size()));
        }
    }

    private static StoredReadings readStore(CellProgram node, long startMillis, long endMillis) {
        DeviceRegistry registry = node.getState().getRegistry();
        return new StoredReadings(
                registry,
                node.getReadings()
                        .readBlock(
                                new ReadingQuery(Long.MAX_VALUE, 0, registry.getDeviceCount(), startMillis, endMillis)
                                        .withAppliedIndexes()));
    }

    private void recordManifest(String versionId, long startMillis) {
        JsonNode window = Mappers.JSON
                .createObjectNode()
                .put("window_start", Instant.ofEpochMilli(startMillis).toString())
                .put(
                        "window_end",
                        Instant.ofEpochMilli(startMillis + INTERVAL_MILLIS).toString());
        long nowMicros = context.getNowMicros();
        context.history()
                .appendRecord(
                        HistoryFile.RESULTS,
                        new ResultRecord(nowMicros, nowMicros, versionId, ALL_READINGS, 1, "", null, 0, window));
    }

    private static List<String> listDeviceIds(CellStateMachine state, RoaringBitmap devices) {
        return devices.stream().mapToObj(state.getRegistry()::getDeviceId).toList();
    }
}
