package io.gridshed.cli.machines;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;

class StepProgressTest {
    private static final long SECOND = 1_000_000;
    private static final Phase PHASE = new Phase("step", 0, 10 * SECOND, null);

    @Test
    void countsARestartedNodeFromZeroAndInterpolatesBetweenSamples() {
        MachineSeries series = createSeries("a", 500, 600, 40, 140);

        assertThat(series.computeIncreases(SECOND / 2, 5 * SECOND / 2))
                .containsEntry(MachineSample.CONFIRMATIONS, 50.0 + 40 + 50);
    }

    @Test
    void ordersTheMachinesThatTookPartAndNamesWhyTheLastWereLate() {
        List<MachineSeries> machines = new ArrayList<>(List.of(
                createSeries("idle", 0, 1),
                createSeries("waiting", 0, 0, 0, 0, 1000),
                createSeries("busy", 0, 1000, 2000, 3000),
                createSeries("slow", 0, 500, 1000)));
        IntStream.range(0, 4).forEach(index -> machines.add(createSeries("fast" + index, 0, 1000)));
        Map<String, Double> linkRates = new HashMap<>();
        machines.forEach(
                series -> linkRates.put(series.getHost(), series.getHost().equals("slow") ? 50.0 : 100.0));

        StepProgress progress = StepProgress.measureStep(PHASE, machines, linkRates);

        assertThat(progress.machines()).hasSize(7);
        assertThat(progress.findQuantile(0.5, StepProgress.Machine::finishSeconds))
                .isCloseTo(0.95, Offset.offset(0.01));
        assertThat(progress.machines().subList(4, 7))
                .map(machine -> progress.explainDelay(machine, /* hadFault= */ false))
                .containsExactly(
                        "slow | 0.02 | 1.90 | 1.00 | 0.50 | a slower machine",
                        "busy | 0.03 | 2.85 | 3.00 | 1.00 | more work",
                        "waiting | 3.01 | 3.95 | 1.00 | 1.00 | waited for others");
    }

    /** @param counts of confirmations, one second apart */
    private static MachineSeries createSeries(String host, long... counts) {
        var series = new MachineSeries(host);
        for (int index = 0; index < counts.length; index++) {
            series.addSample(
                    new MachineSample(index * SECOND, "node", Map.of(MachineSample.CONFIRMATIONS, counts[index])));
        }
        return series;
    }
}
