package io.gridshed.simulator.deterministic.runtime;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Carries unary gRPC calls over the simulated network. A call that times out may still run on the server. */
final class SimulatedChannel extends Channel {
    private final SimulatedProcess client;
    private final RpcEndpoint server;
    private final long deadlineMicros;

    SimulatedChannel(SimulatedProcess client, RpcEndpoint server, long deadlineMicros) {
        this.client = client;
        this.server = server;
        this.deadlineMicros = deadlineMicros;
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        return new ClientSide<>(method, requireNonNull(options.getExecutor()));
    }

    @Override
    public String authority() {
        return server.process().getHost().getId();
    }

    private final class ClientSide<Q, R> extends ClientCall<Q, R> {
        private final MethodDescriptor<Q, R> method;
        private final Executor executor;
        /** Null once the call is closed. */
        private @Nullable Listener<R> listener;

        ClientSide(MethodDescriptor<Q, R> method, Executor executor) {
            this.method = method;
            this.executor = executor;
        }

        @Override
        public void start(Listener<R> responseListener, Metadata headers) {
            listener = responseListener;
            client.scheduleTask(
                    deadlineMicros - client.getTrueMicros(), () -> closeCall(null, Status.DEADLINE_EXCEEDED));
        }

        @Override
        @SuppressWarnings("unchecked") // The name of a method determines its types.
        public void sendMessage(Q request) {
            var definition = (ServerMethodDefinition<Q, R>)
                    requireNonNull(server.service().getMethod(method.getFullMethodName()));
            client.sendMessage(
                    server.process(),
                    () -> server.process().startThread(() -> {
                        ServerCall.Listener<Q> handler =
                                definition.getServerCallHandler().startCall(new ServerSide<>(this), new Metadata());
                        handler.onMessage(request);
                        handler.onHalfClose();
                    }));
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void halfClose() {}

        @Override
        public void cancel(@Nullable String message, @Nullable Throwable cause) {
            closeCall(null, Status.CANCELLED);
        }

        void closeCall(@Nullable R response, Status status) {
            Listener<R> openListener = listener;
            listener = null;
            if (openListener != null) {
                executor.execute(() -> {
                    if (response != null) {
                        openListener.onMessage(response);
                    }
                    openListener.onClose(status, new Metadata());
                });
            }
        }
    }

    private final class ServerSide<Q, R> extends ServerCall<Q, R> {
        private final ClientSide<Q, R> caller;
        private @Nullable R response;

        ServerSide(ClientSide<Q, R> caller) {
            this.caller = caller;
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void sendHeaders(Metadata headers) {}

        @Override
        public void sendMessage(R message) {
            response = message;
        }

        @Override
        public void close(Status status, Metadata trailers) {
            server.process().sendMessage(client, () -> caller.closeCall(response, status));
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
