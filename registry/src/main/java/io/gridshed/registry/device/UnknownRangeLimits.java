package io.gridshed.registry.device;

/** Bounds a meter of unknown range, in both directions, by the larger of a multiple of its rating and a fixed power. */
public record UnknownRangeLimits(double maxRatedPowerFactor, double alwaysPossibleKw) {
    /** The fixed power is 100 A at 240 V. */
    public static final UnknownRangeLimits DEFAULT = new UnknownRangeLimits(4, 24);

    public MeterRange computeRange(int ratedWatts) {
        // Half of the range of an int leaves room for the tolerance that MeterRange adds.
        int watts = (int)
                Math.min(Integer.MAX_VALUE / 2.0, Math.max(maxRatedPowerFactor * ratedWatts, alwaysPossibleKw * 1000));
        return new MeterRange(-watts, watts);
    }
}
