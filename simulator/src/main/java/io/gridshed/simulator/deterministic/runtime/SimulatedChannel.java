package io.gridshed.simulator.deterministic.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.gridshed.server.rpc.UnknownMethodRegistry;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Carries gRPC calls over the simulated network. A call that times out may still run on the server. */
final class SimulatedChannel extends Channel {
    /** The deadline of a long-lived stream, whose responses arrive one by one instead of with its status. */
    static final long NO_DEADLINE = Long.MAX_VALUE;

    private static final int MAX_UNDELIVERED_COUNT = 4;

    private final SimulatedProcess client;
    private final RpcNetwork network;
    private final String nodeId;
    private final long deadlineMicros;

    SimulatedChannel(SimulatedProcess client, RpcNetwork network, String nodeId, long deadlineMicros) {
        this.client = client;
        this.network = network;
        this.nodeId = nodeId;
        this.deadlineMicros = deadlineMicros;
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        checkArgument(
                deadlineMicros != NO_DEADLINE || !method.getType().serverSendsOneMessage(),
                "A call of method=%s needs a timeout in simulated time",
                method.getFullMethodName());
        return new ClientSide<>(method, requireNonNull(options.getExecutor()));
    }

    @Override
    public String authority() {
        return nodeId;
    }

    private final class ClientSide<Q, R> extends ClientCall<Q, R> {
        private final MethodDescriptor<Q, R> method;
        private final Executor executor;
        /** Null once the call is closed. */
        private @Nullable Listener<R> listener;

        private boolean usesPreviousSchema;

        ClientSide(MethodDescriptor<Q, R> method, Executor executor) {
            this.method = method;
            this.executor = executor;
        }

        @Override
        public void start(Listener<R> responseListener, Metadata headers) {
            listener = responseListener;
            if (deadlineMicros != NO_DEADLINE) {
                client.scheduleTask(
                        deadlineMicros - client.getTrueMicros(), () -> closeCall(List.of(), Status.DEADLINE_EXCEEDED));
            }
        }

        @Override
        public void sendMessage(Q request) {
            long pauseMicros = network.drawSenderPauseMicros(requireNonNull(method.getBareMethodName()));
            if (pauseMicros == 0) {
                writeRequest(request);
            } else {
                client.scheduleTask(pauseMicros, () -> writeRequest(request));
            }
        }

        @SuppressWarnings("unchecked") // The name of a method determines its types.
        private void writeRequest(Q request) {
            RpcEndpoint server = network.getEndpoint(nodeId);
            usesPreviousSchema = client.isPreviousRelease() || server.process().isPreviousRelease();
            if (usesPreviousSchema && !PreviousSchema.hasMethod(method.getFullMethodName())) {
                Status status = UnknownMethodRegistry.createStatus(nodeId, method.getFullMethodName());
                client.sendMessage(
                        server.process(),
                        () -> server.process().sendMessage(client, () -> closeCall(List.of(), status)));
                return;
            }
            var definition = (ServerMethodDefinition<Q, R>)
                    requireNonNull(server.methods().get(method.getFullMethodName()));
            client.sendMessage(
                    server.process(),
                    () -> server.process().startThread(() -> {
                        ServerCall.Listener<Q> handler = definition
                                .getServerCallHandler()
                                .startCall(new ServerSide<>(this, server.process()), new Metadata());
                        handler.onMessage(convertMessage(request));
                        handler.onHalfClose();
                    }));
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void halfClose() {}

        @Override
        public void cancel(@Nullable String message, @Nullable Throwable cause) {
            closeCall(List.of(), Status.CANCELLED);
        }

        <T> T convertMessage(T message) {
            return usesPreviousSchema ? PreviousSchema.removeNewFields(message) : message;
        }

        void deliverResponse(R response) {
            Listener<R> openListener = listener;
            if (openListener != null) {
                executor.execute(() -> openListener.onMessage(response));
            }
        }

        void closeCall(List<R> responses, Status status) {
            Listener<R> openListener = listener;
            listener = null;
            if (openListener != null) {
                executor.execute(() -> {
                    responses.forEach(openListener::onMessage);
                    openListener.onClose(status, new Metadata());
                });
            }
        }
    }

    private final class ServerSide<Q, R> extends ServerCall<Q, R> {
        private final ClientSide<Q, R> caller;
        private final SimulatedProcess server;

        /** Those not yet delivered. */
        private final List<R> responses = new ArrayList<>();

        private int deliveredCount;

        ServerSide(ClientSide<Q, R> caller, SimulatedProcess server) {
            this.server = server;
            this.caller = caller;
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void sendHeaders(Metadata headers) {}

        @Override
        public void sendMessage(R message) {
            responses.add(caller.convertMessage(message));
            if (deadlineMicros == NO_DEADLINE) {
                transmitResponses();
            }
        }

        /** Retransmits while the stream is full, since no new response then does. */
        @Override
        public boolean isReady() {
            if (responses.size() < MAX_UNDELIVERED_COUNT || deadlineMicros != NO_DEADLINE) {
                return true;
            }
            transmitResponses();
            return false;
        }

        /** As with TCP, a transmission that arrives also delivers the lost and overtaken responses before it. */
        private void transmitResponses() {
            int sentCount = deliveredCount + responses.size();
            server.sendMessage(client, () -> {
                for (; deliveredCount < sentCount; deliveredCount++) {
                    caller.deliverResponse(responses.removeFirst());
                }
            });
        }

        @Override
        public void close(Status status, Metadata trailers) {
            server.sendMessage(client, () -> caller.closeCall(responses, status));
        }

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public MethodDescriptor<Q, R> getMethodDescriptor() {
            return caller.method;
        }
    }
}
