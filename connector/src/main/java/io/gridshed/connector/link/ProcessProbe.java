package io.gridshed.connector.link;

import java.util.concurrent.CompletableFuture;

/** Asks the other processes of this connector and region for their readiness. */
@FunctionalInterface
public interface ProcessProbe {
    /** Does not block. The result completes normally, with true if one of them has a serving node. */
    CompletableFuture<Boolean> isOtherProcessReady();
}
