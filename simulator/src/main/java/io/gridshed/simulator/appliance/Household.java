package io.gridshed.simulator.appliance;

import io.gridshed.simulator.random.RandomStream;

/**
 * What a home's premises meter measures besides its enrolled devices: other load and solar generation. It is a pure function of the
 * seed, the home and the time, and is constant within each quarter of an appliance hour. Thread-safe.
 */
public final class Household {
    private static final int STEPS_PER_HOUR = 4;
    /** The standard deviations of the logarithms of a home's size, and of its load by day, by two hours and by step. */
    private static final double SIZE_SIGMA = 0.5;

    private static final double DAY_SIGMA = 0.2;
    private static final double ACTIVITY_SIGMA = 0.45;
    private static final double STEP_SIGMA = 0.4;
    private static final double MEAN_SOLAR_PEAK_WATTS = 5000;

    private final long seed;
    private final ApplianceClock clock;
    private final double meanWatts;
    private final double solarFraction;

    /** @param originMillis that of the {@link ApplianceModel} */
    public Household(
            long seed, long originMillis, BehaviorSettings behavior, double otherLoadKwMean, double solarFraction) {
        this.seed = seed;
        this.solarFraction = solarFraction;
        clock = new ApplianceClock(originMillis, behavior.timeFactor(), behavior.startHour());
        meanWatts = 1000 * otherLoadKwMean;
    }

    /** Returns other load less solar generation, as power times wall time. */
    public double getNetWattHours(int home, long startMillis, long endMillis) {
        double start = clock.getHour(startMillis) * STEPS_PER_HOUR;
        double end = clock.getHour(endMillis) * STEPS_PER_HOUR;
        long key = RandomStream.deriveKey(seed, home, "household");
        double wattSteps = 0;
        for (long step = (long) Math.floor(start); step < end; step++) {
            wattSteps += (getLoadWatts(key, step) - getSolarWatts(key, step))
                    * (Math.min(end, step + 1.0) - Math.max(start, (double) step));
        }
        return wattSteps / STEPS_PER_HOUR / clock.timeFactor();
    }

    /** The daily shape has its peak in the evening, and a smaller one in the morning. */
    private double getLoadWatts(long key, long step) {
        double angle = 2 * Math.PI * (getMiddleHour(step) - 19) / 24;
        return meanWatts
                * (1 + 0.35 * Math.cos(angle + 0.5) + 0.2 * Math.cos(2 * angle))
                * drawFactor(key, 0, "size", SIZE_SIGMA)
                * drawFactor(key, Math.floorDiv(step, 24 * STEPS_PER_HOUR), "day", DAY_SIGMA)
                * drawFactor(
                        key,
                        Math.floorDiv(step + Math.floorMod(key, 2 * STEPS_PER_HOUR), 2 * STEPS_PER_HOUR),
                        "activity",
                        ACTIVITY_SIGMA)
                * drawFactor(key, step, "step", STEP_SIGMA);
    }

    /** All homes share a day's cloud cover. */
    private double getSolarWatts(long key, long step) {
        if (RandomStream.drawUniform(key, 0, "solar") >= solarFraction) {
            return 0;
        }
        return MEAN_SOLAR_PEAK_WATTS
                * Math.max(0, Math.sin(Math.PI * (ApplianceClock.toHourOfDay(getMiddleHour(step)) - 6) / 14))
                * (0.5 + RandomStream.drawUniform(key, 0, "solar size"))
                * (0.5 + 0.5 * RandomStream.drawUniform(seed, Math.floorDiv(step, 24 * STEPS_PER_HOUR), "cloud cover"))
                * (0.8 + 0.2 * RandomStream.drawUniform(key, step, "cloud"));
    }

    private static double getMiddleHour(long step) {
        return (step + 0.5) / STEPS_PER_HOUR;
    }

    /** Returns a log-normal value with mean 1. */
    private static double drawFactor(long key, long counter, String purpose, double sigma) {
        return Math.exp(sigma * new RandomStream(key, counter, purpose).nextGaussian() - sigma * sigma / 2);
    }
}
