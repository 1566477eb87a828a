package io.gridshed.center.payments;

import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.ResultRow;
import java.util.List;

/** The published results that payments follow from. Calls block. */
public interface ResultSource {
    /** Returns the versions of the event's result, oldest first. */
    List<ResultVersion> listVersions(String eventId);

    /** @throws io.grpc.StatusRuntimeException if the region does not answer, or has lost the rows */
    List<ResultRow> readRows(PublishedManifest<RegionalManifest> version, int pageIndex);
}
