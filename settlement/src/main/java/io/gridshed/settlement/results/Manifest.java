package io.gridshed.settlement.results;

import java.time.Instant;

/** An element of a hash chain of result versions. */
public sealed interface Manifest permits RegionalManifest, EventManifest {
    /** Identifies the manifest fields and the row encoding of new versions. Every earlier one stays readable. */
    int FORMAT_VERSION = 4;

    int formatVersion();

    String eventId();

    /** Returns the number in the chain, from 1. After a restore or rebuild of its site, a chain skips numbers. */
    int version();

    /** Returns the hash of the preceding manifest, or the empty string in the first version. */
    String previousHash();

    ResultStage stage();

    String reason();

    Instant publishedAt();

    ResultTotals totals();
}
