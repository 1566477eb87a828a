package io.gridshed.connector.api;

/** The cell has not answered a request. The request may still take effect, and is safe to repeat. */
public final class CellUnavailableException extends RuntimeException {
    public CellUnavailableException(String message) {
        super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
}
