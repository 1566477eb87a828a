package io.gridshed.client.http;

/** Thrown by a handler to answer with a problem, and by the client when it receives one. */
public final class ProblemException extends RuntimeException {
    private final Problem problem;

    public ProblemException(Problem problem) {
        super(problem.detail());
        this.problem = problem;
    }

    public Problem getProblem() {
        return problem;
    }
}
