package io.gridshed.server.http;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.javalin.http.HttpResponseException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps the exceptions of request handlers to problems. */
public final class Problems {
    private static final Logger LOG = LoggerFactory.getLogger(Problems.class);

    private Problems() {}

    public static Problem fromException(Throwable failure) {
        Throwable cause = failure.getCause();
        return switch (failure) {
            case ProblemException e -> e.getProblem();
            case InvalidInputException e -> createProblem(ProblemType.INVALID_REQUEST, e);
            case LogUnavailableException e -> createProblem(ProblemType.UNAVAILABLE, e);
            case OutcomeUnknownException e -> createProblem(ProblemType.OUTCOME_UNKNOWN, e);
            case StatusRuntimeException e -> fromRpcStatus(e.getStatus(), e);
            case HttpResponseException e when e.getStatus() == 404 -> createProblem(ProblemType.NOT_FOUND, e);
            case HttpResponseException e when e.getStatus() == 405 -> createProblem(ProblemType.METHOD_NOT_ALLOWED, e);
            case CompletionException _, ExecutionException _ when cause != null -> fromException(cause);
            default -> reportInternalError(failure);
        };
    }

    private static Problem fromRpcStatus(Status status, Throwable failure) {
        String detail =
                requireNonNullElse(status.getDescription(), status.getCode().name());
        return switch (status.getCode()) {
            case INVALID_ARGUMENT -> ProblemType.INVALID_REQUEST.createProblem(detail);
            case NOT_FOUND -> ProblemType.NOT_FOUND.createProblem(detail);
            case ALREADY_EXISTS -> ProblemType.IN_PROGRESS.createProblem(detail);
            case FAILED_PRECONDITION -> ProblemType.REFUSED.createProblem(detail);
            case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED -> ProblemType.UNAVAILABLE.createProblem(detail);
            // The peer does not list this node, which is new or has been replaced.
            case UNAUTHENTICATED -> ProblemType.UNAVAILABLE.createProblem(detail);
            default -> reportInternalError(failure);
        };
    }

    private static Problem createProblem(ProblemType type, Throwable failure) {
        return type.createProblem(String.valueOf(failure.getMessage()));
    }

    private static Problem reportInternalError(Throwable failure) {
        LOG.error("A request handler failed", failure);
        return ProblemType.INTERNAL_ERROR.createProblem("The request failed; the node's log has the cause");
    }
}
