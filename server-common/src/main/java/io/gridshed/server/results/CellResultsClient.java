package io.gridshed.server.results;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.protobuf.ByteString;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.proto.payments.MeasuredRow;
import io.gridshed.proto.payments.MeasuredRowList;
import io.gridshed.proto.results.SignedDocument;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.proto.CompressedJson;
import io.gridshed.server.results.proto.ListVersionsRequest;
import io.gridshed.server.results.proto.ManifestList;
import io.gridshed.server.results.proto.MeasuredRowsRequest;
import io.gridshed.server.results.proto.ProofRequest;
import io.gridshed.server.results.proto.ReadPageRequest;
import io.gridshed.server.results.proto.RegionResultsServiceGrpc;
import io.gridshed.server.results.proto.RegionResultsServiceGrpc.RegionResultsServiceBlockingStub;
import io.gridshed.server.results.proto.SummedLoadRequest;
import io.gridshed.server.results.proto.VersionChanges;
import io.gridshed.server.results.proto.VersionChangesRequest;
import io.gridshed.server.results.proto.VersionRequest;
import io.gridshed.server.rpc.SiteCaller;
import io.gridshed.server.task.Signal;
import io.gridshed.server.task.TimedWaiter;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RegionalView;
import io.gridshed.settlement.results.RowEncoder;
import io.gridshed.settlement.results.SummedLoad;
import io.gridshed.settlement.verification.ResultRow;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Calls one region's result service. Every method blocks, and fails with a gRPC status. */
public final class CellResultsClient {

    /** The status of a call whose {@code wait_seconds} have passed. Its description has the computation's progress. */
    public static final Status.Code IN_PROGRESS = Status.Code.ALREADY_EXISTS;

    /** Below {@link #SLOW_CALL_HEDGE_DELAY}, so that a call to the leader is not repeated on the other nodes. */
    private static final int POLL_SECONDS = 4;

