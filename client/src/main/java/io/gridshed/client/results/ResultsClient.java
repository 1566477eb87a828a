package io.gridshed.client.results;

import com.github.luben.zstd.Zstd;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.settlement.results.DeviceProof;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.results.RowChange;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.SettlementMethod;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result routes of the operator API. Thread-safe; every call blocks, and a failure is a {@link
 * io.gridshed.client.http.ProblemException}.
 */
public final class ResultsClient {
    public static final String NEWEST_VERSIONS_PATH = "/v1/results";
    public static final String EVENT_VERSIONS_PATH = "/v1/events/{event_id}/results";
    public static final String METHOD_PATH = EVENT_VERSIONS_PATH + "/method";
    public static final String VIEW_PATH = EVENT_VERSIONS_PATH + "/views/{method}";
    private static final int CONCURRENT_PAGE_COUNT = 4;

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(4);

    /** Longer than a large region takes to compute a view, because a second request repeats the computation. */
    private static final Duration REQUEST_HEDGE_DELAY = Duration.ofSeconds(30);

    private final OperatorClient client;

    private final Consumer<String> progressListener;

    public ResultsClient(OperatorClient client) {
        this(client, _ -> {});
    }

    /** @param progressListener receives a line of text every few seconds while a version is computed */
    public ResultsClient(OperatorClient client, Consumer<String> progressListener) {
        this.progressListener = progressListener;
        this.client = client;
    }

    /**
     * Returns a version that includes all present data of the reachable regions. It is a new one only if something has
     * changed. The problem has status 409 while the event is running.
     */
    public ResultVersion requestVersion(String eventId, ResultRequest request) {
        return postRequest(EVENT_VERSIONS_PATH, eventId, request);
    }

    public ResultVersion requestVersion(String eventId) {
        return requestVersion(eventId, ResultRequest.DEFAULT);
    }

    /** Publishes a version with another method. The problem has status 409 unless every region can compute it. */
    public ResultVersion changeMethod(String eventId, MethodChangeRequest request) {
        return postRequest(METHOD_PATH, eventId, request);
    }

    /** Computes the event's figures under {@code method}, without any effect on its versions. */
    public ResultResponses.View computeView(String eventId, SettlementMethod method) {
        return awaitComputation(
                ApiRequest.createRequest("GET", VIEW_PATH, eventId, method), ResultResponses.View.class);
    }

    /** Returns the center's versions of an event's result, oldest first. */
    public List<ResultVersion> listVersions(String eventId) {
        return client.sendRequest(
                        ApiRequest.createRequest("GET", EVENT_VERSIONS_PATH, eventId), ResultResponses.Versions.class)
                .versions();
    }

    /** Returns the newest version of every event that has one. */
    public List<ResultVersion> listNewestVersions() {
        return client.listAll(ApiRequest.createRequest("GET", NEWEST_VERSIONS_PATH), ResultVersion.class);
    }

    /** Returns the versions of the cell that has published {@code manifest}, oldest first. */
    public List<PublishedManifest<RegionalManifest>> listRegionalVersions(RegionalManifest manifest) {
        return listRegionalVersions(manifest.eventId(), manifest.region(), manifest.cell());
    }

    public List<PublishedManifest<RegionalManifest>> listRegionalVersions(String eventId, String region) {
        return listRegionalVersions(eventId, region, /* cell= */ null);
    }

    /**
     * Returns a cell's own versions, oldest first. The region's nodes answer this too.
     *
     * @param cell required if {@code region} has several
     */
    public List<PublishedManifest<RegionalManifest>> listRegionalVersions(
            String eventId, String region, @Nullable String cell) {
        return client.sendRequest(
                        ApiRequest.createRequest("GET", ResultPaths.VERSIONS_PATH, eventId, region)
                                .withQuery("cell", cell),
                        ResultResponses.RegionalVersions.class)
                .versions();
    }

    /** Passes the region and row of every commanded device to {@code action}, on the calling thread. */
    public void forEachTreatedRow(ResultVersion version, BiConsumer<String, ResultRow> action) {
        for (PublishedManifest<RegionalManifest> regional : version.regions()) {
            RegionalManifest manifest = regional.manifest();
            streamRows(manifest, true).forEach(rows -> rows.forEach(row -> action.accept(manifest.region(), row)));
        }
    }

