package io.gridshed.settlement.results;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A version of an event's result with the regional manifests that it lists.
 *
 * @param staleRegions only in the response to a request: the regions with a listed cell that did not recompute its result for it
 * @param regionTotals see {@link RegionalFigures#sumRegions}
 */
public record ResultVersion(
        PublishedManifest<EventManifest> event,
        List<PublishedManifest<RegionalManifest>> regions,
        @Nullable List<String> staleRegions,
        @Nullable Map<String, ResultTotals> regionTotals) {
    public ResultVersion(
            PublishedManifest<EventManifest> event,
            List<PublishedManifest<RegionalManifest>> regions,
            @Nullable List<String> staleRegions) {
        this(
                event,
                regions,
                staleRegions,
                RegionalFigures.sumRegions(
                        regions.stream().map(PublishedManifest::manifest).toList(),
                        event.manifest().missingRegions()));
    }

    public ResultVersion(PublishedManifest<EventManifest> event, List<PublishedManifest<RegionalManifest>> regions) {
        this(event, regions, /* staleRegions= */ null);
    }

    public List<RegionalManifest> listRegionalManifests() {
        return regions.stream().map(PublishedManifest::manifest).toList();
    }
}
