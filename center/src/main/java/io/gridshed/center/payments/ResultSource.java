package io.gridshed.center.payments;

import io.gridshed.proto.payments.MeasuredRow;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.ResultRow;
import java.util.List;
import java.util.function.Supplier;

/** The published results that payments follow from. Calls block. */
public interface ResultSource {
    /** Returns the versions of the event's result, oldest first. */
    List<ResultVersion> listVersions(String eventId);

    /**
     * Returns a function that decodes the rows of a page.
     *
     * @throws io.grpc.StatusRuntimeException if the region does not answer, or has lost the rows
     */
    Supplier<List<ResultRow>> readRows(PublishedManifest<RegionalManifest> version, int pageIndex);

    /** Returns whether {@link #readMeasuredRows} may be called. It is many times faster. */
    boolean hasMeasuredRows(PublishedManifest<RegionalManifest> version);

    /** As {@link #readRows}, for the output of {@link RowAttributor} on the pages before {@code endPageIndex}. */
    Supplier<List<MeasuredRow>> readMeasuredRows(
            PublishedManifest<RegionalManifest> version,
            int firstPageIndex,
            int endPageIndex,
            boolean hasCurrentDeviceRows);
}
