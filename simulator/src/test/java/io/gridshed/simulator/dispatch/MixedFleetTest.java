package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Doubles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small runs of {@link MixedFleetStudy}. The sampling error of 30,000 devices is about 4% of the target. */
class MixedFleetTest {
    private static final int DEVICE_COUNT = 30_000;
    private static final double TARGET_WATTS = 200.0 * DEVICE_COUNT;

    /** If late reports count as present ones, the shed reaches 190% of the target within these 15 minutes. */
    @ParameterizedTest
    @ValueSource(strings = {"mixed", "unmetered", "groups"})
    void holdsTheTargetBeforeAnyLateReportShowsTheEvent(String variant) {
        var hold = MixedFleetStudy.holdTarget(
                MixedFleetStudy.createLoop(variant, DEVICE_COUNT, 1), "E1", TARGET_WATTS, 15);

        assertThat(Doubles.max(hold.getSteadyErrors())).isLessThan(0.12);
        assertThat(hold.coveredFraction()).isGreaterThan(0.95);
    }

    @Test
    @ExpectedToFail(
            value = "No report shows the vendor's lower shed before its delay has passed",
            withExceptions = AssertionError.class)
    void holdsTheTargetFromTheStartWithAVendorWhoseDevicesShedLess() {
        var hold = MixedFleetStudy.holdTarget(
                MixedFleetStudy.createLoop("weak-vendor", DEVICE_COUNT, 1), "E1", TARGET_WATTS, 10);

        assertThat(hold.ratios()[8]).isBetween(0.92, 1.08);
    }

    @Test
    void correctsForAVendorWhoseDevicesShedLess() {
        var hold = MixedFleetStudy.holdTarget(
                MixedFleetStudy.createLoop("weak-vendor", DEVICE_COUNT, 1), "E1", TARGET_WATTS, 40);

        assertThat(hold.ratios()[8]).isLessThan(0.9);
        assertThat(hold.ratios()[39]).isBetween(0.92, 1.08);
    }
}
