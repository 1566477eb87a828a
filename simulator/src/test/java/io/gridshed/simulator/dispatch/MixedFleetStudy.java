package io.gridshed.simulator.dispatch;

import io.gridshed.proto.dispatch.RoundMeasurement;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Holds 200 W per device for an hour, with much of the field fleet behind vendors' clouds. The arguments are the variant,
 * the device count, the first and last seed, and the number of consecutive days.
 */
public final class MixedFleetStudy {
    static final int START_SECONDS = 60;

    private static final double TARGET_WATTS_PER_DEVICE = 200;

    private MixedFleetStudy() {}

    /** @param ratios each minute's true shed, relative to the target */
    @SuppressWarnings("ArrayRecordComponent")
    record Hold(double[] ratios, double coveredFraction, double estimatedFraction) {
        /** Returns the absolute errors from the tenth minute on. */
        double[] getSteadyErrors() {
            return Arrays.stream(ratios)
                    .skip(9)
                    .map(ratio -> Math.abs(ratio - 1))
                    .toArray();
        }
    }

    public static void main(String[] arguments) {
        int deviceCount = Integer.parseInt(arguments[1]);
        for (long seed = Long.parseLong(arguments[2]); seed <= Long.parseLong(arguments[3]); seed++) {
            ClosedLoop loop = createLoop(arguments[0], deviceCount, seed);
            for (int day = 1; day <= Integer.parseInt(arguments[4]); day++) {
                Hold hold = holdTarget(loop, "E" + day, TARGET_WATTS_PER_DEVICE * deviceCount, 60);
                System.out.printf(
                        "%s seed=%d day=%d minute5=%.3f within5=%.2f worst=%.3f covered=%.2f estimated=%.2f  %s%n",
                        arguments[0],
                        seed,
                        day,
                        hold.ratios()[4],
                        Arrays.stream(hold.getSteadyErrors())
                                .map(error -> error <= 0.05 ? 1 : 0)
                                .average()
                                .orElseThrow(),
                        Arrays.stream(hold.getSteadyErrors()).max().orElseThrow(),
                        hold.coveredFraction(),
                        hold.estimatedFraction(),
                        Arrays.stream(hold.ratios())
                                .mapToObj(ratio -> "%.0f".formatted(100 * ratio))
                                .collect(Collectors.joining(" ")));
                loop.startNextDay(seed);
            }
        }
    }

    static ClosedLoop createLoop(String variant, int deviceCount, long seed) {
        LoopCloud.Mix mix = switch (variant) {
            case "direct" -> LoopCloud.Mix.NONE;
            case "mixed" -> new LoopCloud.Mix(0.85, 0.35, 0, 0, 0, false);
            case "as-prompt" -> new LoopCloud.Mix(0.85, 0.35, 0, 0, 0, true);
            case "weak-vendor" -> new LoopCloud.Mix(0.85, 0.35, 0.25, 0, 0, false);
            case "all-late" -> new LoopCloud.Mix(1, 1, 0, 0, 0, false);
            case "unmetered" -> new LoopCloud.Mix(0.85, 0.35, 0, 1, 0, false);
            case "groups" -> new LoopCloud.Mix(0.85, 0.35, 0, 0, 20, false);
            default -> throw new IllegalArgumentException("Unknown variant=" + variant);
        };
        var loop = new ClosedLoop(
                FieldFleet.createVariant("field", seed).withClouds(mix), ClosedLoop.TWO_REGIONS, deviceCount, seed);
        loop.regions.values().forEach(LoopCell::qualifyMeters);
        return loop;
    }

    static Hold holdTarget(ClosedLoop loop, String eventId, double targetWatts, int minuteCount) {
        int endSeconds = START_SECONDS + 60 * minuteCount;
        loop.runUntil(START_SECONDS);
        loop.submitEvent(
                loop.createSpec(eventId, targetWatts, START_SECONDS, endSeconds).setPriority(95));
        loop.runUntil(endSeconds + 1);
        List<RoundMeasurement> measurements = loop.regions.values().stream()
                .map(region -> ClosedLoop.getMeasurement(region.getEvent(eventId)))
                .toList();
        return new Hold(
                IntStream.range(0, minuteCount)
                        .map(minute -> START_SECONDS + 60 * minute)
                        .mapToDouble(seconds -> loop.getTrueShedWatts(seconds, seconds + 60) / targetWatts)
                        .toArray(),
                IntStream.range(1, 6 * minuteCount)
                        .map(i -> loop.getSample(START_SECONDS + ClosedLoop.SAMPLE_SECONDS * i)
                                        .isTruthCovered()
                                ? 1
                                : 0)
                        .average()
                        .orElseThrow(),
                measurements.stream()
                                .mapToDouble(RoundMeasurement::getEstimatedWatts)
                                .sum()
                        / measurements.stream()
                                .mapToDouble(RoundMeasurement::getShedWatts)
                                .sum());
    }
}
