package io.gridshed.simulator.deterministic;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.api.format.Mappers;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.EventRound;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RoundRecord;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import org.roaringbitmap.RoaringBitmap;

/** Adds the cells' committed rounds and stored readings to the history, at the end of a run. */
record FinalStateRecorder(SimulationContext context, SimulatedCluster cluster, List<SimulatedHome> homes) {
    private static final long INTERVAL_MILLIS = SimulationParameters.READING_INTERVAL_SECONDS * 1000L;
    /** The event identifier and region of the result rows, which cover all readings of all regions. */
    private static final String ALL_READINGS = "all-readings";

    /** The readings that one node of a region has stored. */
    private record StoredReadings(DeviceRegistry registry, ReadingBlock block) {
        OptionalInt findWattHours(String deviceId, int intervalOffset) {
            int deviceIndex = registry.findDeviceIndex(deviceId);
            return deviceIndex == DeviceIdTable.NOT_FOUND || block.getFlags(deviceIndex, intervalOffset) == 0
                    ? OptionalInt.empty()
                    : OptionalInt.of(block.getEnergyWattHours(deviceIndex, intervalOffset));
        }
    }

    void recordRounds() {
        for (String region : SimulatedCluster.REGIONS) {
            RegionStateMachine state = cluster.getCellPrograms(region).getFirst().state;
            for (RegionEvent event : state.getEvents()) {
                for (EventRound round : event.rounds()) {
                    AssignmentChange change = round.change();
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
    }

    /**
     * Records each interval as a result version with a row per device, which is the form that the checker of P7 reads.
     * That checker lets a moved device lack readings, so their loss is reported here.
     */
    void recordReadings() {
        long startMillis = EventQueue.START_MICROS / 1000;
        int intervalCount = (int) ((context.getNowMicros() / 1000 - startMillis) / INTERVAL_MILLIS) + 1;
        List<StoredReadings> stores = SimulatedCluster.REGIONS.stream()
                .map(region -> readStore(region, startMillis, startMillis + intervalCount * INTERVAL_MILLIS))
                .toList();
        for (int offset = 0; offset < intervalCount; offset++) {
            long intervalStartMillis = startMillis + offset * INTERVAL_MILLIS;
            String versionId = ALL_READINGS + "-" + offset;
            recordManifest(versionId, intervalStartMillis);
            for (SimulatedHome home : homes) {
                OptionalInt wattHours = findWattHours(stores, home.deviceId, offset);
                context.history()
                        .appendRecord(
                                HistoryFile.RESULT_ROWS,
                                new ResultRowRecord(
                                        versionId,
                                        ALL_READINGS,
                                        1,
                                        home.deviceId,
                                        null,
                                        (long) wattHours.orElse(0),
                                        wattHours.isPresent() ? 1 : 0));
                if (wattHours.isEmpty()
                        && home.getAcknowledgedReadings().stream()
                                .anyMatch(reading -> reading.intervalStartMillis() == intervalStartMillis)) {
                    context.observer()
                            .reportViolation(
                                    "No region has the acknowledged reading of device_id=%s at interval_start_ms=%d"
                                            .formatted(home.deviceId, intervalStartMillis));
                }
            }
        }
    }

    private StoredReadings readStore(String region, long startMillis, long endMillis) {
        CellProgram node = context.random().chooseItem(cluster.getCellPrograms(region));
        DeviceRegistry registry = node.state.getRegistry();
        return new StoredReadings(
                registry,
                node.readings.read(
                        new ReadingQuery(Long.MAX_VALUE, 0, registry.getDeviceCount(), startMillis, endMillis)));
    }

    private static OptionalInt findWattHours(List<StoredReadings> stores, String deviceId, int intervalOffset) {
        return stores.stream()
                .flatMapToInt(store -> store.findWattHours(deviceId, intervalOffset).stream())
                .findFirst();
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

    private static List<String> listDeviceIds(RegionStateMachine state, RoaringBitmap devices) {
        return devices.stream().mapToObj(state.getRegistry()::getDeviceId).toList();
    }
}
