package io.gridshed.cell.results;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.proto.results.SignedDocument;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.BackgroundWorkers;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.server.results.proto.CompressedJson;
import io.gridshed.server.results.proto.ComputePageRequest;
import io.gridshed.server.results.proto.ComputedPage;
import io.gridshed.server.results.proto.ListVersionsRequest;
import io.gridshed.server.results.proto.ManifestList;
import io.gridshed.server.results.proto.MeasuredRows;
import io.gridshed.server.results.proto.MeasuredRowsRequest;
import io.gridshed.server.results.proto.ProofRequest;
import io.gridshed.server.results.proto.ReadPageRequest;
import io.gridshed.server.results.proto.RegionResultsServiceGrpc;
import io.gridshed.server.results.proto.SummedLoadRequest;
import io.gridshed.server.results.proto.VersionChanges;
import io.gridshed.server.results.proto.VersionChangesRequest;
import io.gridshed.server.results.proto.VersionRequest;
import io.gridshed.server.rpc.RpcResponses;
import io.gridshed.settlement.readings.ReadingsExpiredException;
import io.gridshed.settlement.verification.SettlementMethod;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gRPC service for a region's result versions. */
final class ResultService extends RegionResultsServiceGrpc.RegionResultsServiceImplBase {
    private static final Logger LOG = LoggerFactory.getLogger(ResultService.class);

    /** The caller next asks for the manifests of this many events. */
    private static final int MAX_CHANGE_COUNT = 500;

    private final ControlPlane control;
    private final ReplicatedLog log;
    private final VersionReader reader;
    private final VersionPublisher publisher;
    private final BackgroundWorkers workers;
    private final SharedRequests<SignedDocument> versionRequests;
    private final SharedRequests<CompressedJson> viewRequests;

    ResultService(
            ControlPlane control,
            ReplicatedLog log,
            VersionReader reader,
            VersionPublisher publisher,
            NodeContext context) {
        workers = context.runtime().getBackgroundWorkers();
        versionRequests = new SharedRequests<>(
                context,
                publisher.getProgress(),
                request -> publisher.publishVersion(request).signed().toProto());
        viewRequests = new SharedRequests<>(
                context,
                publisher.getProgress(),
                request -> compressResponse(
                        publisher.computeView(request.getEventId(), SettlementMethod.parseName(request.getMethod()))));
        this.control = control;
        this.log = log;
        this.reader = reader;
        this.publisher = publisher;
    }

    @Override
    public void requestVersion(VersionRequest request, StreamObserver<SignedDocument> response) {
        answerCall(response, () -> versionRequests.awaitAnswer(request));
    }

    @Override
    public void computeView(VersionRequest request, StreamObserver<CompressedJson> response) {
        answerCall(response, () -> viewRequests.awaitAnswer(request));
    }

    @Override
    public void computeSummedLoad(SummedLoadRequest request, StreamObserver<CompressedJson> response) {
        answerCall(response, () -> compressResponse(publisher.computeSummedLoad(request)));
    }

    @Override
    public void computePage(ComputePageRequest request, StreamObserver<ComputedPage> response) {
        answerCall(response, () -> publisher.computeSharedPage(request));
    }

    @Override
    public void listVersions(ListVersionsRequest request, StreamObserver<ManifestList> response) {
        answerCall(response, () -> {
            log.readBarrier().join();
            return listManifests(reader.store().getVersions(request.getEventId()));
        });
    }

    @Override
    public void listNewVersions(VersionChangesRequest request, StreamObserver<VersionChanges> response) {
        answerCall(response, () -> {
            log.readBarrier().join();
            VersionChanges.Builder changes = VersionChanges.newBuilder()
                    .setLogGapEndMillis(control.getState().getLogGaps().stream()
                            .mapToLong(LogGap::getEndMillis)
                            .reduce(0, (_, last) -> last))
                    .setLastAttemptId(request.getAfterAttemptId());
            request.getKnownVersionsMap().forEach((eventId, knownVersion) -> {
                PublishedVersion newest = Iterables.getLast(reader.store().getVersions(eventId), null);
                if (newest != null && newest.getManifest().version() > knownVersion) {
                    changes.addManifests(newest.published().signed().toProto());
                }
            });
            reader.store()
                    .streamReferences(request.getAfterAttemptId())
                    .limit(MAX_CHANGE_COUNT)
                    .forEachOrdered(reference -> changes.addChangedEventIds(reference.getEventId())
                            .setLastAttemptId(reference.getSequence()));
            return changes.build();
        });
    }

    @Override
    public void readPage(ReadPageRequest request, StreamObserver<CompressedJson> response) {
        answerCall(response, () -> {
            log.readBarrier().join();
            return workers.computeValue(() -> reader.readPage(request));
        });
    }

    @Override
    public void readMeasuredRows(MeasuredRowsRequest request, StreamObserver<MeasuredRows> response) {
        answerCall(response, () -> {
            log.readBarrier().join();
            return workers.computeValue(() -> MeasuredRows.newBuilder()
                    .setContent(ResultEncoding.compressBytes(
                            reader.attributeRows(request).toByteArray()))
                    .build());
        });
    }

    @Override
    public void getProof(ProofRequest request, StreamObserver<CompressedJson> response) {
        answerCall(response, () -> {
            log.readBarrier().join();
            control.startReadBarrier().join();
            return compressResponse(reader.createProof(request));
        });
    }

    private static ManifestList listManifests(List<PublishedVersion> versions) {
        ManifestList.Builder list = ManifestList.newBuilder();
        versions.forEach(
                version -> list.addManifests(version.published().signed().toProto()));
        return list.build();
    }

    private static CompressedJson compressResponse(Record value) {
        return CompressedJson.newBuilder()
                .setContent(ResultEncoding.compressJson(value))
                .build();
    }

    /** Answers once every version that {@code handler} can have read is archived. */
    private <R> void answerCall(StreamObserver<R> response, Supplier<R> handler) {
        RpcResponses.sendResponse(response, () -> {
            try {
                R answer = handler.get();
                log.awaitArchived(ArchiveScope.GATED_ENTRIES).join();
                return answer;
            } catch (RuntimeException e) {
                throw RpcResponses.findStatus(e)
                        .orElseGet(() -> convertStoreFailure(e))
                        .asRuntimeException();
            }
        });
    }

    private static Status convertStoreFailure(RuntimeException failure) {
        if (Throwables.getRootCause(failure) instanceof ReadingsExpiredException expired) {
            return Status.FAILED_PRECONDITION.withDescription(expired.getMessage());
        }
        // Another replica may be intact, so the caller should try it.
        LOG.error("A result request failed", failure);
        return Status.UNAVAILABLE.withDescription(
                Throwables.getRootCause(failure).toString());
    }
}
