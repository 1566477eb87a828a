package io.gridshed.settlement.results;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A version of an event's result with the regional manifests that it lists.
 *
 * @param staleRegions only in the response to a request: the listed regions that did not recompute their result for it
 */
public record ResultVersion(
        PublishedManifest<EventManifest> event,
        List<PublishedManifest<RegionalManifest>> regions,
        @Nullable List<String> staleRegions) {
    public ResultVersion(PublishedManifest<EventManifest> event, List<PublishedManifest<RegionalManifest>> regions) {
        this(event, regions, /* staleRegions= */ null);
    }

    public List<RegionalManifest> listRegionalManifests() {
        return regions.stream().map(PublishedManifest::manifest).toList();
    }
}