    /** Streams every page of rows. */
    public Stream<List<ResultRow>> streamRows(RegionalManifest manifest, boolean isTreatedOnly) {
        return streamPages(
                manifest.pageCount(),
                page -> readRows(manifest, page).stream()
                        .filter(row -> !isTreatedOnly || row.participant().treated())
                        .toList());
    }

    /** Streams every page of rows with the readings that they depend on. */
    public Stream<ResultResponses.Evidence> streamEvidence(RegionalManifest manifest) {
        return streamPages(
                manifest.pageCount(),
                page -> client.sendRequest(
                        createPageRequest(ResultPaths.EVIDENCE_PATH, manifest, page), ResultResponses.Evidence.class));
    }

    /** Streams the treated devices that differ from the region's {@code baseVersion}; 0 stands for no version. */
    public Stream<RowChange> streamChanges(RegionalManifest manifest, int baseVersion) {
        int basePageCount = baseVersion == 0
                ? 0
                : listRegionalVersions(manifest).stream()
                        .map(PublishedManifest::manifest)
                        .filter(base -> base.version() == baseVersion)
                        .mapToInt(RegionalManifest::pageCount)
                        .sum();
        return streamPages(
                        Math.max(manifest.pageCount(), basePageCount),
                        page -> client.sendRequest(
                                createPageRequest(ResultPaths.CHANGES_PATH, manifest, page)
                                        .withQuery("base_version", baseVersion),
                                ResultResponses.Changes.class))
                .flatMap(page -> page.changes().stream());
    }

    /** The problem has status 404 if the version has no row for the device. */
    public DeviceProof readProof(RegionalManifest manifest, String deviceId) {
        return client.sendRequest(
                ApiRequest.createRequest(
                                "GET",
                                ResultPaths.PROOF_PATH,
                                manifest.eventId(),
                                manifest.region(),
                                manifest.version())
                        .withQuery("cell", manifest.cell())
                        .withQuery("device_id", deviceId),
                DeviceProof.class);
    }

    public List<ResultRow> readRows(RegionalManifest manifest, int page) {
        try (InputStream content = client.openResponse(createPageRequest(ResultPaths.CONTENT_PATH, manifest, page))) {
            return RowCodec.decodeRows(Zstd.decompress(content.readAllBytes()), manifest.formatVersion());
        } catch (IOException e) {
            throw ProblemType.UNAVAILABLE.createException("Cannot read page=%d of the result: %s".formatted(page, e));
        } catch (ProblemException e) {
            if (!e.getProblem().hasType(ProblemType.NOT_FOUND)) {
                throw e;
            }
            // During an upgrade, a node of release 0.3.0 has only this route.
            return client.sendRequest(
                            createPageRequest(ResultPaths.ROWS_PATH, manifest, page), ResultResponses.Rows.class)
                    .rows();
        }
    }

    private ResultVersion postRequest(String path, String eventId, Record body) {
        ApiRequest request = ApiRequest.createRequest("POST", path, eventId)
                .withJson(body)
                .withIdempotencyKey(UUID.randomUUID().toString())
                .withPreferredWait(PROGRESS_INTERVAL);
        while (true) {
            try {
                return awaitComputation(request, ResultVersion.class);
            } catch (ProblemException e) {
                if (!e.getProblem().hasType(ProblemType.IN_PROGRESS)) {
                    throw e;
                }
                progressListener.accept(e.getProblem().detail());
            }
        }
    }

    private <T> T awaitComputation(ApiRequest request, Class<T> responseType) {
        return client.sendRequest(
                request.withAttemptTimeout(ResultRequest.PUBLICATION_TIMEOUT.plusMinutes(1))
                        .withHedgeDelay(REQUEST_HEDGE_DELAY),
                responseType);
    }

    private static ApiRequest createPageRequest(String path, RegionalManifest manifest, int page) {
        return ApiRequest.createRequest("GET", path, manifest.eventId(), manifest.region(), manifest.version(), page)
                .withQuery("cell", manifest.cell());
    }

    private static <T> Stream<T> streamPages(int pageCount, IntFunction<T> readPage) {
        return IntStream.range(0, pageCount)
                .boxed()
                .gather(Gatherers.mapConcurrent(CONCURRENT_PAGE_COUNT, readPage::apply));
    }
}
