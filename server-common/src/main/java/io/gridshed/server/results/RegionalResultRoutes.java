package io.gridshed.server.results;

import com.google.protobuf.ByteString;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.results.ResultPaths;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.results.proto.PageView;
import io.gridshed.server.results.proto.ProofRequest;
import io.gridshed.server.results.proto.ReadPageRequest;
import io.gridshed.settlement.results.DeviceProof;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes for one cell's versions. The center serves them for every cell, and a cell for those of its region. */
public final class RegionalResultRoutes {

    private static final int PRECEDING_VERSION = -1;

    private final CellResolver cells;
    private final Function<String, CellResultsClient> regionClients;

    private final ListedHashes listedHashes;
    private final Auditor auditor;

    /** Finds the one cell that a request addresses. */
    @FunctionalInterface
    public interface CellResolver {
        /** Throws if {@code region} has several cells and {@code cell} is none of them, or if this node does not serve the region. */
        String resolveCell(String eventId, String region, @Nullable String cell);
    }

    /** Runs a request for a version, and records it with its outcome. */
    @FunctionalInterface
    public interface Auditor {
        void runRequest(Request request, String cell, ResultRequest body, Supplier<?> requestVersion);
    }

    /** The regional versions that the center has signed for. A rebuilt cell may have lost them. */
    @FunctionalInterface
    public interface ListedHashes {
        /** Returns the manifest hash of a listed version, or an empty string. */
        String findHash(String eventId, String region, int version);
    }

    private RegionalResultRoutes(
            CellResolver cells,
            Function<String, CellResultsClient> regionClients,
            ListedHashes listedHashes,
            Auditor auditor) {
        this.cells = cells;
        this.auditor = auditor;
        this.regionClients = regionClients;
        this.listedHashes = listedHashes;
    }

    public static List<Route> createRoutes(
            CellResolver cells, Function<String, CellResultsClient> regionClients, ListedHashes listedHashes) {
        return createRoutes(cells, regionClients, listedHashes, (_, _, _, requestVersion) -> {
            var _ = requestVersion.get();
        });
    }

    /** @param regionClients returns a cell's client */
    public static List<Route> createRoutes(
            CellResolver cells,
            Function<String, CellResultsClient> regionClients,
            ListedHashes listedHashes,
            Auditor auditor) {
        RegionalResultRoutes routes = new RegionalResultRoutes(cells, regionClients, listedHashes, auditor);
        return List.of(
                defineRoute(
                                "GET",
                                ResultPaths.VERSIONS_PATH,
                                Permission.READ_EVENTS,
                                "List a region's result versions of an event")
                        .respondWithJson(ResultResponses.RegionalVersions.class, routes::listVersions),
                defineRoute(
                                "POST",
                                ResultPaths.VERSIONS_PATH,
                                Permission.REQUEST_RESULTS,
                                "Bring one region's result up to date")
                        .acceptJson(ResultRequest.class)
                        .respondWithJson(ResultResponses.RegionalVersions.class, routes::requestVersion),
                relayJson(
                        defineRoute(
                                        "GET",
                                        ResultPaths.ROWS_PATH,
                                        Permission.READ_READINGS,
                                        "Read a page of result rows")
                                .addQueryParameter("treated_only", "Leave out the control group."),
                        ResultResponses.Rows.class,
                        routes::readRows),
                defineRoute(
                                "GET",
                                ResultPaths.CONTENT_PATH,
                                Permission.READ_READINGS,
                                "Read a page of result rows in their compact, signed form")
                        .respondWithStream(MediaTypes.ZSTANDARD, routes::writeContent),
                relayJson(
                        defineRoute(
                                "GET",
                                ResultPaths.EVIDENCE_PATH,
                                Permission.READ_READINGS,
                                "Read a page of rows with their readings"),
                        ResultResponses.Evidence.class,
                        request -> routes.readPage(request, PageView.PAGE_VIEW_EVIDENCE, 0)),
                relayJson(
                        defineRoute(
                                        "GET",
                                        ResultPaths.CHANGES_PATH,
                                        Permission.READ_READINGS,
                                        "List the devices of a page that changed")
                                .addQueryParameter(
                                        "base_version", "The version to compare with; by default the preceding one."),
                        ResultResponses.Changes.class,
                        routes::readChanges),
                relayJson(
                        defineRoute(
                                        "GET",
                                        ResultPaths.PROOF_PATH,
                                        Permission.READ_READINGS,
                                        "Read the proof of one device's row")
                                .addQueryParameter("device_id", "The device. Required."),
                        DeviceProof.class,
                        routes::readProof));
    }

