package io.gridshed.settlement.results;

import java.time.Instant;
import java.util.List;

/**
 * One version of an event's result over all of its regions, as the center publishes it.
 *
 * @param totals the sum over {@code regions}; it lacks {@code missingRegions}
 */
public record EventManifest(
        int formatVersion,
        String eventId,
        int version,
        String previousHash,
        ResultStage stage,
        String reason,
        Instant publishedAt,
        List<RegionReference> regions,
        List<String> missingRegions,
        ResultTotals totals)
        implements Manifest {
    /** Names a regional version and the hash of its manifest. */
    public record RegionReference(String region, int version, String hash) {}
}
