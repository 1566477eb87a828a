package io.gridshed.settlement.verification;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device's baseline, and how it was made.
 *
 * @param baseline null if the device has too little history
 * @param stratumKey the control group that the baseline comes from, if any
 */
record Estimate(
        BaselineMethod method,
        @Nullable Baseline baseline,
        List<Integer> selectedDays,
        String adjustment,
        @Nullable StratumKey stratumKey) {}
