package io.gridshed.simulator.appliance;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The errors of a fleet's ratings and meters.
 *
 * @param ratingErrorSigma sigma of the log-normal factor, with mean 1, between an enrolled and the true rating
 * @param noiseSigma the standard deviation of a power meter's relative error in each appliance minute
 * @param faults a device has at most one of them
 */
public record MeterSettings(double ratingErrorSigma, double noiseSigma, List<MeterFault> faults) {
    public static final MeterSettings EXACT = new MeterSettings(0, 0, List.of());

    public MeterSettings {
        checkNonNegative("rating_error_sigma", ratingErrorSigma);
        checkFraction("meter_noise_sigma", noiseSigma);
        faults = List.copyOf(faults);
        double faultyFraction =
                faults.stream().mapToDouble(MeterFault::fraction).sum();
        checkArgument(faultyFraction <= 1, "The fractions of meter_faults sum to %s, which exceeds 1", faultyFraction);
    }

    /** Returns the fault that a uniform value in [0, 1) selects, or null for a working meter. */
    @Nullable
    MeterFault chooseFault(double uniform) {
        double cumulativeFraction = 0;
        for (MeterFault fault : faults) {
            cumulativeFraction += fault.fraction();
            if (uniform < cumulativeFraction) {
                return fault;
            }
        }
        return null;
    }
}
