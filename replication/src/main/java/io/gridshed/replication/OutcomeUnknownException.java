package io.gridshed.replication;

/** An entry was sent to a leader, and this node does not know whether it was or will be applied. */
public final class OutcomeUnknownException extends RuntimeException {
    public OutcomeUnknownException(String message) {
        super(message);
    }
}