    private static Route.Builder defineRoute(String method, String path, Permission permission, String summary) {
        return Route.defineRoute(method, path, permission, summary)
                .addQueryParameter("cell", "The cell whose chain is meant. Required if the region has several.");
    }

    private static Route relayJson(Route.Builder route, Class<?> responseType, Function<Request, ByteString> readJson) {
        return route.respondWith(
                new Route.Content(MediaTypes.JSON, responseType),
                (request, output) -> ResultEncoding.decompressTo(readJson.apply(request), output));
    }

    private ResultResponses.RegionalVersions listVersions(Request request) {
        return new ResultResponses.RegionalVersions(getClient(request).listVersions(getEventId(request)));
    }

    private ResultResponses.RegionalVersions requestVersion(Request request) throws IOException {
        CellResultsClient client = getClient(request);
        ResultRequest body = request.readJson(ResultRequest.class);
        auditor.runRequest(
                request,
                getCell(request),
                body,
                () -> client.requestVersion(VersionRequests.createRequest(body, request)));
        return listVersions(request);
    }

    private ByteString readRows(Request request) {
        boolean isTreatedOnly = request.getBooleanQueryParameter("treated_only");
        return readPage(request, isTreatedOnly ? PageView.PAGE_VIEW_TREATED_ROWS : PageView.PAGE_VIEW_ROWS, 0);
    }

    private ByteString readChanges(Request request) {
        int baseVersion = request.findIntegerQueryParameter("base_version", 0, getVersion(request))
                .map(Long::intValue)
                .orElse(PRECEDING_VERSION);
        return readPage(request, PageView.PAGE_VIEW_CHANGES, baseVersion);
    }

    private ByteString readPage(Request request, PageView view, int baseVersion) {
        return getClient(request).readPageJson(createPageRequest(request, view, baseVersion));
    }

    private void writeContent(Request request, OutputStream output) throws IOException {
        getClient(request)
                .readPageContent(createPageRequest(request, PageView.PAGE_VIEW_CONTENT, 0))
                .writeTo(output);
    }

    private ReadPageRequest createPageRequest(Request request, PageView view, int baseVersion) {
        return ReadPageRequest.newBuilder()
                .setEventId(getEventId(request))
                .setVersion(getVersion(request))
                .setPageIndex((int) request.getIntegerPathParameter("page", 0, Integer.MAX_VALUE))
                .setView(view)
                .setBaseVersion(baseVersion)
                .setExpectedHash(findListedHash(request))
                .build();
    }

    private ByteString readProof(Request request) {
        String deviceId = request.findQueryParameter("device_id")
                .orElseThrow(() -> new InvalidInputException("device_id is required"));
        return getClient(request)
                .readProofJson(ProofRequest.newBuilder()
                        .setEventId(getEventId(request))
                        .setVersion(getVersion(request))
                        .setDeviceId(deviceId)
                        .setExpectedHash(findListedHash(request))
                        .build());
    }

    private String findListedHash(Request request) {
        return listedHashes.findHash(getEventId(request), getCell(request), getVersion(request));
    }

    private CellResultsClient getClient(Request request) {
        return regionClients.apply(getCell(request));
    }

    private String getCell(Request request) {
        return cells.resolveCell(
                getEventId(request),
                request.getPathParameter("region"),
                request.findQueryParameter("cell").orElse(null));
    }

    private static String getEventId(Request request) {
        return request.getPathParameter("event_id");
    }

    private static int getVersion(Request request) {
        return (int) request.getIntegerPathParameter("version", 1, Integer.MAX_VALUE);
    }
}
