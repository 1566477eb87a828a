package io.gridshed.server.rpc;

import com.google.common.base.Throwables;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.Optional;
import java.util.function.Supplier;

/** Completes a gRPC call from a blocking handler. */
public final class RpcResponses {
    private RpcResponses() {}

    public static <T> void sendResponse(StreamObserver<T> observer, Supplier<T> handler) {
        completeCall(observer, () -> observer.onNext(handler.get()));
    }

    /** Runs {@code handler} and ends the call. A failure without a {@linkplain #findStatus status} propagates. */
    public static void completeCall(StreamObserver<?> observer, Runnable handler) {
        try {
            handler.run();
            observer.onCompleted();
        } catch (RuntimeException failure) {
            observer.onError(findStatus(failure).orElseThrow(() -> failure).asRuntimeException());
        }
    }

    /** Returns the status of a rejection, or {@code UNAVAILABLE} if a log cannot serve, so that the caller fails over. */
    public static Optional<Status> findStatus(RuntimeException failure) {
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            if (cause instanceof StatusRuntimeException rejection) {
                return Optional.of(rejection.getStatus());
            } else if (cause instanceof LogUnavailableException || cause instanceof OutcomeUnknownException) {
                return Optional.of(Status.UNAVAILABLE.withDescription(cause.getMessage()));
            }
        }
        return Optional.empty();
    }
}
