package io.gridshed.settlement.verification;

import java.util.List;

/** One version of {@code control_group}, for one pass over one page. */
interface ControlGroupMethod {
    /** The first pass. */
    List<ControlSums> sumControls(List<Participant> page);

    /** Returns the baseline of the selected device, and leaves its readings in {@link DeviceInputs#eventDayValues}. */
    Estimate estimateBaseline(Participant participant);

    /** Adds the residuals of the control that was estimated last to the variance of its stratum. */
    void addResiduals(Baseline baseline, UnitSpan unit, StratumKey key, UnitStatistics statistics);

    /** Returns whether the variance covers {@code position} of the device that was last estimated from controls. */
    boolean hasVariance(int position);
}