    /** Outlasts a regional election. */
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration LIST_HEDGE_DELAY = Duration.ofMillis(500);
    private static final Duration SLOW_CALL_HEDGE_DELAY = Duration.ofSeconds(5);

    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);

    /** A computation is abandoned once its region has not answered a probe for this long. It outlasts several elections. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(15);

    private final SiteCaller site;
    private final TimedWaiter waiter;

    public CellResultsClient(SiteCaller site, TimedWaiter waiter) {
        this.waiter = waiter;
        this.site = site;
    }

    public static CellResultsClient connectToRegion(NodeContext context, String region) {
        return new CellResultsClient(
                context.channels().getSiteClient(context.config().getCellMap().requireCell(region)),
                context.runtime().getWaiter());
    }

    public static PublishedManifest<RegionalManifest> parseManifest(SignedDocument document) {
        return ResultEncoding.parseManifest(SignedManifest.fromProto(document), RegionalManifest.class);
    }

    /**
     * Fails within seconds if the cell is cut off or fails meanwhile. Otherwise waits for as long as the computation progresses, or fails
     * with {@link #IN_PROGRESS} after the request's {@code wait_seconds}, if it has any.
     */
    public PublishedManifest<RegionalManifest> requestVersion(VersionRequest request) {
        return parseManifest(pollComputation(request, RegionResultsServiceBlockingStub::requestVersion));
    }

    /** Fails and waits as {@link #requestVersion} does. */
    public RegionalView computeView(String eventId, String method) {
        var request = VersionRequest.newBuilder()
                .setEventId(eventId)
                .setMethod(method)
                .build();
        return ResultEncoding.decompressJson(
                pollComputation(request, RegionResultsServiceBlockingStub::computeView)
                        .getContent(),
                RegionalView.class);
    }

    /** Fails and waits as {@link #requestVersion} does. */
    public SummedLoad computeSummedLoad(SummedLoadRequest request) {
        return ResultEncoding.decompressJson(
                awaitComputation(request.getEventId(), stub -> stub.computeSummedLoad(request))
                        .getContent(),
                SummedLoad.class);
    }

    public List<PublishedManifest<RegionalManifest>> listVersions(String eventId) {
        var request = ListVersionsRequest.newBuilder().setEventId(eventId).build();
        return parseManifests(callRegion(LIST_TIMEOUT, LIST_HEDGE_DELAY, stub -> stub.listVersions(request)));
    }

    public VersionChanges listNewVersions(VersionChangesRequest request) {
        return callRegion(LIST_TIMEOUT, LIST_HEDGE_DELAY, stub -> stub.listNewVersions(request));
    }

    /** Returns a function that decodes the answer. Fails with NOT_FOUND if the cell has lost {@code version}. */
    public Supplier<List<ResultRow>> readRows(PublishedManifest<RegionalManifest> version, int pageIndex) {
        ByteString content = readPageJson(createPageRequest(version, pageIndex));
        return () -> ResultEncoding.decompressJson(content, ResultResponses.Rows.class)
                .rows();
    }

    /** As {@link #readRows}, for what a payment run needs of the pages before {@code endPageIndex}. It needs cluster version 7. */
    public Supplier<List<MeasuredRow>> readMeasuredRows(
            PublishedManifest<RegionalManifest> version,
            int firstPageIndex,
            int endPageIndex,
            boolean hasCurrentDeviceRows) {
        var request = MeasuredRowsRequest.newBuilder()
                .setFirstPage(createPageRequest(version, firstPageIndex))
                .setEndPageIndex(endPageIndex)
                .setHasCurrentDeviceRows(hasCurrentDeviceRows)
                .build();
        ByteString content = callRegion(PAGE_TIMEOUT, SLOW_CALL_HEDGE_DELAY, stub -> stub.readMeasuredRows(request))
                .getContent();
        return () -> parseMessage(
                        MeasuredRowList.parser(), ResultEncoding.decompressBytes(content), "The measured rows")
                .getRowsList();
    }

    private static ReadPageRequest createPageRequest(PublishedManifest<RegionalManifest> version, int pageIndex) {
        return ReadPageRequest.newBuilder()
                .setEventId(version.manifest().eventId())
                .setVersion(version.manifest().version())
                .setExpectedHash(version.hash())
                .setPageIndex(pageIndex)
                .build();
    }

    ByteString readPageJson(ReadPageRequest request) {
        return readJson(stub -> stub.readPage(request));
    }

    /** Returns a Zstandard frame of the rows in the form of {@link RowCodec}. */
    ByteString readPageContent(ReadPageRequest request) {
        CompressedJson page = callRegion(PAGE_TIMEOUT, SLOW_CALL_HEDGE_DELAY, stub -> stub.readPage(request));
        return page.getIsStoredPage()
                ? page.getContent()
                : ResultEncoding.compressBytes(RowEncoder.encodePage(
                                ResultEncoding.decompressJson(page.getContent(), ResultResponses.Rows.class)
                                        .rows())
                        .content());
    }

    ByteString readProofJson(ProofRequest request) {
        return readJson(stub -> stub.getProof(request));
    }

    /** Returns the JSON as the region compressed it. */
    private ByteString readJson(Function<RegionResultsServiceBlockingStub, CompressedJson> call) {
        return callRegion(PAGE_TIMEOUT, SLOW_CALL_HEDGE_DELAY, call).getContent();
    }

    private <R> R pollComputation(
            VersionRequest request, BiFunction<RegionResultsServiceBlockingStub, VersionRequest, R> call) {
        VersionRequest poll = request.toBuilder()
                .setRequestId(
                        request.getRequestId().isEmpty() ? UUID.randomUUID().toString() : request.getRequestId())
                .setWaitSeconds(request.getWaitSeconds() > 0 ? request.getWaitSeconds() : POLL_SECONDS)
                .build();
        while (true) {
            try {
                return awaitComputation(request.getEventId(), stub -> call.apply(stub, poll));
            } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() != IN_PROGRESS || request.getWaitSeconds() > 0) {
                    throw e;
                }
            }
        }
    }

    private <R> R awaitComputation(String eventId, Function<RegionResultsServiceBlockingStub, R> call) {
        listVersions(eventId);
        var probe = ListVersionsRequest.newBuilder().setEventId(eventId).build();
        var completion = new Signal(waiter);
        var isAbandoned = new AtomicBoolean();
        CompletableFuture<R> response =
                site.callSiteAsync(ResultRequest.PUBLICATION_TIMEOUT, SLOW_CALL_HEDGE_DELAY, channel -> {
                    if (isAbandoned.get()) {
                        throw Status.ABORTED.asRuntimeException();
                    }
                    return call.apply(RegionResultsServiceGrpc.newBlockingStub(channel));
                });
        var _ = response.whenComplete((_, _) -> completion.notifyWaiter());
        try {
            while (!completion.awaitNotification(PROBE_INTERVAL)) {
                callRegion(PROBE_TIMEOUT, LIST_HEDGE_DELAY, stub -> stub.listVersions(probe));
            }
            return Futures.awaitResult(response);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Status.CANCELLED.withCause(e).asRuntimeException();
        } finally {
            isAbandoned.set(true);
        }
    }

    private <R> R callRegion(
            Duration timeout, Duration hedgeDelay, Function<RegionResultsServiceBlockingStub, R> call) {
        return site.callSite(
                timeout, hedgeDelay, channel -> call.apply(RegionResultsServiceGrpc.newBlockingStub(channel)));
    }

    private static List<PublishedManifest<RegionalManifest>> parseManifests(ManifestList list) {
        return list.getManifestsList().stream()
                .map(CellResultsClient::parseManifest)
                .toList();
    }
}
