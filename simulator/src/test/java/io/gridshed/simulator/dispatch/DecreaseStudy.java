package io.gridshed.simulator.dispatch;

import com.google.common.base.Splitter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints one line for each closed-loop run in which a target is lowered. See journal/earlier-measurements.md. */
final class DecreaseStudy {
    private static final double WATTS_PER_DEVICE = 200;
    private static final int START_SECONDS = 60;
    private static final int OBSERVED_SECONDS = 1500;
    private static final double REACHED_RATIO = 1.05;

    /**
     * @param shedRatios each sample of the true shed after the decrease, relative to the new target
     * @param measuredRatios the same of the measured shed
     * @param standardErrorRatio the standard error of the last measured shed, relative to the new target
     */
    record Decrease(double[] shedRatios, double[] measuredRatios, double standardErrorRatio) {}

    /** Returns the highest of {@code ratios} from the first that has reached the new target on, or NaN if none has. */
    static double findRenewedPeak(double[] ratios) {
        return Arrays.stream(ratios)
                .filter(Double::isFinite)
                .dropWhile(ratio -> ratio > REACHED_RATIO)
                .max()
                .orElse(Double.NaN);
    }

    private DecreaseStudy() {}

    /** Arguments: FLEET[,FLEET] DEVICE_COUNT FIRST_SEED LAST_SEED DECREASE_PERCENT[,DECREASE_PERCENT] EVENT_MINUTES [cancel]. */
    static void main(String[] arguments) {
        for (String fleetName : Splitter.on(',').split(arguments[0])) {
            for (String percent : Splitter.on(',').split(arguments[4])) {
                for (int seed = Integer.parseInt(arguments[2]); seed <= Integer.parseInt(arguments[3]); seed++) {
                    Decrease run = runDecrease(
                            fleetName,
                            Integer.parseInt(arguments[1]),
                            seed,
                            Integer.parseInt(percent),
                            Integer.parseInt(arguments[5]),
                            List.of(arguments).contains("cancel"));
                    System.out.printf(
                            "%s decrease=%s%% seed=%d dip=%.1f%% standard_error=%.1f%% renewed_peak=%.1f%% measured_renewed_peak=%.1f%% minutes=%s%n",
                            fleetName,
                            percent,
                            seed,
                            100 * Arrays.stream(run.shedRatios()).min().orElseThrow(),
                            100 * run.standardErrorRatio(),
                            100 * findRenewedPeak(run.shedRatios()),
                            100 * findRenewedPeak(run.measuredRatios()),
                            IntStream.rangeClosed(1, OBSERVED_SECONDS / 60)
                                    .mapToObj(i -> "%.1f".formatted(100 * run.shedRatios()[6 * i]))
                                    .collect(Collectors.joining(" ")));
                }
            }
        }
    }

    static Decrease runDecrease(String fleetName, int deviceCount, long seed, int decreasePercent, int eventMinutes) {
        return runDecrease(fleetName, deviceCount, seed, decreasePercent, eventMinutes, /* shouldCancel= */ false);
    }

    /** @param shouldCancel whether every device is released instead, which shows how fast the appliances let the shed fall */
    static Decrease runDecrease(
            String fleetName, int deviceCount, long seed, int decreasePercent, int eventMinutes, boolean shouldCancel) {
        LoopFleet fleet = LoopFleet.fromName(fleetName, seed);
        var loop = new ClosedLoop(fleet, ClosedLoop.ONE_REGION, deviceCount, seed);
        int amendSeconds = START_SECONDS + 60 * eventMinutes;
        int lastSeconds = amendSeconds + OBSERVED_SECONDS;
        double targetWatts = WATTS_PER_DEVICE * deviceCount * (100 - decreasePercent) / 100;
        loop.runUntil(START_SECONDS);
        loop.submitEvent(loop.createSpec("E1", WATTS_PER_DEVICE * deviceCount, START_SECONDS, lastSeconds + 240));
        loop.runUntil(amendSeconds);
        if (shouldCancel) {
            loop.cancelEvent("E1", 0);
        } else {
            loop.amendTarget("E1", targetWatts);
        }
        loop.runUntil(lastSeconds + 1);
        List<ClosedLoop.Sample> samples = IntStream.iterate(
                        amendSeconds, seconds -> seconds <= lastSeconds, seconds -> seconds + ClosedLoop.SAMPLE_SECONDS)
                .mapToObj(loop::getSample)
                .toList();
        return new Decrease(
                samples.stream()
                        .mapToDouble(sample -> sample.truth().shedWatts() / targetWatts)
                        .toArray(),
                samples.stream()
                        .mapToDouble(sample -> sample.reportedWatts() / targetWatts)
                        .toArray(),
                loop.getSample(lastSeconds).standardErrorWatts() / targetWatts);
    }
}
