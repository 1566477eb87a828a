package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.END_MILLIS;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Compares the times in the devices' commands with the region's share of the ramp limit. Each device returns 1 kW. */
class RampBudgetTest {
    private static final int DEVICE_COUNT = 100_000;
    private static final int DEVICES_PER_MINUTE = 10_000;

    private final CellFixture region = CellFixture.createRegion(1, DEVICE_COUNT);
    private final long[] returnMillis = new long[DEVICE_COUNT];
    private int usedCount;

    @Test
    void cancelsAtOnceWhatFitsInAMinute() {
        startEvent("E1", 9500);
        cancelEvent("E1", 2, true);
        assertThat(region.getEvent("E1").getPhase()).isEqualTo(EventPhase.EVENT_PHASE_FINISHED);
    }

    @Test
    void deliversALargeCancelAtOnceAndRenewsNoLease() {
        startEvent("E1", 40_000);
        long cancelMillis = region.nowMillis;
        cancelEvent("E1", 2, true);
        List<DesiredState> states = region.getDesiredStates();
        region.advanceBy(Duration.ofMinutes(4));

        assertThat(states).noneMatch(DesiredState::isCurtailment).isEqualTo(region.getDesiredStates());
        assertThat(countPeakMinute()).isBetween(DEVICES_PER_MINUTE * 8 / 10, DEVICES_PER_MINUTE);
        assertThat(Arrays.stream(returnMillis, 0, usedCount).min().orElseThrow())
                .isLessThan(cancelMillis + 1000);
    }

