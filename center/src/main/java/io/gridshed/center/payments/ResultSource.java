package io.gridshed.center.payments;

import io.gridshed.core.results.PublishedManifest;
import io.gridshed.core.results.RegionalManifest;
import io.gridshed.core.results.ResultVersion;
import io.gridshed.core.verification.ResultRow;
import java.util.List;

/** The published results that payments follow from. Calls block. */
public interface ResultSource {
    /** Returns the versions of the event's result, oldest first. */
    List<ResultVersion> listVersions(String eventId);

    /** @throws io.grpc.StatusRuntimeException if the region does not answer, or has lost the rows */
    List<ResultRow> readRows(PublishedManifest<RegionalManifest> version, int pageIndex);
}
