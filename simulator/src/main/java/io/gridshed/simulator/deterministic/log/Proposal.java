package io.gridshed.simulator.deterministic.log;

import io.gridshed.replication.AppliedEntry;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call of {@code append}, compared by identity. */
final class Proposal {
    static final long NOT_SENT = 0;

    /** Null for a no-op. */
    final byte @Nullable [] content;

    final CompletableFuture<AppliedEntry> result = new CompletableFuture<>();

    /** The only term in which the proposal can enter the log, or {@link #NOT_SENT}. */
    long sentTerm = NOT_SENT;

    Proposal(byte @Nullable [] content) {
        this.content = content;
    }
}
