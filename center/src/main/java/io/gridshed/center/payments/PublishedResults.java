package io.gridshed.center.payments;

import io.gridshed.center.results.CenterResults;
import io.gridshed.core.results.PublishedManifest;
import io.gridshed.core.results.RegionalManifest;
import io.gridshed.core.results.ResultVersion;
import io.gridshed.core.verification.ResultRow;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.RegionResultsClient;
import java.util.List;

/** Reads the center's result versions, and their rows from the regions. */
public record PublishedResults(NodeContext context, CenterResults results) implements ResultSource {
    @Override
    public List<ResultVersion> listVersions(String eventId) {
        return results.getVersions(eventId);
    }

    @Override
    public List<ResultRow> readRows(PublishedManifest<RegionalManifest> version, int pageIndex) {
        return RegionResultsClient.connectToRegion(context, version.manifest().region())
                .readRows(version, pageIndex);
    }
}
