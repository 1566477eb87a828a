package io.gridshed.server.rpc;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Says why the connection to one node fails, so that an expired certificate or an unresolved name is not taken for a
 * partition. Each kind of cause is logged once per {@link #LOG_INTERVAL}.
 */
final class ConnectionFailureLogger implements ClientInterceptor {
    private static final Duration LOG_INTERVAL = Duration.ofMinutes(5);

    private final String nodeId;
    private final Consumer<String> logWarning;
    private final Cache<Class<?>, Boolean> loggedCauses =
            CacheBuilder.newBuilder().expireAfterWrite(LOG_INTERVAL).build();

    ConnectionFailureLogger(String nodeId, Consumer<String> logWarning) {
        this.nodeId = nodeId;
        this.logWarning = logWarning;
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                super.start(
                        new SimpleForwardingClientCallListener<>(listener) {
                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                logCause(status);
                                super.onClose(status, trailers);
                            }
                        },
                        headers);
            }
        };
    }

    private void logCause(Status status) {
        Throwable failure = status.getCause();
        if (status.getCode() == Status.Code.UNAVAILABLE && failure != null) {
            Throwable cause = Throwables.getRootCause(failure);
            if (loggedCauses.asMap().putIfAbsent(cause.getClass(), true) == null) {
                logWarning.accept("Cannot connect to node=%s: %s".formatted(nodeId, cause));
            }
        }
    }
}
