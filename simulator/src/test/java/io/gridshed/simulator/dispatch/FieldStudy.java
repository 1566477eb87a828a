package io.gridshed.simulator.dispatch;

import com.google.common.base.Splitter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints one line for each closed-loop run of {@link FieldHold}. journal/earlier-measurements.md has its arguments. */
final class FieldStudy {
    private FieldStudy() {}

    /** Arguments: VARIANT[,VARIANT] DEVICE_COUNT FIRST_SEED LAST_SEED, then any of {@code failover}, {@code history}, {@code homes} and {@code trace}. */
    static void main(String[] arguments) {
        int deviceCount = Integer.parseInt(arguments[1]);
        List<String> options = List.of(arguments).subList(4, arguments.length);
        Set<FieldHold.Option> runOptions = options.stream()
                .filter(option -> !option.equals("trace") && !option.equals("homes"))
                .map(option -> FieldHold.Option.valueOf(option.toUpperCase(Locale.ROOT)))
                .collect(Collectors.toSet());
        for (String variant : Splitter.on(',').split(arguments[0])) {
            for (int seed = Integer.parseInt(arguments[2]); seed <= Integer.parseInt(arguments[3]); seed++) {
                LoopFleet fleet = FieldFleet.createVariant(variant, seed);
                FieldHold run = FieldHold.runTimeline(
                        options.contains("homes") ? fleet.withHomes() : fleet, deviceCount, seed, runOptions);
                double[] errors = run.getSteadyErrors();
                System.out.printf(
                        "%s seed=%d non_responders=%.0f%% zero_meters=%.0f%% peak=%.1f%% dip=%.1f%% error_after_5_min=%.1f%% minutes_within_2=%d/%d minutes_within_5=%d bias=%.1f%% selected=%.1f%% silent_error=%s alarms=%s%n",
                        variant,
                        seed,
                        100 * fleet.behavior().confirmWithoutShedFraction(),
                        100 * fleet.zeroThermostatFraction(),
                        100 * run.getPeakRatio(),
                        100 * run.getDipRatio(),
                        100 * run.getSettledError(),
                        countWithin(errors, 0.02),
                        errors.length,
                        countWithin(errors, 0.05),
                        100 * Arrays.stream(errors).average().orElseThrow(),
                        100.0 * run.countSelectedDevices() / deviceCount,
                        run.hasSilentError(),
                        run.findAlarms());
                printCoverage(run, 10, 300);
                printCoverage(run, 300, FieldHold.PHASE_SECONDS);
                if (options.contains("trace")) {
                    printTrace(run);
                }
            }
        }
    }

    /** Prints how often the live interval, and its sampling part alone, covers the true shed in this part of each phase. */
    private static void printCoverage(FieldHold run, int fromSeconds, int toSeconds) {
        List<ClosedLoop.Sample> samples = FieldHold.PHASES.stream()
                .flatMap(phase -> IntStream.iterate(
                                fromSeconds,
                                seconds -> seconds < toSeconds,
                                seconds -> seconds + ClosedLoop.SAMPLE_SECONDS)
                        .mapToObj(seconds -> run.loop().getSample(phase.startSeconds() + seconds)))
                .filter(sample -> !Double.isNaN(sample.reportedWatts()))
                .toList();
        System.out.printf(
                "  seconds=%d-%d covered=%.1f%% margin=%.1f%% sampling_covered=%.1f%% sampling_margin=%.1f%%%n",
                fromSeconds,
                toSeconds,
                averagePercent(samples, sample -> sample.isTruthCovered() ? 1 : 0),
                averagePercent(
                        samples,
                        sample -> sample.getMarginWatts() / sample.truth().shedWatts()),
                averagePercent(
                        samples,
                        sample ->
                                Math.abs(sample.reportedWatts() - sample.truth().shedWatts())
                                                <= 1.96 * sample.standardErrorWatts()
                                        ? 1
                                        : 0),
                averagePercent(
                        samples,
                        sample -> 1.96
                                * sample.standardErrorWatts()
                                / sample.truth().shedWatts()));
    }

    private static double averagePercent(
            List<ClosedLoop.Sample> samples, ToDoubleFunction<ClosedLoop.Sample> getFraction) {
        return 100 * samples.stream().mapToDouble(getFraction).average().orElseThrow();
    }

    /** Prints the true and the reported shed at each minute of each phase, as percentages of the target. */
    private static void printTrace(FieldHold run) {
        for (FieldHold.Phase phase : FieldHold.PHASES) {
            printMinutes("true", seconds -> run.getRatio(phase, seconds));
            printMinutes(
                    "reported",
                    seconds ->
                            run.loop().getSample(phase.startSeconds() + seconds).reportedWatts()
                                    / (phase.wattsPerDevice() * run.deviceCount()));
        }
    }

    private static void printMinutes(String label, IntToDoubleFunction getRatio) {
        System.out.printf(
                "%10s %s%n",
                label,
                IntStream.range(1, FieldHold.PHASE_SECONDS / 60)
                        .mapToObj(minute -> "%3.0f".formatted(100 * getRatio.applyAsDouble(60 * minute)))
                        .collect(Collectors.joining(" ")));
    }

    private static long countWithin(double[] errors, double limit) {
        return Arrays.stream(errors).filter(error -> Math.abs(error) <= limit).count();
    }
}
