package io.gridshed.center.payments;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.results.CenterResults;
import io.gridshed.proto.payments.MeasuredRow;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.ResultRow;
import java.util.List;
import java.util.function.Supplier;

/** Reads the center's result versions, and their rows from the regions. */
public record PublishedResults(NodeContext context, CenterReplica replica, CenterResults results)
        implements ResultSource {
    @Override
    public List<ResultVersion> listVersions(String eventId) {
        return results.getVersions(eventId);
    }

    @Override
    public Supplier<List<ResultRow>> readRows(PublishedManifest<RegionalManifest> version, int pageIndex) {
        return connectToCell(version).readRows(version, pageIndex);
    }

    /** A row before method version 4 has no program, which only the center's directory can supply. */
    @Override
    public boolean hasMeasuredRows(PublishedManifest<RegionalManifest> version) {
        return replica.isAtLeastVersion7() && version.manifest().parameters().resolveMethodVersion() >= 4;
    }

    @Override
    public Supplier<List<MeasuredRow>> readMeasuredRows(
            PublishedManifest<RegionalManifest> version,
            int firstPageIndex,
            int endPageIndex,
            boolean hasCurrentDeviceRows) {
        return connectToCell(version).readMeasuredRows(version, firstPageIndex, endPageIndex, hasCurrentDeviceRows);
    }

    private CellResultsClient connectToCell(PublishedManifest<RegionalManifest> version) {
        return CellResultsClient.connectToRegion(context, version.manifest().resolveCell());
    }
}
