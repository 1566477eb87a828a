package io.gridshed.simulator.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.settlement.verification.MeterSource;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Runs one emergency whose target changes at a fixed interval. The arguments are the fleet's name, device_count, seed, interval_s,
 * the largest relative change, duration_s and watts_per_device.
 */
final class SetpointStudy {
    static final String EVENT_ID = "E1";
    static final int START_SECONDS = 60;
    private static final int EMERGENCY_PRIORITY = 100;

    private SetpointStudy() {}

    public static void main(String[] arguments) {
        int deviceCount = Integer.parseInt(arguments[1]);
        long seed = Long.parseLong(arguments[2]);
        int intervalSeconds = Integer.parseInt(arguments[3]);
        double maxChange = Double.parseDouble(arguments[4]);
        int changeCount = Integer.parseInt(arguments[5]) / intervalSeconds;
        double[] targetWatts =
                drawTargets(Double.parseDouble(arguments[6]) * deviceCount, maxChange, changeCount, seed);
        var verified = new VerifiedLoop(LoopFleet.fromName(arguments[0], seed), deviceCount, seed);
        ClosedLoop loop = verified.loop;
        int endSeconds = START_SECONDS + changeCount * intervalSeconds;
        followTargets(loop, intervalSeconds, changeCount, endSeconds, index -> targetWatts[index]);
        CellEvent event = verified.region.getEvent(EVENT_ID);
        double[] errors = IntStream.range(0, changeCount)
                .mapToDouble(index -> {
                    int changeSeconds = START_SECONDS + (index + 1) * intervalSeconds;
                    return loop.getTrueShedWatts(changeSeconds - 70, changeSeconds - 10) / targetWatts[index] - 1;
                })
                .toArray();
        for (double error : errors) {
            System.out.printf("%.0f ", 100 * error);
        }
        loop.runUntil(endSeconds + changeCount * intervalSeconds / 10 + 600);
        VerifiedLoop.Comparison result = verified.verifyEvents(300, MeterSource.DEVICES, UnaryOperator.identity())
                .getFirst();
        System.out.printf(
                "%nlast_minute_mean_error=%.3f selected_fraction=%.2f verified_ratio=%.3f interval=%.3f..%.3f%n",
                IntStream.range(0, changeCount)
                        .mapToDouble(index -> Math.abs(errors[index]))
                        .average()
                        .orElseThrow(),
                (double) event.selectedDevices().getCardinality() / deviceCount,
                result.totals().shedWh() / result.trueShedWh(),
                result.totals().shedLowWh() / result.trueShedWh(),
                result.totals().shedHighWh() / result.trueShedWh());
    }

    /** Returns targets that each differ from the previous one, and from {@code baseWatts}, by up to {@code maxChange}. */
    private static double[] drawTargets(double baseWatts, double maxChange, int count, long seed) {
        var random = new SplittableRandom(seed);
        var targetWatts = new double[count];
        targetWatts[0] = baseWatts;
        for (int index = 1; index < count; index++) {
            targetWatts[index] = random.nextDouble(
                    (1 - maxChange) * Math.max(baseWatts, targetWatts[index - 1]),
                    (1 + maxChange) * Math.min(baseWatts, targetWatts[index - 1]));
        }
        return targetWatts;
    }

    /** Starts the emergency, and returns at the end of the last target's interval. */
    static void followTargets(
            ClosedLoop loop, int intervalSeconds, int targetCount, int endSeconds, IntToDoubleFunction getTargetWatts) {
        loop.runUntil(START_SECONDS);
        loop.submitEvent(loop.createSpec(EVENT_ID, getTargetWatts.applyAsDouble(0), START_SECONDS, endSeconds)
                .setPriority(EMERGENCY_PRIORITY));
        for (int index = 1; index < targetCount; index++) {
            loop.runUntil(START_SECONDS + index * intervalSeconds);
            loop.amendTarget(EVENT_ID, getTargetWatts.applyAsDouble(index));
        }
        loop.runUntil(START_SECONDS + targetCount * intervalSeconds);
    }
}
