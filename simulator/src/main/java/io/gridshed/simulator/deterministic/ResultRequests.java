package io.gridshed.simulator.deterministic;

import com.google.common.collect.Lists;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.simulator.deterministic.model.Operation;
import io.gridshed.simulator.deterministic.model.ReadingModel;
import io.gridshed.simulator.deterministic.model.ResultModel;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Draws corrections, requests for results and reads of results, and passes what it reads to the model. */
final class ResultRequests extends RequestSource {
    private static final String FILE_HEADER = "device_id,interval_start,interval_seconds,energy_wh\n";
    private static final String EVENT_PATH = "/v1/events/{event_id}/results";
    private static final String REGION_PATH = EVENT_PATH + "/regions/{region}/versions";

    /** By event: the regional versions that the center's newest version lists. */
    private final Map<String, List<RegionalManifest>> listedManifests = new TreeMap<>();

    ResultRequests(Dependencies dependencies) {
        super(dependencies);
    }

    void correctReading() {
        long intervalMillis = SimulationParameters.READING_INTERVAL_SECONDS * 1000L;
        var key = new ReadingModel.Key(
                random.chooseItem(homes).deviceId,
                (context.getNow().toEpochMilli() / intervalMillis - random.nextInt(1, 3)) * intervalMillis);
        int wattHours = random.nextInt(60);
        var operation = new Operation(CENTER, context.getNowMicros());
        model.readings.addCorrection(operation, key, wattHours);
        String file = FILE_HEADER + formatRow(key, wattHours);
        operator.sendUntilAnswered(
                CENTER,
                ApiCall.createCall("POST", ReadingFileReport.CORRECTION_PATH)
                        .withParameter("reason", "dispute")
                        .withBody(file),
                operator.createRequestId(),
                response -> {
                    if (response.parseUploadOutcome(ReadingFileReport.class) == Outcome.ACKNOWLEDGED) {
                        context.observer().countCase(Coverage.READING_CORRECTED);
                        operation.recordResponse(context.getNowMicros(), Outcome.ACKNOWLEDGED, List.of());
                    }
                });
    }

    /** Imports what the present and former devices of a region have uploaded, so that a rebuilt cell gets it again. */
    void importReadings() {
        Set<String> regions = Set.of(random.chooseItem(SimulatedCluster.REGIONS));
        var file = new StringBuilder(FILE_HEADER);
        model.readings.getUploads().forEach((key, upload) -> {
            if (model.registry.findRegions(key.deviceId()).containsAll(regions)) {
                file.append(formatRow(key, upload.wattHours()));
            }
        });
        operator.sendUntilAnswered(
                CENTER,
                ApiCall.createCall("POST", ReadingFileReport.IMPORT_PATH).withBody(file.toString()),
                operator.createRequestId(),
                response -> context.observer()
                        .countCaseIf(
                                response.parseUploadOutcome(ReadingFileReport.class) == Outcome.ACKNOWLEDGED,
                                Coverage.READINGS_IMPORTED));
    }

    /** Requests or only reads an event's result, at the center or at a region. */
    void fetchResult() {
        String method = random.nextBoolean() ? "POST" : "GET";
        String eventId = random.chooseItem(eventIds);
        String site = chooseSite(0.5);
        if (site.equals(CENTER)) {
            fetchEventVersions(method, eventId);
        } else {
            List<String> cells = cluster.getCellMap().listCells(site);
            fetchRegionalVersions(method, eventId, cells.size() == 1 ? site : random.chooseItem(cells));
        }
    }

    /** Also reads each list, so that the model knows which versions a region has, even if it refuses the request. */
    void requestRegionalResults() {
        for (String eventId : listAllEventIds()) {
            for (String region : cluster.listCells()) {
                fetchRegionalVersions("POST", eventId, region);
                fetchRegionalVersions("GET", eventId, region);
            }
        }
    }

    void requestEventResults() {
        listedManifests.clear();
        listAllEventIds().forEach(eventId -> fetchEventVersions("POST", eventId));
    }

    List<RegionalManifest> listSettledManifests() {
        return listedManifests.values().stream().flatMap(List::stream).toList();
    }

    private List<String> listAllEventIds() {
        return cluster.readCenterState(
                state -> state.getEvents().listNewestEvents(Long.MAX_VALUE, Integer.MAX_VALUE).reversed().stream()
                        .map(EventRecord::getEventId)
                        .toList());
    }

    private void fetchEventVersions(String method, String eventId) {
        long sentMicros = context.getNowMicros();
        ApiCall call = ApiCall.createCall(method, EVENT_PATH).withParameter("event_id", eventId);
        if (method.equals("POST")) {
            operator.sendOnce(CENTER, call, operator.createRequestId(), _ -> fetchEventVersions("GET", eventId));
            return;
        }
        operator.fetchJson(CENTER, call, ResultResponses.Versions.class, response -> {
            model.results.checkVersions(
                    new ResultModel.Chain(eventId, CENTER),
                    Lists.transform(response.versions(), ResultVersion::event),
                    sentMicros,
                    context.getNowMicros());
            if (!response.versions().isEmpty()) {
                List<RegionalManifest> manifests =
                        Lists.transform(response.versions().getLast().regions(), PublishedManifest::manifest);
                listedManifests.put(eventId, manifests);
                manifests.stream()
                        .filter(manifest -> !model.results.hasRows(manifest))
                        .forEach(manifest -> fetchRows(CENTER, manifest, 0));
            }
        });
    }

    private void fetchRegionalVersions(String method, String eventId, String cell) {
        String region = cluster.getCellMap().getRegion(cell);
        long sentMicros = context.getNowMicros();
        context.observer()
                .countCaseIf(
                        method.equals("POST")
                                && cluster.getCellState(cell)
                                        .getEventHistory()
                                        .getSealedEvents()
                                        .findKey(eventId)
                                        .isPresent(),
                        Coverage.SEALED_EVENT_RESULT_REQUESTED);
        operator.fetchJson(
                region,
                ApiCall.createCall(method, REGION_PATH)
                        .withParameter("event_id", eventId)
                        .withParameter("region", region)
                        .withParameter("cell", cell),
                ResultResponses.RegionalVersions.class,
                response -> {
                    model.results.checkVersions(
                            new ResultModel.Chain(eventId, cell),
                            response.versions(),
                            sentMicros,
                            context.getNowMicros());
                    context.observer().countCaseIf(response.versions().size() > 1, Coverage.RESULT_RESTATED);
                    if (!response.versions().isEmpty()) {
                        fetchRows(
                                region,
                                response.versions().getLast().manifest(),
                                method.equals("POST") ? sentMicros : 0);
                    }
                });
    }

    /** A simulated region has one page of rows. */
    private void fetchRows(String site, RegionalManifest manifest, long requestedMicros) {
        ApiCall call = ApiCall.createCall("GET", REGION_PATH + "/{version}/pages/{page}/evidence")
                .withParameter("event_id", manifest.eventId())
                .withParameter("region", manifest.region())
                .withParameter("cell", manifest.resolveCell())
                .withParameter("version", manifest.version())
                .withParameter("page", 0);
        operator.fetchJson(
                site,
                call,
                ResultResponses.Evidence.class,
                evidence -> model.results.checkRows(manifest, evidence, requestedMicros, context.getNowMicros()));
    }

    private static String formatRow(ReadingModel.Key key, int wattHours) {
        return "%s,%s,%d,%d\n"
                .formatted(
                        key.deviceId(),
                        Instant.ofEpochMilli(key.startMillis()),
                        SimulationParameters.READING_INTERVAL_SECONDS,
                        wattHours);
    }
}
