package io.gridshed.client.operator;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.base.CharMatcher;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.Health;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.NodeInfo;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Type;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client of the operator API that fails over between the nodes of one site. Thread-safe; every call blocks.
 *
 * <p>A change returns an {@link OperationResponse} with one of four outcomes. Every other failure, such as invalid input
 * or an unavailable site during a read, is a {@link ProblemException}.
 */
public final class OperatorClient implements AutoCloseable {
    public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(15);

    public static final String CREDENTIAL_EXPORTS_PATH = "/v1/credential-exports";

    static final ObjectReader READER = Mappers.JSON.reader().without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private final ApiTransport transport;
    private final Supplier<List<OperatorClient>> nodeClientFactory;

    /** Receives one change of a round. */
    @FunctionalInterface
    public interface RoundDeviceConsumer {
        void acceptDevice(String deviceId, boolean isAdded);
    }

    /** @param retryTimeout how long a request is repeated while no node can answer; zero tries each node once */
    public OperatorClient(List<URI> nodes, Path authorityFile, String token, Duration retryTimeout) {
        this(nodes, authorityFile, supplyToken(token), retryTimeout);
    }

    /** @param getToken is called for each attempt */
    public OperatorClient(List<URI> nodes, Path authorityFile, Supplier<String> getToken, Duration retryTimeout) {
        transport = new ApiTransport(nodes, authorityFile, getToken, retryTimeout);
        nodeClientFactory = () -> nodes.stream()
                .map(node -> new OperatorClient(List.of(node), authorityFile, getToken, Duration.ZERO))
                .toList();
    }

    /** Checks the form of a token that never changes. */
    public static Supplier<String> supplyToken(String token) {
        Checks.checkInput(
                !token.isEmpty() && CharMatcher.inRange('!', '~').matchesAllOf(token),
                "The token is empty, or has spaces or characters outside ASCII");
        return () -> token;
    }

    /** Returns a client without failover for each node. The caller closes them. */
    List<OperatorClient> createNodeClients() {
        return nodeClientFactory.get();
    }

    /** Connects to the nodes of {@code site} as the cluster's first administrator. */
    public static OperatorClient connectToSite(ClusterDirectory directory, String site) {
        return connectToSite(directory, directory.readConfig().getSiteNodes(site), DEFAULT_RETRY_TIMEOUT);
    }

    /** Connects to {@code nodes} as the cluster's first administrator. */
    public static OperatorClient connectToSite(
            ClusterDirectory directory, List<NodeConfig> nodes, Duration retryTimeout) {
        ClusterSecrets secrets = directory.getSecrets();
        return new OperatorClient(
                nodes.stream().map(NodeConfig::getOperatorUri).toList(),
                secrets.getAuthorityCertificateFile(),
                secrets.readAdministratorToken(),
                retryTimeout);
    }

    /** Sends any request, and returns the body of the response. The caller closes it. */
    public InputStream openResponse(ApiRequest request) {
        return transport.openResponse(request);
    }

    /** Sends any request, and reads the JSON response. */
    public <T> T sendRequest(ApiRequest request, Class<T> responseType) {
        return readJson(request, responseType);
    }

    /** Reads one page of any list. */
    public <T> Page<T> getPage(ApiRequest request, Class<T> itemType, PageRequest page) {
        return readJson(
                request.withQuery("cursor", page.cursor()).withQuery("limit", page.limit()), Page.getType(itemType));
    }

    /** Reads every page of any list. */
    public <T> List<T> listAll(ApiRequest request, Class<T> itemType) {
        List<T> items = new ArrayList<>();
        String cursor = null;
        do {
            Page<T> page = getPage(request, itemType, new PageRequest(cursor, PageRequest.MAX_LIMIT));
            items.addAll(page.items());
            cursor = page.nextCursor();
        } while (cursor != null);
        return items;
    }

