package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.SupplyCurve.StratumSupply;
import java.util.List;
import org.junit.jupiter.api.Test;

class SupplyCurveTest {
    private final SupplyCurve curve = new SupplyCurve(
            List.of(
                    new StratumSupply(0, 9800, 0, 200, 0, 1000, false, 0),
                    new StratumSupply(0, 9800, 0, 200, 0, 250, false, 1),
                    new StratumSupply(0, 9800, 0, 200, 0, 1000, true, 2)),
            false);

    @Test
    void drawsOnLeastUsedStrataInProportionToYield() {
        assertThat(curve.allocateWatts(4000 * 1000 + 1000 * 250).unusedCounts()).containsExactly(4000, 1000, 0);
    }

    @Test
    void passesHalfOfNoStratumUntilAllAreAtHalf() {
        assertThat(curve.allocateWatts(5000 * 1250 + 100 * 1000).unusedCounts()).containsExactly(5000, 5000, 100);
        assertThat(curve.allocateWatts(6000 * 2250).unusedCounts()).containsExactly(6000, 6000, 6000);
    }

    @Test
    void keepsHoldoutWhateverTheTarget() {
        assertThat(curve.allocateWatts(1e12).unusedCounts()).containsExactly(9800, 9800, 9800);
        assertThat(List.of(1, 10, 1000, 100_000))
                .map(HoldoutDraw::getMinimumCount)
                .containsExactly(0, 5, 150, 2000);
    }

    @Test
    void reusesReleasedDevicesBeforeHoldoutFallsUnderOneFifth() {
        var allocation = new SupplyCurve(List.of(new StratumSupply(7000, 2800, 500, 200, 0, 1000, false, 0)), false)
                .allocateWatts(1200 * 1000);

        assertThat(allocation.unusedCounts()).containsExactly(1000);
        assertThat(allocation.reusedCounts()).containsExactly(200);
    }
}
