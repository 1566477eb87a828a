package io.gridshed.core.results;

import java.util.List;

/** A version of an event's result with the regional manifests that it lists. */
public record ResultVersion(PublishedManifest<EventManifest> event, List<PublishedManifest<RegionalManifest>> regions) {
    public List<RegionalManifest> listRegionalManifests() {
        return regions.stream().map(PublishedManifest::manifest).toList();
    }
}
