package io.gridshed.connector.ocpp;

import java.util.concurrent.Executor;

/** A session's connection, thread and monotonic clock. */
public interface SessionRuntime extends Executor {
    long getMonotonicMillis();

    void sendText(String text);

    /** Closes the connection and discards what it has not sent. */
    void closeConnection();
}