    @Test
    void overridesTheLimitWithAnImmediateCancelButNotWithARepeatedOne() {
        startEvent("E1", 40_000);
        cancelEvent("E1", 2, true);
        long hardEndMillis = region.getEvent("E1").getHardEndMillis();
        region.advanceBy(Duration.ofSeconds(10));

        cancelEvent("E1", 3, true);
        assertThat(region.getEvent("E1").getHardEndMillis()).isEqualTo(hardEndMillis);
        cancelEvent("E1", 4, false);
        assertThat(region.getEvent("E1").getPhase()).isEqualTo(EventPhase.EVENT_PHASE_FINISHED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void sharesTheLimitAmongCancelsAndKeepsLateDevicesInTheirPeriods(int seed) {
        var random = new SplittableRandom(seed);
        List<String> eventIds = List.of("E1", "E2", "E3", "E4");
        eventIds.forEach(eventId -> startEvent(eventId, random.nextInt(500, 15_000)));

        for (String eventId : eventIds) {
            cancelEvent(eventId, 2, true);
            CellEvent event = region.getEvent(eventId);
            var times = new CommandTimes(event);
            for (PeriodCohort cohort : event.periods().current()) {
                assertThat(cohort.devices().stream())
                        .allMatch(deviceIndex -> cohort.getEndMillis(deviceIndex) == returnMillis[deviceIndex]
                                && times.getRestoreMillis(deviceIndex) == returnMillis[deviceIndex]);
            }
            assertThat(times.getEndMillis()).isEqualTo(region.nowMillis);
            region.advanceBy(Duration.ofMillis(random.nextInt(seed % 2 == 0 ? 50 : 50_000)));
        }

        assertThat(countPeakMinute()).isLessThanOrEqualTo(DEVICES_PER_MINUTE);
    }

    @Test
    void sharesTheLimitWithinOneLocalCancelOfAllEvents() {
        startEvent("E1", 9500);
        startEvent("E2", 9500);

        region.applyEntry(entry -> entry.getLocalActionBuilder()
                .setRequestId("all")
                .getCancelBuilder()
                .setIsForAllEvents(true)
                .setIsRampLimited(true));
        recordReturns("E1");
        recordReturns("E2");

        assertThat(countPeakMinute()).isLessThanOrEqualTo(DEVICES_PER_MINUTE);
        assertThat(region.state.findAuditRecord("all").orElseThrow().getCancelHardEndsMillisList())
                .containsExactly(region.nowMillis, region.getEvent("E2").getHardEndMillis());
    }

    @Test
    void choosesNoWindowOfHoursBecauseACancelUsesTheWholeLimit() {
        startEvent("E1", 10_000);
        cancelEvent("E1", 2, true);
        var budget = new RampBudget(
                region.state.getEvents(),
                createSpec("E2", 1)
                        .setEndMillis(region.nowMillis + 30_000)
                        .setRampShareWattsPerMinute(1000L * DEVICES_PER_MINUTE)
                        .build());

        assertThat(Duration.ofMillis(budget.computeWindowMillis(ReturnForecast.newBuilder()
                        .setFinalReturnWatts(5_000_000)
                        .build())))
                .isBetween(Duration.ofMinutes(5), Duration.ofMinutes(6));
    }

    @Test
    void spreadsLeasesByNewCommandsWithinFifteenMinutes() {
        startEvent("E1", 75_000);
        Arrays.setAll(
                returnMillis, deviceIndex -> region.getDesiredState(deviceIndex).expiresAtMillis());
        long[] earlierMillis = returnMillis.clone();
        assertThat(countPeakMinute()).isGreaterThan(DEVICES_PER_MINUTE);
        long staggerMillis = new RampBudget(
                        region.state.getEvents(), region.getEvent("E1").getSpec())
                .computeLeaseStaggerMillis(ReturnForecast.newBuilder()
                        .setPresentReturnWatts(75_000_000)
                        .build());

        region.applyRound(region.planRound("E1", new RoaringBitmap(), new RoaringBitmap())
                .setControllerState(ControllerState.newBuilder().setLeaseStaggerMillis(staggerMillis)));
        Arrays.setAll(
                returnMillis, deviceIndex -> region.getDesiredState(deviceIndex).expiresAtMillis());

        assertThat(countPeakMinute()).isLessThanOrEqualTo(DEVICES_PER_MINUTE);
        assertThat(Longs.max(returnMillis)).isLessThanOrEqualTo(region.nowMillis + ControlTiming.MAX_LEASE.toMillis());
        Int2LongMap periodEnds =
                region.state.getLastCurtailmentEndsMillis(region.getEvent("E1").selectedDevices());
        assertThat(IntStream.range(0, usedCount))
                .allMatch(index -> periodEnds.get((int) index) == Math.max(earlierMillis[index], returnMillis[index]));
    }

    @Test
    void releasesButNeverAddsAfterTheEndAndFinishesWithTheLastDevice() {
        startEvent("E1", 2);
        region.advanceTo(END_MILLIS);

        region.applyRound(region.planRound("E1", RoaringBitmap.bitmapOf(2), RoaringBitmap.bitmapOf(0, 1))
                .setIsReboundMeasurement(true));
        region.advanceBy(Duration.ofSeconds(1));

        assertThat(region.getDesiredStates()).noneMatch(DesiredState::isCurtailment);
        assertThat(region.getEvent("E1").getPhase()).isEqualTo(EventPhase.EVENT_PHASE_FINISHED);
    }

    private void startEvent(String eventId, int deviceCount) {
        region.deliverEvent(createSpec(eventId, 1).setRampShareWattsPerMinute(1000L * DEVICES_PER_MINUTE));
        RoundEntry.Builder round = region.planRound(
                eventId, RoaringBitmap.bitmapOfRange(usedCount, (long) usedCount + deviceCount), new RoaringBitmap());
        round.getControllerStateBuilder().getReturnForecastBuilder().setPresentReturnWatts(1000L * deviceCount);
        region.applyRound(round);
        usedCount += deviceCount;
    }

    private void cancelEvent(String eventId, int revision, boolean isLimited) {
        region.deliverEvent(createSpec(eventId, revision).setIsCancelled(true).setIsCancelRampLimited(isLimited));
        recordReturns(eventId);
    }

    private void recordReturns(String eventId) {
        region.getEvent(eventId)
                .selectedDevices()
                .forEach((int deviceIndex) -> returnMillis[deviceIndex] = Math.max(
                        region.nowMillis,
                        ((Action.Release) region.getDesiredState(deviceIndex).action()).releaseAtMillis()));
    }

    private int countPeakMinute() {
        long[] sorted = Arrays.stream(returnMillis, 0, usedCount).sorted().toArray();
        int peakCount = 0;
        int first = 0;
        for (int last = 0; last < sorted.length; last++) {
            while (sorted[last] - sorted[first] >= 60_000) {
                first++;
            }
            peakCount = Math.max(peakCount, last - first + 1);
        }
        return peakCount;
    }
}
