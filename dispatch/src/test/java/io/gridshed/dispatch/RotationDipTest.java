package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RotationDipTest {
    private static final int DEVICE_COUNT = 200;
    private static final int TARGET_COUNT = 21;

    private final PlannerFixture region = new PlannerFixture();

    @Test
    @ExpectedToFail(
            value = "The first round of a rotation replaces only a part of its releases",
            withExceptions = AssertionError.class)
    void holdsTheTargetInEveryRoundOfARotation() {
        region.applyChange(RegistryChange.newBuilder()
                .setPutProgram(Program.newBuilder().setName("limited").setMaxEventDurationMillis(450_000)));
        region.enrollDevices(DEVICE_COUNT, (device, _) -> device.setProgram("limited"));
        region.advanceRound(DEVICE_COUNT);
        EventSpec.Builder spec = region.createSpec("E1", TARGET_COUNT, 50).setEndMillis(region.nowMillis + 900_000);
        region.dispatchEvent(spec);

        for (int round = 0; round < 60; round++) {
            region.advanceRound(DEVICE_COUNT);
            region.commitConfirmations();
            region.runRound("E1");

            assertThat((double) IntStream.range(0, DEVICE_COUNT)
                            .filter(region::isCurtailed)
                            .count())
                    .as("round=%d", round)
                    .isGreaterThan(0.85 * TARGET_COUNT);
        }
    }
}
