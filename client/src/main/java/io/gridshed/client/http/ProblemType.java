package io.gridshed.client.http;

import io.gridshed.registry.format.EnumNames;

/** The kinds of error that the operator API reports, each with its HTTP status code. */
public enum ProblemType {
    INVALID_REQUEST(400, "The request is invalid"),
    UNAUTHENTICATED(401, "A valid bearer token is required"),
    FORBIDDEN(403, "The token's role does not permit this request"),
    NOT_FOUND(404, "Not found"),
    METHOD_NOT_ALLOWED(405, "The method is not allowed"),
    REFUSED(409, "The request was refused and never takes effect"),
    CONFIRMATION_REQUIRED(409, "The request needs explicit confirmation"),
    REQUEST_TOO_LARGE(413, "The request is too large"),
    IDEMPOTENCY_KEY_REUSED(422, "The idempotency key belongs to a different request"),
    OVERLOADED(429, "Too many requests of this kind"),
    INTERNAL_ERROR(500, "Internal error"),
    UNAVAILABLE(503, "The service is unavailable"),
    PENDING(503, "The change is committed, but not yet in effect in every region"),
    IN_PROGRESS(503, "The computation continues. Repeat the request with the same idempotency key"),
    OUTCOME_UNKNOWN(504, "The outcome of the request is unknown"),
    CENTER_ROLLED_BACK(504, "The outcome of the request is unknown until the center is restored");

    private final int statusCode;
    private final String title;

    ProblemType(int statusCode, String title) {
        this.statusCode = statusCode;
        this.title = title;
    }

    public int getStatusCode() {
        return statusCode;
    }

    /** Returns the value of a problem's {@code type} member. */
    public String getUri() {
        return "urn:gridshed:problem:" + EnumNames.formatConstant(this).replace('_', '-');
    }

    public Problem createProblem(String detail) {
        return new Problem(getUri(), title, statusCode, detail, null, null, null);
    }

    public ProblemException createException(String detail) {
        return new ProblemException(createProblem(detail));
    }
}
