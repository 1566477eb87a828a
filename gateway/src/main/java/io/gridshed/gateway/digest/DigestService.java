package io.gridshed.gateway.digest;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.gateway.proto.Digest;
import io.gridshed.gateway.proto.GatewayServiceGrpc;
import io.gridshed.gateway.proto.ListObservationsRequest;
import io.gridshed.gateway.proto.PublishDigestsRequest;
import io.gridshed.gateway.proto.PublishDigestsResponse;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.function.Consumer;

/** Receives the digests of the other nodes of the cell, and gives a node that has just started all observations. */
public final class DigestService extends GatewayServiceGrpc.GatewayServiceImplBase {
    private final String region;
    private final DeviceRegistry registry;
    private final DeviceObservations observations;
    private final Consumer<String> senderListener;

    /** @param senderListener receives the node identifier of each peer that publishes */
    public DigestService(
            String region, DeviceRegistry registry, DeviceObservations observations, Consumer<String> senderListener) {
        this.senderListener = senderListener;
        this.region = region;
        this.registry = registry;
        this.observations = observations;
    }

    @Override
    public void publishDigests(PublishDigestsRequest request, StreamObserver<PublishDigestsResponse> response) {
        if (!rejectOtherRegion(request.getRegion(), response)) {
            request.getDigestsList().forEach(digest -> Digests.applyDigest(digest, observations));
            senderListener.accept(request.getNodeId());
            response.onNext(PublishDigestsResponse.getDefaultInstance());
            response.onCompleted();
        }
    }

    @Override
    public void listObservations(ListObservationsRequest request, StreamObserver<Digest> response) {
        if (!rejectOtherRegion(request.getRegion(), response)) {
            var stream = (ServerCallStreamObserver<Digest>) response;
            stream.setOnReadyHandler(new ObservationWriter(stream));
        }
    }

    private boolean rejectOtherRegion(String requestRegion, StreamObserver<?> response) {
        if (requestRegion.equals(region)) {
            return false;
        }
        response.onError(Status.FAILED_PRECONDITION
                .withDescription("region=" + requestRegion + " is not this node's region=" + region)
                .asException());
        return true;
    }

    /** Writes digests while the stream has room, so that a slow peer holds little memory. */
    private final class ObservationWriter implements Runnable {
        private final ServerCallStreamObserver<Digest> stream;
        private final int deviceCount = registry.getDeviceCount();
        private int nextDeviceIndex;
        private boolean isCompleted;

        ObservationWriter(ServerCallStreamObserver<Digest> stream) {
            this.stream = stream;
        }

        @Override
        public void run() {
            while (!isCompleted && stream.isReady()) {
                var digest = new DigestWriter();
                for (; nextDeviceIndex < deviceCount && !digest.isFull(); nextDeviceIndex++) {
                    if (observations.getLastHeardMillis(nextDeviceIndex) != DeviceObservations.NONE) {
                        digest.addDevice(observations, nextDeviceIndex);
                    }
                }
                stream.onNext(digest.buildDigest());
                if (nextDeviceIndex == deviceCount) {
                    isCompleted = true;
                    stream.onCompleted();
                }
            }
        }
    }
}
