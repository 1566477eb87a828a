package io.gridshed.connector.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;

/** One kind of adapter. {@link java.util.ServiceLoader} finds its implementations. */
public interface AdapterProvider {
    /** Returns the {@code kind} that names this adapter in {@code cluster.yaml}. */
    String getKind();

    /** Throws an {@code InvalidInputException} if {@link #startAdapter} would refuse these settings. */
    default void checkSettings(String connectorName, JsonNode settings) {}

    /** Starts serving equipment. It must not wait for the cell, which may be down. */
    Adapter startAdapter(AdapterContext context) throws IOException;
}
