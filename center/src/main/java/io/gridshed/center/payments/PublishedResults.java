package io.gridshed.center.payments;

import io.gridshed.center.results.CenterResults;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.ResultRow;
import java.util.List;

/** Reads the center's result versions, and their rows from the regions. */
public record PublishedResults(NodeContext context, CenterResults results) implements ResultSource {
    @Override
    public List<ResultVersion> listVersions(String eventId) {
        return results.getVersions(eventId);
    }

    @Override
    public List<ResultRow> readRows(PublishedManifest<RegionalManifest> version, int pageIndex) {
        return CellResultsClient.connectToRegion(context, version.manifest().region())
                .readRows(version, pageIndex);
    }
}