    /**
     * Sends an upload that is answered with one JSON report per line, and returns the report that has an outcome.
     * {@code progressListener} gets the earlier ones.
     */
    public <T extends UploadReport> T sendUpload(
            ApiRequest request, Class<T> reportType, Consumer<T> progressListener) {
        String cause = "the response has no outcome";
        try (MappingIterator<T> reports = READER.forType(reportType).readValues(openResponse(request))) {
            while (reports.hasNextValue()) {
                T report = reports.nextValue();
                if (report.outcome() != null) {
                    return report;
                }
                progressListener.accept(report);
            }
        } catch (IOException e) {
            cause = e.toString();
        }
        throw ProblemType.OUTCOME_UNKNOWN.createException(
                "The connection failed (" + cause + "); send the same file again");
    }

    /** Sends any change, and maps a refusal or the lack of an answer to an outcome. */
    public OperationResponse sendChange(String idempotencyKey, ApiRequest request) {
        try {
            return sendRequest(request.withIdempotencyKey(idempotencyKey), OperationResponse.class);
        } catch (ProblemException e) {
            return OperationResponse.fromProblem(idempotencyKey, e.getProblem()).orElseThrow(() -> e);
        }
    }

    /** Returns whether a node answers that it is ready, within about 3 seconds per node and the retry timeout. */
    public boolean isReady() {
        try {
            sendRequest(
                    ApiRequest.createRequest("GET", "/health/ready").withAttemptTimeout(Duration.ofSeconds(3)),
                    Health.class);
            return true;
        } catch (ProblemException e) {
            return false;
        }
    }

    public NodeInfo getNode() {
        return sendRequest(
                ApiRequest.createRequest("GET", "/v1/node").withAttemptTimeout(Duration.ofSeconds(3)), NodeInfo.class);
    }

    public EventPreview previewEvent(EventRequest request) {
        return sendRequest(
                ApiRequest.createRequest("POST", "/v1/event-previews").withJson(request), EventPreview.class);
    }

    public OperationResponse createEvent(String idempotencyKey, EventRequest request) {
        return sendChange(
                idempotencyKey, ApiRequest.createRequest("POST", "/v1/events").withJson(request));
    }

    public OperationResponse amendEvent(String idempotencyKey, String eventId, AmendRequest request) {
        return sendChange(
                idempotencyKey,
                ApiRequest.createRequest("PATCH", "/v1/events/{}", eventId).withJson(request));
    }

    public OperationResponse cancelEvent(String idempotencyKey, String eventId, CancelRequest request) {
        return sendChange(
                idempotencyKey,
                ApiRequest.createRequest("POST", "/v1/events/{}/cancel", eventId)
                        .withJson(request));
    }

    public OperationResponse cancelAllEvents(String idempotencyKey, CancelRequest request) {
        return sendChange(
                idempotencyKey,
                ApiRequest.createRequest("POST", "/v1/cancel-all").withJson(request));
    }

    public EventStatus getEventStatus(String eventId) {
        return sendRequest(ApiRequest.createRequest("GET", "/v1/events/{}", eventId), EventStatus.class);
    }

    /** Lets the center answer from regions' figures that are up to {@code maxAge} old. */
    public EventStatus getEventStatus(String eventId, Duration maxAge) {
        return sendRequest(
                ApiRequest.createRequest("GET", "/v1/events/{}", eventId).withQuery("max_age_ms", maxAge.toMillis()),
                EventStatus.class);
    }

    /** Lists events, newest first. */
    public Page<EventSummary> listEvents(PageRequest page) {
        return getPage(ApiRequest.createRequest("GET", "/v1/events"), EventSummary.class, page);
    }

    /** Streams the devices that one round added and released. */
    public void readRoundDevices(String eventId, String region, int round, RoundDeviceConsumer consumer)
            throws IOException {
        readRoundDevices(eventId, region, /* cell= */ null, round, consumer);
    }

