package io.gridshed.connector.api;

/** A running adapter. It stores nothing durably, and may be killed at any time. */
public interface Adapter extends AutoCloseable {
    @Override
    void close();
}
