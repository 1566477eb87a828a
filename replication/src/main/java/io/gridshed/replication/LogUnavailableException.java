package io.gridshed.replication;

/** The operation had no effect and never will, because this node could not reach a leader or a majority in time. */
public final class LogUnavailableException extends RuntimeException {
    public LogUnavailableException(String message) {
        super(message);
    }
}
