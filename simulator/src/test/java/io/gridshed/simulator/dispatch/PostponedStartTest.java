package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.MeterSource;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The center does not know a region's lead, so it accepts a later start after devices have begun. */
class PostponedStartTest {
    private static final int DEVICE_COUNT = 3000;
    private static final double TARGET_WATTS = 200.0 * DEVICE_COUNT;

    private final VerifiedLoop verified = new VerifiedLoop(LoopFleet.STEADY, DEVICE_COUNT, 1);
    private final ClosedLoop loop = verified.loop;
    private final LoopCell region = verified.region;

    /** Devices stay assigned for a start at 720 s, and are released and selected again for one at 1500 s. */
    @ParameterizedTest
    @ValueSource(ints = {720, 1500})
    void endsChargesAndVerifiesCurtailmentThatBeganBeforeAmend(int startSeconds) {
        scheduleEventWithLead();
        loop.runUntil(480);
        List<Integer> curtailedIndexes = IntStream.range(0, DEVICE_COUNT)
                .filter(index -> region.devices.get(index).isCurtailed)
                .boxed()
                .toList();
        loop.amendStart("E1", startSeconds);
        loop.runUntil(530);

        assertThat(curtailedIndexes).hasSizeGreaterThan(DEVICE_COUNT / 10);
        assertThat(loop.streamDevices()).noneMatch(device -> device.isOnline && device.isCurtailed);
        region.commitConfirmations();
        assertChargedOnce(curtailedIndexes);

        loop.runUntil(2400);
        VerifiedLoop.Comparison comparison = verified.verifyEvents(60, MeterSource.DEVICES, readings -> readings)
                .getFirst();
        ResultTotals totals = comparison.totals();

        assertChargedOnce(curtailedIndexes);
        assertThat(loop.getTrueShedWatts(startSeconds, startSeconds + 60)).isCloseTo(TARGET_WATTS, withinPercentage(5));
        assertThat(loop.samples).allMatch(sample -> sample.truth().shedWatts() < 1.1 * TARGET_WATTS);
        assertThat((double) totals.shedWh()).isCloseTo(comparison.trueShedWh(), withinPercentage(5));
        // The first curtailment is at least 40% of the net ramp-in shed, whose standard error is up to 10%.
        assertThat((double) totals.ramps().rampInShedWh()).isCloseTo(comparison.trueRampInWh(), withinPercentage(20));
    }

    /** Schedules a start at 540 s with a lead of 180 s, as a slow fleet would have. */
    private void scheduleEventWithLead() {
        loop.runUntil(300);
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 540, 2100));
        RoundEntry.Builder round = region.planner.planRound(region.getEvent("E1"), loop.getNowMillis(), 1).toBuilder();
        round.getControllerStateBuilder().setLeadMillis(180_000);
        region.applyRound(
                round.setNotBeforeMillis(round.getNotBeforeMillis() - 180_000).build());
    }

    private void assertChargedOnce(List<Integer> deviceIndexes) {
        assertThat(deviceIndexes).allMatch(index -> region.state.getRegistry().getSeasonEventCount(index) == 1);
    }
}
