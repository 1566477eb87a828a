package io.gridshed.simulator.dispatch;

import com.google.common.math.Stats;
import io.gridshed.simulator.appliance.MeterFault;
import io.gridshed.simulator.appliance.MeterSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a one-hour event with exact meters, and again with 1% of them faulty. The commands are the same, so the difference
 * is the verifier's. No meter is disqualified, which makes this an upper bound for faults that precede the event.
 */
final class FaultyMeterStudy {
    private FaultyMeterStudy() {}

    /** Arguments: device count, seed count, and optionally the second at which the faults start. The event starts at 70. */
    public static void main(String[] arguments) {
        Double startSeconds = arguments.length > 2 ? Double.valueOf(arguments[2]) : null;
        List<List<MeterFault.Kind>> mixes = new ArrayList<>(
                Arrays.stream(MeterFault.Kind.values()).map(List::of).toList());
        mixes.add(List.of(MeterFault.Kind.values()));
        List<double[]> trials = LongStream.rangeClosed(1, Integer.parseInt(arguments[1]))
                .parallel()
                .mapToObj(seed -> computeChanges(Integer.parseInt(arguments[0]), seed, mixes, startSeconds))
                .toList();
        for (List<MeterFault.Kind> mix : mixes) {
            Stats changes = Stats.of(trials.stream().mapToDouble(trial -> 100 * trial[mixes.indexOf(mix)]));
            System.out.printf(
                    "%s: the total changes by %+.2f%% +- %.2f%n",
                    mix, changes.mean(), changes.sampleStandardDeviation() / Math.sqrt(trials.size()));
        }
    }

    private static double[] computeChanges(
            int deviceCount, long seed, List<List<MeterFault.Kind>> mixes, @Nullable Double startSeconds) {
        var verified = new VerifiedLoop(LoopFleet.PHYSICAL, deviceCount, seed);
        verified.loop.runUntil(70);
        // The fleet's appliances run six times as fast as the clock.
        verified.loop.submitEvent(verified.loop.createSpec("E1", 200.0 * deviceCount, 70, 670));
        verified.loop.runUntil(800);
        double exactWh = (double) verified.verifyEvents(50, MeterSettings.EXACT)
                .getFirst()
                .totals()
                .shedWh();
        return mixes.stream()
                .map(mix -> mix.stream()
                        .map(kind -> new MeterFault(kind, 0.01 / mix.size(), startSeconds))
                        .toList())
                .mapToDouble(faults -> (double) verified.verifyEvents(50, new MeterSettings(0, 0, faults))
                                        .getFirst()
                                        .totals()
                                        .shedWh()
                                / exactWh
                        - 1)
                .toArray();
    }
}
