package io.gridshed.protocol.wire;

/** Received bytes violate their format. It has no stack trace, because any remote sender can cause it at line rate. */
public final class MalformedMessageException extends RuntimeException {
    public MalformedMessageException(String message) {
        super(message, null, false, false);
    }
}
