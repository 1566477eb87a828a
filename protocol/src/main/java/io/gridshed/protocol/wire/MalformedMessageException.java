package io.gridshed.protocol.wire;

/** Received bytes violate their format. It has no stack trace, because any remote sender can cause it at line rate. */
public final class MalformedMessageException extends RuntimeException {
    public MalformedMessageException(String message) {
        super(message, null, false, false);
    }

    /** Reports a received value that a message's constructor refused. */
    public MalformedMessageException(IllegalArgumentException cause) {
        super(cause.getMessage(), cause, false, false);
    }
}
