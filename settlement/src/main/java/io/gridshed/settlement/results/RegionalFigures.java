package io.gridshed.settlement.results;

import io.gridshed.settlement.verification.VerificationParameters;
import org.jspecify.annotations.Nullable;

/** What one method computes for one region's share of an event. */
public sealed interface RegionalFigures permits RegionalManifest, RegionalView {
    String region();

    VerificationParameters parameters();

    ResultTotals totals();

    /** Returns null in method version 1. */
    @Nullable
    IntervalSeries intervals();

    /** Returns null unless the totals lack a part of the event. */
    @Nullable
    LostPeriod lostPeriod();
}
