package io.gridshed.cell.results;

import io.gridshed.cell.results.ComputedVersion.Page;
import io.gridshed.settlement.verification.ControlSums;
import java.util.List;

/** Runs both passes over the pages of one version, on this voter or another. Thread-safe. */
interface PageSource {
    List<ControlSums> sumControls(int pageIndex);

    /** @param controlSums those of all pages; the same in every call */
    Page computePage(int pageIndex, List<ControlSums> controlSums);
}
