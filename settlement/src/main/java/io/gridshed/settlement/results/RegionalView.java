package io.gridshed.settlement.results;

import io.gridshed.settlement.verification.VerificationParameters;
import org.jspecify.annotations.Nullable;

/** A cell's figures under a method of the caller's choice. They are neither stored nor signed, and settle nothing. */
public record RegionalView(
        String region,
        @Nullable String cell,
        RegionalManifest.Cut cut,
        VerificationParameters parameters,
        ResultTotals totals,
        IntervalSeries intervals,
        @Nullable LostPeriod lostPeriod)
        implements RegionalFigures {}
