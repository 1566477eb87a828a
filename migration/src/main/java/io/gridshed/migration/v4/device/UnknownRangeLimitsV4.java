package io.gridshed.migration.v4.device;

/** Bounds a meter of unknown range, in both directions, by the larger of a multiple of its rating and a fixed power. */
public record UnknownRangeLimitsV4(double maxRatedPowerFactor, double alwaysPossibleKw) {
    /** The fixed power is 100 A at 240 V. */
    public static final UnknownRangeLimitsV4 DEFAULT = new UnknownRangeLimitsV4(4, 24);

    public MeterRangeV4 computeRange(int ratedWatts) {
        // Half of the range of an int leaves room for the tolerance that MeterRangeV4 adds.
        int watts = (int)
                Math.min(Integer.MAX_VALUE / 2.0, Math.max(maxRatedPowerFactor * ratedWatts, alwaysPossibleKw * 1000));
        return new MeterRangeV4(-watts, watts);
    }
}
