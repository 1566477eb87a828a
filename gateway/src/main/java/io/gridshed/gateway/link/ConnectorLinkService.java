package io.gridshed.gateway.link;

import io.gridshed.gateway.link.proto.ConnectorBatch;
import io.gridshed.gateway.link.proto.ConnectorLinkServiceGrpc;
import io.gridshed.gateway.link.proto.NodeBatch;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.rpc.ConnectorIdentity;
import io.gridshed.server.task.TaskRunner;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;

/** Carries the sessions of a {@link ConnectorHub} over gRPC, and runs the hub. */
public final class ConnectorLinkService extends ConnectorLinkServiceGrpc.ConnectorLinkServiceImplBase
        implements AutoCloseable {
    /** The longest time for which a response waits for its batch. */
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(5);

    private final ConnectorHub hub;
    private final TaskRunner tasks;

    public ConnectorLinkService(ConnectorHub hub, NodeContext context) {
        this.hub = hub;
        tasks = context.createTaskRunner();
        Gauge.builder(
                        "gridshed.gateway.connector.processes",
                        () -> hub.countAttachedDevices().size())
                .register(context.metrics());
        tasks.repeatTask(
                "gateway-connectors",
                () -> hub.hasSessions() ? BATCH_INTERVAL : ConnectorHub.HEARTBEAT_INTERVAL,
                hub::runOnce);
    }

    @Override
    public StreamObserver<ConnectorBatch> exchangeBatches(StreamObserver<NodeBatch> responses) {
        var call = (ServerCallStreamObserver<NodeBatch>) responses;
        // With this handler set, a write to a cancelled stream is ignored instead of throwing.
        call.setOnCancelHandler(() -> {});
        ConnectorSession session = hub.openSession(ConnectorIdentity.getCaller(), new LinkStream<>() {
            @Override
            public boolean isReady() {
                return call.isReady();
            }

            @Override
            public void sendBatch(NodeBatch batch) {
                call.onNext(batch);
            }

            @Override
            public void closeStream() {
                call.onCompleted();
            }
        });
        return new StreamObserver<>() {
            @Override
            public void onNext(ConnectorBatch batch) {
                session.receiveBatch(batch);
            }

            @Override
            public void onError(Throwable failure) {
                session.closeSession();
            }

            @Override
            public void onCompleted() {
                session.closeSession();
            }
        };
    }

    @Override
    public void close() {
        tasks.close();
    }
}
