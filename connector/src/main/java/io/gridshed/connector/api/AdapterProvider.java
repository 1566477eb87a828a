package io.gridshed.connector.api;

import java.io.IOException;

/** One kind of adapter. {@link java.util.ServiceLoader} finds its implementations. */
public interface AdapterProvider {
    /** Returns the {@code kind} that names this adapter in {@code cluster.yaml}. */
    String getKind();

    /** Starts serving equipment. It must not wait for the cell, which may be down. */
    Adapter startAdapter(AdapterContext context) throws IOException;
}