    /** @param cell required if {@code region} has several */
    public void readRoundDevices(
            String eventId, String region, @Nullable String cell, int round, RoundDeviceConsumer consumer)
            throws IOException {
        var request = ApiRequest.createRequest(
                        "GET", "/v1/events/{}/regions/{}/rounds/{}/devices", eventId, region, round)
                .withQuery("cell", cell);
        try (var reader =
                CsvReader.openReader(openResponse(request), request.target(), List.of("device_id", "change"))) {
            Column deviceId = reader.getColumn("device_id");
            Column change = reader.getColumn("change");
            while (reader.nextRow()) {
                consumer.acceptDevice(deviceId.getText(), change.getText().equals("added"));
            }
        }
    }

    /** Imports a device file, and returns the last report. {@code progressListener} gets the earlier ones. */
    public ImportReport importDevices(Path file, boolean isDryRun, Consumer<ImportReport> progressListener) {
        ApiRequest request = ApiRequest.createRequest("POST", "/v1/devices")
                .withQuery("file_name", file.getFileName())
                .withQuery("dry_run", isDryRun)
                .withFile(MediaTypes.CSV, file);
        return sendUpload(request, ImportReport.class, progressListener);
    }

    /** Writes the credentials file of {@code deviceIds}, or of every device if the list is empty. */
    public void exportCredentials(List<String> deviceIds, OutputStream output) throws IOException {
        ApiRequest request = ApiRequest.createRequest("POST", CREDENTIAL_EXPORTS_PATH)
                .withJson(new CredentialsRequest(null, deviceIds.isEmpty() ? null : deviceIds));
        try (InputStream body = openResponse(request)) {
            body.transferTo(output);
        }
    }

    /** Adds an exemption or an opt-out. */
    public OperationResponse addExemption(String idempotencyKey, ExemptionRequest request) {
        return sendChange(
                idempotencyKey,
                ApiRequest.createRequest("POST", "/v1/exemptions").withJson(request));
    }

    public OperationResponse removeExemption(String idempotencyKey, String exemptionId) {
        return sendChange(idempotencyKey, ApiRequest.createRequest("DELETE", "/v1/exemptions/{}", exemptionId));
    }

    public OperationResponse moveDevices(String idempotencyKey, MoveRequest request) {
        return sendChange(
                idempotencyKey,
                ApiRequest.createRequest("POST", "/v1/device-moves").withJson(request));
    }

    public DeviceDetails getDevice(String deviceId) {
        return sendRequest(ApiRequest.createRequest("GET", "/v1/devices/{}", deviceId), DeviceDetails.class);
    }

    public OperationResponse putProgram(String idempotencyKey, String name, ProgramLimits limits) {
        return sendChange(
                idempotencyKey,
                ApiRequest.createRequest("PUT", "/v1/programs/{}", name).withJson(limits));
    }

    public OperationResponse updateProgram(String idempotencyKey, String name, ProgramLimits limits) {
        return sendChange(
                idempotencyKey,
                ApiRequest.createRequest("PATCH", "/v1/programs/{}", name).withJson(limits));
    }

    public TokenDetails issueToken(String idempotencyKey, TokenRequest request) {
        return sendRequest(
                ApiRequest.createRequest("POST", "/v1/tokens").withJson(request).withIdempotencyKey(idempotencyKey),
                TokenDetails.class);
    }

    public ClusterHealth getHealth() {
        return sendRequest(ApiRequest.createRequest("GET", "/v1/regions"), ClusterHealth.class);
    }

    @Override
    public void close() {
        transport.close();
    }

    @SuppressWarnings("TypeParameterUnusedInFormals") // The callers tie T to responseType.
    private <T> T readJson(ApiRequest request, Type responseType) {
        try (InputStream body = openResponse(request)) {
            // Closing a response before its end would close the connection, and cost the node another TLS handshake.
            return READER.forType(Mappers.JSON.constructType(responseType)).readValue(body.readAllBytes());
        } catch (IOException e) {
            throw ProblemType.OUTCOME_UNKNOWN.createException(
                    "Cannot read the response to %s %s: %s".formatted(request.method(), request.target(), e));
        }
    }
}
