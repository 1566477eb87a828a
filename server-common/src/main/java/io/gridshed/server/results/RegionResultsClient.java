package io.gridshed.server.results;

import io.gridshed.client.results.ResultRequest;
import io.gridshed.core.results.PublishedManifest;
import io.gridshed.core.results.RegionalManifest;
import io.gridshed.core.results.RegionalView;
import io.gridshed.core.results.SignedManifest;
import io.gridshed.core.results.proto.SignedDocument;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.proto.CompressedJson;
import io.gridshed.server.results.proto.KnownVersions;
import io.gridshed.server.results.proto.ListVersionsRequest;
import io.gridshed.server.results.proto.ManifestList;
import io.gridshed.server.results.proto.ProofRequest;
import io.gridshed.server.results.proto.ReadPageRequest;
import io.gridshed.server.results.proto.RegionResultsServiceGrpc;
import io.gridshed.server.results.proto.RegionResultsServiceGrpc.RegionResultsServiceBlockingStub;
import io.gridshed.server.results.proto.VersionRequest;
import io.gridshed.server.rpc.SiteCaller;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Calls one region's result service. Every method blocks, and fails with a gRPC status. */
public final class RegionResultsClient {

    /** Outlasts a regional election. */
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration LIST_HEDGE_DELAY = Duration.ofMillis(500);
    private static final Duration SLOW_CALL_HEDGE_DELAY = Duration.ofSeconds(5);

    private final SiteCaller site;

    public RegionResultsClient(SiteCaller site) {
        this.site = site;
    }

    public static RegionResultsClient connectToRegion(NodeContext context, String region) {
        return new RegionResultsClient(context.channels()
                .getSiteClient(context.config().getRegion(region).name()));
    }

    public static PublishedManifest<RegionalManifest> parseManifest(SignedDocument document) {
        return ResultEncoding.parseManifest(SignedManifest.fromProto(document), RegionalManifest.class);
    }

    /** Fails within seconds if the region is cut off, and otherwise waits for the computation. */
    public PublishedManifest<RegionalManifest> requestVersion(VersionRequest request) {
        listVersions(request.getEventId());
        return parseManifest(callRegion(
                ResultRequest.PUBLICATION_TIMEOUT, SLOW_CALL_HEDGE_DELAY, stub -> stub.requestVersion(request)));
    }

    /** Fails and waits as {@link #requestVersion} does. */
    public RegionalView computeView(String eventId, String method) {
        listVersions(eventId);
        var request = VersionRequest.newBuilder()
                .setEventId(eventId)
                .setMethod(method)
                .build();
        return ResultEncoding.decompressJson(
                callRegion(ResultRequest.PUBLICATION_TIMEOUT, SLOW_CALL_HEDGE_DELAY, stub -> stub.computeView(request))
                        .getContent(),
                RegionalView.class);
    }

    public List<PublishedManifest<RegionalManifest>> listVersions(String eventId) {
        var request = ListVersionsRequest.newBuilder().setEventId(eventId).build();
        return parseManifests(callRegion(LIST_TIMEOUT, LIST_HEDGE_DELAY, stub -> stub.listVersions(request)));
    }

    /** Returns the newest version of each event for which it is newer than in {@code knownVersions}. */
    public List<PublishedManifest<RegionalManifest>> listNewVersions(Map<String, Integer> knownVersions) {
        var request = KnownVersions.newBuilder()
                .putAllVersionsByEventId(knownVersions)
                .build();
        return parseManifests(callRegion(LIST_TIMEOUT, LIST_HEDGE_DELAY, stub -> stub.listNewVersions(request)));
    }

    byte[] readPageJson(ReadPageRequest request) {
        return readJson(stub -> stub.readPage(request));
    }

    byte[] readProofJson(ProofRequest request) {
        return readJson(stub -> stub.getProof(request));
    }

    private byte[] readJson(Function<RegionResultsServiceBlockingStub, CompressedJson> call) {
        return ResultEncoding.decompressBytes(
                callRegion(PAGE_TIMEOUT, SLOW_CALL_HEDGE_DELAY, call).getContent());
    }

    private <R> R callRegion(
            Duration timeout, Duration hedgeDelay, Function<RegionResultsServiceBlockingStub, R> call) {
        return site.callSite(
                timeout, hedgeDelay, channel -> call.apply(RegionResultsServiceGrpc.newBlockingStub(channel)));
    }

    private static List<PublishedManifest<RegionalManifest>> parseManifests(ManifestList list) {
        return list.getManifestsList().stream()
                .map(RegionResultsClient::parseManifest)
                .toList();
    }
}
