package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.EventSpec;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A connector releases a group when its first member returns. */
class VendorGroupReturnTest {
    private static final int GROUP_COUNT = 100;
    private static final int GROUP_SIZE = 30;
    private static final int DEVICE_COUNT = GROUP_COUNT * GROUP_SIZE;
    private static final long GROUP_WATTS = GROUP_SIZE * PlannerFixture.RATED_WATTS;
    private static final int GROUPS_PER_MINUTE = 15;

    private final PlannerFixture region = new PlannerFixture();

    @BeforeEach
    void enrollGroups() {
        region.enrollDevices(DEVICE_COUNT, (device, index) -> device.setVendorGroup("g" + index % GROUP_COUNT));
        region.advanceRound(DEVICE_COUNT);
    }

    @Test
    void keepsTheRampLimitAtACancel() {
        EventSpec.Builder spec = dispatchEvent(GROUPS_PER_MINUTE * GROUP_WATTS);

        region.deliverSpec(spec.setRevision(2).setIsCancelled(true).setIsCancelRampLimited(true));

        IntToLongFunction getReleaseMillis = index ->
                region.state.getShadows().createCursor().readState(index).getReleaseAtMillis();
        assertThat(countGroupsOfPeakMinute(getReleaseMillis)).isBetween(GROUPS_PER_MINUTE / 2, GROUPS_PER_MINUTE);
        assertThat(region.getEvent("E1").periods().current())
                .isNotEmpty()
                .allSatisfy(cohort -> assertThat(cohort.devices().stream())
                        .allMatch(index -> cohort.getEndMillis(index) == getReleaseMillis.applyAsLong(index)));
    }

    @Test
    void keepsTheRampLimitWhenLeasesExpire() {
        var _ = dispatchEvent(GROUPS_PER_MINUTE * GROUP_WATTS);

        assertThat(countGroupsOfPeakMinute(index ->
                        region.state.getShadows().getDesiredState(index).expiresAtMillis()))
                .isLessThanOrEqualTo(GROUPS_PER_MINUTE);
    }

    @Test
    void showsAnExcessIfOneGroupIsAboveTheRampLimit() {
        var _ = dispatchEvent(GROUP_WATTS * 9 / 10);

        assertThat(region.getEvent("E1").controllerState().getReturnForecast().getRampExcessWattsPerMinute())
                .isGreaterThanOrEqualTo(GROUP_WATTS / 10);
    }

    @Test
    void restoresTheOffsetsFromASnapshot() {
        var _ = dispatchEvent(GROUPS_PER_MINUTE * GROUP_WATTS);
        var restored = new CellStateMachine();

        restored.restoreSnapshot(region.state.captureSnapshot().iterator());

        assertThat(IntStream.range(0, DEVICE_COUNT))
                .allMatch(index -> restored.getShadows()
                        .getDesiredState(index)
                        .equals(region.state.getShadows().getDesiredState(index)));
    }

    private EventSpec.Builder dispatchEvent(long rampWattsPerMinute) {
        EventSpec.Builder spec = region.createSpec("E1", DEVICE_COUNT / 2, 50)
                .setRestoreWindowMillis(7_200_000)
                .setRampShareWattsPerMinute(rampWattsPerMinute);
        region.dispatchEvent(spec);
        return spec;
    }

    private int countGroupsOfPeakMinute(IntToLongFunction getReturnMillis) {
        long[] returnMillis = IntStream.range(0, GROUP_COUNT)
                .filter(region.getEvent("E1").selectedDevices()::contains)
                .mapToLong(group -> IntStream.range(0, GROUP_SIZE)
                        .mapToLong(member -> getReturnMillis.applyAsLong(group + member * GROUP_COUNT))
                        .min()
                        .orElseThrow())
                .toArray();
        return Arrays.stream(returnMillis)
                .mapToInt(startMillis -> (int) Arrays.stream(returnMillis)
                        .filter(millis -> millis >= startMillis && millis < startMillis + 60_000)
                        .count())
                .max()
                .orElseThrow();
    }
}
