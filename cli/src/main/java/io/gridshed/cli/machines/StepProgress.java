package io.gridshed.cli.machines;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * How each server machine took part in a step. A machine has finished when it has 95% of its confirmations.
 *
 * @param machines those with a tenth of the mean count of confirmations or more, in the order in which they finished
 * @param pushCount of all machines
 */
record StepProgress(List<Machine> machines, double pushCount) {
    /** Samples do not resolve a shorter time. */
    private static final double MIN_WAIT_SECONDS = 0.1;

    /** @param linkRate its round trips a second, as {@link LinkProbe} measured them */
    record Machine(
            MachineSeries series,
            double linkRate,
            double confirmationCount,
            double firstSeconds,
            double finishSeconds) {}

    static StepProgress measureStep(Phase phase, List<MachineSeries> servers, Map<String, Double> linkRates) {
        List<Machine> machines = new ArrayList<>();
        double pushCount = 0;
        for (MachineSeries series : servers) {
            Map<String, Double> increases = series.computeIncreases(phase.startMicros(), phase.endMicros());
            pushCount += increases.getOrDefault(MachineSample.PUSHES, 0.0);
            machines.add(new Machine(
                    series,
                    linkRates.getOrDefault(series.getHost(), 0.0),
                    increases.getOrDefault(MachineSample.CONFIRMATIONS, 0.0),
                    series.findSeconds(MachineSample.CONFIRMATIONS, 0.01, phase.startMicros(), phase.endMicros()),
                    series.findSeconds(MachineSample.CONFIRMATIONS, 0.95, phase.startMicros(), phase.endMicros())));
        }
        double meanCount = machines.stream()
                .mapToDouble(Machine::confirmationCount)
                .average()
                .orElse(0);
        machines.removeIf(machine -> machine.confirmationCount() <= meanCount / 10);
        machines.sort(Comparator.comparingDouble(Machine::finishSeconds));
        return new StepProgress(machines, pushCount);
    }

    /** Returns NaN if no machine took part. */
    double findQuantile(double fraction, ToDoubleFunction<Machine> getValue) {
        return machines.stream()
                .mapToDouble(getValue)
                .sorted()
                .skip(Math.max(0, (long) Math.ceil(fraction * machines.size()) - 1))
                .findFirst()
                .orElse(Double.NaN);
    }

    /** Compares {@code machine} with the median one, and names the first cause that its figures support. */
    String explainDelay(Machine machine, boolean hadFault) {
        double workFactor = machine.confirmationCount() / findQuantile(0.5, Machine::confirmationCount);
        double linkFactor = machine.linkRate() / findQuantile(0.5, Machine::linkRate);
        double waitSeconds = machine.firstSeconds() - findQuantile(0.5, Machine::firstSeconds);
        String cause;
        if (hadFault) {
            cause = "a fault";
        } else if (waitSeconds
                > Math.max(
                        MIN_WAIT_SECONDS, (machine.finishSeconds() - findQuantile(0.5, Machine::finishSeconds)) / 2)) {
            cause = "waited for others";
        } else if (workFactor > 1.25) {
            cause = "more work";
        } else {
            cause = linkFactor < 0.8 ? "a slower machine" : "no cause stands out";
        }
        return String.format(
                Locale.ROOT,
                "%s | %.2f | %.2f | %.2f | %.2f | %s",
                machine.series().getHost(),
                machine.firstSeconds(),
                machine.finishSeconds(),
                workFactor,
                linkFactor,
                cause);
    }
}
