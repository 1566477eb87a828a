package io.gridshed.connector.link;

import java.util.concurrent.CompletableFuture;

/** Asks the other processes of this connector and region for their readiness. */
@FunctionalInterface
public interface ProcessProbe {
    /** The readiness of several processes is the greatest of theirs. */
    enum Readiness {
        /** Every process has answered that it has no serving node, or there is none. */
        NOT_READY,
        UNREACHABLE,
        READY
    }

    /** Does not block, and the result completes normally. */
    CompletableFuture<Readiness> probeOtherProcesses();
}
