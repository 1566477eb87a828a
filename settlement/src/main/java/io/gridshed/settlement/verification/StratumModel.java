package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;
import static io.gridshed.settlement.verification.ProfileBuilder.PROFILE_SCALE;

import java.util.List;

/** Turns the profile of a stratum's device into its baseline, by the ratio or the difference that the controls show. */
final class StratumModel {
    private final ControlSums sums;
    private final ArmSums arms;
    private final boolean[] usesRatio;
    private final long[] multipliers;
    private final long[] addends;
    private final long[] divisors;

    /** @param sameTypeSums the sums of all strata of the device's type, which serve where the stratum has no control */
    StratumModel(ControlSums sums, List<ControlSums> sameTypeSums, int minimumControlCount) {
        this.sums = sums;
        arms = sums.requireArms();
        int measuredCount = sums.readingSums().length;
        usesRatio = new boolean[measuredCount];
        multipliers = new long[measuredCount];
        addends = new long[measuredCount];
        divisors = new long[measuredCount];
        for (int position = 0; position < measuredCount; position++) {
            usesRatio[position] = sums.hasStableRatio(position, minimumControlCount);
            if (usesRatio[position]) {
                multipliers[position] = sums.readingSums()[position];
                divisors[position] = sums.profileSums()[position];
            } else if (arms.lacksControls(position)) {
                addPooledControls(position, sameTypeSums);
            } else {
                addDifference(position, sums);
            }
        }
    }

    Baseline createBaseline(long[] profile) {
        return new Baseline(profile, multipliers, addends, divisors, /* isFloored= */ false);
    }

    boolean hasBaseline(int position) {
        return divisors[position] > 0;
    }

    /** Returns a weighted sum of devices' baselines, from the sum of their weighted profiles and that of their weights. */
    double sumBaselines(int position, long profileSum, long weightSum) {
        return ((double) profileSum * multipliers[position] + (double) weightSum * addends[position])
                / divisors[position];
    }

    boolean hasVariance(int position) {
        return arms.controlCounts()[position] >= 2;
    }

    /**
     * Returns a control's share of the two errors of the stratum's shed: that of the controls' mean, and the treated devices'
     * own deviation from it. Each interval has its own weights, because readings go missing and other events take devices.
     */
    ControlError computeError(Baseline baseline, long[] readings, Positions positions) {
        double leverageSum = 0;
        int positionCount = 0;
        double controlErrorWh = 0;
        double treatedErrorWh = 0;
        for (int position = positions.windowStart(); position < positions.windowEnd(); position++) {
            positionCount += hasVariance(position) ? 1 : 0;
            if (readings[position] == MISSING || !hasVariance(position)) {
                continue;
            }
            double controlCount = (double) arms.controlCounts()[position];
            double profileSum = (double) sums.profileSums()[position];
            double armRatio = (double) arms.treatedCounts()[position] / controlCount;
            // A control is part of its own baseline, which shrinks its residual by this leverage.
            double leverage =
                    usesRatio[position] ? (double) baseline.profile()[position] / profileSum : 1 / controlCount;
            leverageSum += leverage;
            if (leverage < 1) {
                double residualWh =
                        ((double) readings[position] - baseline.computeEnergy(position)) / Math.sqrt(1 - leverage);
                double weight =
                        usesRatio[position] ? (double) arms.treatedProfileSums()[position] / profileSum : armRatio;
                controlErrorWh += weight * residualWh;
                treatedErrorWh += Math.sqrt(armRatio) * residualWh;
            }
        }
        return new ControlError(controlErrorWh, treatedErrorWh, leverageSum / Math.max(1, positionCount), 1);
    }

    /** Uses the difference from the profile if the device and some controls have one, and otherwise their mean reading. */
    private void addPooledControls(int position, List<ControlSums> sameTypeSums) {
        for (ControlSums other : sameTypeSums) {
            if (sums.key().hasProfile() && other.key().hasProfile()) {
                addDifference(position, other);
            }
        }
        if (divisors[position] == 0) {
            for (ControlSums other : sameTypeSums) {
                addends[position] += other.readingSums()[position];
                divisors[position] += other.requireArms().controlCounts()[position];
            }
        }
    }

    /** The baseline becomes the profile plus the mean of reading minus profile over the controls added so far. */
    private void addDifference(int position, ControlSums controls) {
        long controlCount = controls.requireArms().controlCounts()[position];
        multipliers[position] += controlCount;
        addends[position] += PROFILE_SCALE * controls.readingSums()[position] - controls.profileSums()[position];
        divisors[position] += PROFILE_SCALE * controlCount;
    }
}
