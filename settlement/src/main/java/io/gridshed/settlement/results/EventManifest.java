package io.gridshed.settlement.results;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of an event's result over all of its regions, as the center publishes it.
 *
 * @param regions one version for each cell
 * @param missingRegions the regions with a cell that has no version
 * @param missingCells all of those cells; null unless one of them is in a region of several cells
 * @param totals the sum over {@code regions}; it lacks the missing cells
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
        @Nullable List<String> missingCells,
        ResultTotals totals)
        implements Manifest {
    /** Names a regional version and the hash of its manifest. */
    public record RegionReference(String region, @Nullable String cell, int version, String hash) implements CellPart {}

    public List<String> resolveMissingCells() {
        return missingCells == null ? missingRegions : missingCells;
    }

    /** Returns text such as "south" or "north (cells north-b)", or the empty string. */
    public String describeMissingParts() {
        return describeMissingParts(missingRegions, missingCells);
    }

    public static String describeMissingParts(List<String> missingRegions, @Nullable List<String> missingCells) {
        return String.join(", ", missingRegions)
                + (missingCells == null ? "" : " (cells " + String.join(", ", missingCells) + ")");
    }
}
