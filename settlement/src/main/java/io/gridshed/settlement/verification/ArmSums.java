package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.ControlSums.addArrays;
import static io.gridshed.settlement.verification.PageReadings.MISSING;

import com.google.common.collect.Comparators;
import com.google.common.math.LongMath;

/**
 * Sums over the devices of both arms of a stratum that have a reading, for each measured interval. They decide between
 * the ratio and the difference, and weight the variance.
 *
 * @param treatedProfileSums in units of 1/2520 Wh
 * @param negativeProfileCounts the devices that usually export
 * @param squaredProfileSums of profiles in units of 1/8 Wh, in which the squares of a region fit 64 bits
 */
public record ArmSums(
        String deviceType,
        long[] controlCounts,
        long[] treatedCounts,
        long[] treatedProfileSums,
        long[] negativeProfileCounts,
        long[] squaredProfileSums) {
    /** Converts a profile value to the unit of {@link #squaredProfileSums}. */
    static final long SQUARED_PROFILE_DIVISOR = ProfileBuilder.PROFILE_SCALE / 8;

    static ArmSums createEmpty(String deviceType, int length) {
        return new ArmSums(
                deviceType, new long[length], new long[length], new long[length], new long[length], new long[length]);
    }

    void addDevice(boolean isTreated, long[] readings, long[] profile) {
        long[] counts = isTreated ? treatedCounts : controlCounts;
        for (int position = 0; position < counts.length; position++) {
            if (readings[position] == MISSING || profile[position] == MISSING) {
                continue;
            }
            counts[position]++;
            treatedProfileSums[position] += isTreated ? profile[position] : 0;
            negativeProfileCounts[position] += profile[position] < 0 ? 1 : 0;
            long coarseProfile = Math.ceilDiv(profile[position], SQUARED_PROFILE_DIVISOR);
            squaredProfileSums[position] = LongMath.saturatedAdd(
                    squaredProfileSums[position], LongMath.saturatedMultiply(coarseProfile, coarseProfile));
        }
    }

    /** Returns whether a treated device has a reading at {@code position}, and no control has. */
    boolean lacksControls(int position) {
        return controlCounts[position] == 0 && treatedCounts[position] > 0;
    }

    ArmSums addSums(ArmSums other) {
        return new ArmSums(
                Comparators.min(deviceType, other.deviceType),
                addArrays(controlCounts, other.controlCounts),
                addArrays(treatedCounts, other.treatedCounts),
                addArrays(treatedProfileSums, other.treatedProfileSums),
                addArrays(negativeProfileCounts, other.negativeProfileCounts),
                addArrays(squaredProfileSums, other.squaredProfileSums));
    }
}
