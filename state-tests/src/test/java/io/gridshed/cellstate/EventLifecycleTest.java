package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.END_MILLIS;
import static io.gridshed.cellstate.CellFixture.RESTORE_WINDOW_MILLIS;
import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createExemption;
import static io.gridshed.cellstate.CellFixture.createRegion;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.SealPlanner;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class EventLifecycleTest {
    private static final int DEVICE_COUNT = 1000;
    private static final long MINUTE_MILLIS = 60_000;

    private final CellFixture region = createRegion(1, DEVICE_COUNT);
    private final RoaringBitmap reportedDevices = new RoaringBitmap();

    @BeforeEach
    void curtailAllDevices() {
        region.startEvent("E1", region.streamDeviceIndexes().toArray());
        region.state.addListener(new CellListener() {
            @Override
            public void handleShadowChange(RoaringBitmap deviceIndexes) {
                reportedDevices.or(deviceIndexes);
            }
        });
    }

    @Test
    void boundsTheStateInTheHeapThroughYearsOfWeeklyEvents() {
        CellFixture weeklyRegion = createRegion(1, 1000);
        long[] snapshotBytesByYear = new long[10];

        for (int week = 0; week < 520; week++) {
            long startMillis = weeklyRegion.nowMillis;
            weeklyRegion.deliverEvent(CellFixture.createSpec("E" + week, 1)
                    .setStartMillis(startMillis)
                    .setEndMillis(startMillis + 3_600_000));
            weeklyRegion.addDevices(
                    "E" + week,
                    weeklyRegion
                            .streamDeviceIndexes()
                            .filter(index -> index % 2 == 0)
                            .toArray());
            weeklyRegion.advanceBy(Duration.ofDays(7));
            weeklyRegion.confirmStates();
            weeklyRegion.applyEntry(entry -> entry.getSealEventsBuilder()
                    .addAllEventIds(SealPlanner.selectEventIds(
                            weeklyRegion.state, weeklyRegion.nowMillis, DispatchSettings.DEFAULT))
                    .setReadingIntervalSeconds(300));
            if (week % 52 == 51) {
                snapshotBytesByYear[week / 52] = weeklyRegion
                        .state
                        .captureSnapshot()
                        .filter(part -> !part.hasStoreEntry())
                        .mapToLong(SnapshotPart::getSerializedSize)
                        .sum();
            }
        }

        assertThat(snapshotBytesByYear[9]).isLessThan(snapshotBytesByYear[0] * 11 / 10);
    }

    @Test
    void endsARampAtTheHardEndOfAnAmendThatTheCancelHasOvertaken() {
        var cell = CellFixture.createRegion(1, 20);
        cell.startEvent("E1", cell.streamDeviceIndexes().toArray());
        long endMillis = cell.nowMillis + 30_000;

        cell.deliverEvent(createSpec("E1", 3)
                .setEndMillis(endMillis)
                .setRestoreWindowMillis(10_000)
                .setIsCancelled(true)
                .setCancelRampMillis(600_000));

        assertThat(cell.getEvent("E1").getSpec().getEndMillis()).isEqualTo(endMillis);
        assertThat(cell.getEvent("E1").getHardEndMillis()).isEqualTo(endMillis + 10_000);
        assertThat(cell.streamDeviceIndexes()
                        .mapToLong(index -> cell.state
                                .getShadows()
                                .createCursor()
                                .readState(index)
                                .getReleaseAtMillis()))
                .allMatch(releaseMillis -> releaseMillis <= endMillis + 10_000);
    }

    @Test
    void staggersLeasesBetweenTenAndFifteenMinutes() {
        assertSpreadEvenly(getExpiries(), START_MILLIS + 10 * MINUTE_MILLIS, 5 * MINUTE_MILLIS);
    }

    @Test
    void renewsLeasesWithoutNewCommand() {
        long commandIndex = region.state.getShadows().getCommandIndex(0);
        DesiredState first = region.getDesiredState(0);
        assertThat(region.state.isWorkDue(START_MILLIS + 3 * MINUTE_MILLIS - 1)).isFalse();

        region.advanceBy(ControlTiming.RENEWAL_INTERVAL);

        DesiredState renewed = region.getDesiredState(0);
        assertThat(renewed.expiresAtMillis()).isEqualTo(first.expiresAtMillis() + 3 * MINUTE_MILLIS);
        assertThat(renewed.sequenceNumber()).isGreaterThan(first.sequenceNumber());
        assertThat(region.state.getShadows().getCommandIndex(0)).isEqualTo(commandIndex);
        assertThat(reportedDevices).isEmpty();
        for (DesiredState issued : List.of(first, renewed)) {
            assertThat(region.getEvent("E1")
                            .getExpiryMillis(0, issued.sequenceNumber().index()))
                    .isEqualTo(issued.expiresAtMillis());
        }
    }

    @Test
    void restoresDevicesOverWindowThenFinishes() {
        region.advanceTo(END_MILLIS);
        assertThat(region.getEvent("E1").getPhase()).isEqualTo(EventPhase.EVENT_PHASE_RESTORING);
        // The window is longer than a lease, so renewals must continue within it.
        region.advanceTo(END_MILLIS + 10 * MINUTE_MILLIS);
        assertSpreadEvenly(getExpiries(), END_MILLIS, RESTORE_WINDOW_MILLIS);

        region.advanceTo(END_MILLIS + RESTORE_WINDOW_MILLIS);

        assertThat(region.getEvent("E1").getPhase()).isEqualTo(EventPhase.EVENT_PHASE_FINISHED);
        assertThat(region.getCurtailedDevices()).isEmpty();
        assertThat(region.state.isWorkDue(Long.MAX_VALUE - 1)).isFalse();
    }

    @Test
    void keepsDesiredStatesWhenOnlyTargetIsAmended() {
        List<DesiredState> before = region.getDesiredStates();

        region.deliverEvent(createSpec("E1", 2).setTargetWatts(5));

        assertThat(region.getDesiredStates()).isEqualTo(before);
        assertThat(region.getEvent("E1").getSpec().getTargetWatts()).isEqualTo(5);
    }

    @Test
    void pushesEarlierEndToAllDevices() {
        region.deliverEvent(
                createSpec("E1", 2).setEndMillis(START_MILLIS + MINUTE_MILLIS).setRestoreWindowMillis(0));

        assertThat(getExpiries()).containsOnly(START_MILLIS + MINUTE_MILLIS);
        assertThat(reportedDevices.getCardinality()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void postponesDevicesWhenStartIsAmended() {
        region.deliverEvent(createSpec("E1", 2)
                .setStartMillis(START_MILLIS + 5 * MINUTE_MILLIS)
                .setRampInMillis(MINUTE_MILLIS));

        assertThat(region.getDesiredState(0).notBeforeMillis()).isEqualTo(START_MILLIS + 4 * MINUTE_MILLIS);
    }

    @Test
    void releasesDevicesThatLeaveAmendedScope() {
        region.deliverEvent(createSpec("E1", 2)
                .setEndMillis(END_MILLIS + 1)
                .setScope(EventScope.newBuilder().addFeeders("f1")));

        assertThat(region.getCurtailedDevices()).hasSize(DEVICE_COUNT / 2).allMatch(index -> index % 2 == 1);
    }

    @Test
    void ignoresOlderRevision() {
        region.deliverEvent(createSpec("E1", 3).setTargetWatts(3));
        region.deliverEvent(createSpec("E1", 2).setTargetWatts(2));

        assertThat(region.getEvent("E1").getSpec().getTargetWatts()).isEqualTo(3);
    }

    @Test
    void ignoresAmendAfterCancel() {
        region.deliverEvent(createSpec("E1", 2).setIsCancelled(true));
        region.deliverEvent(createSpec("E1", 3));

        assertThat(region.getEvent("E1").isRunning()).isFalse();
        assertThat(region.getCurtailedDevices()).isEmpty();
        assertThat(reportedDevices.getCardinality()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void leavesTombstoneForUnknownEvent() {
        region.deliverEvent(EventSpec.newBuilder().setEventId("E2").setIsCancelled(true));
        region.deliverEvent(createSpec("E2", 1).setPriority(1));

        assertThat(region.addDevices("E2", 0).getRejection()).isEqualTo(Rejection.REJECTION_EVENT_NOT_RUNNING);
    }

    @Test
    void rampsCancelAndLetsOnlyShorterRampChangeIt() {
        cancelWithRamp(2, 10 * MINUTE_MILLIS);
        List<Long> firstTimes = getReleaseTimes();
        assertSpreadEvenly(firstTimes, START_MILLIS, 10 * MINUTE_MILLIS);
        region.advanceBy(Duration.ofMinutes(4));

        cancelWithRamp(2, 10 * MINUTE_MILLIS);
        assertThat(getReleaseTimes()).isEqualTo(firstTimes);
        cancelWithRamp(3, MINUTE_MILLIS);
        assertThat(getReleaseTimes())
                .zipSatisfy(firstTimes, (second, first) -> assertThat(second).isLessThanOrEqualTo(first))
                .allMatch(timeMillis -> timeMillis < START_MILLIS + 5 * MINUTE_MILLIS);

        region.advanceBy(Duration.ofMinutes(1));
        assertThat(region.getEvent("E1").getPhase()).isEqualTo(EventPhase.EVENT_PHASE_FINISHED);
        assertThat(region.getEvent("E1").getCancelMillis()).isEqualTo(START_MILLIS);
    }

    @Test
    void releasesExemptDeviceAtOnceDuringRamp() {
        cancelWithRamp(2, 10 * MINUTE_MILLIS);

        region.addRestriction(createExemption("x", "d0"));

        assertThat(region.getDesiredState(0).action()).isEqualTo(Action.RELEASE);
    }

    @Test
    void issuesNoLaterLeaseWhileElapsedTimeIsInDoubt() {
        List<Long> expiries = getExpiries();
        region.applyEntry(
                entry -> entry.setAdvanceTime(AdvanceTimeEntry.newBuilder().setIsElapsedTimeInDoubt(true)));
        region.releaseDevices("E1", 0);

        region.advanceBy(Duration.ofMinutes(5));
        region.addDevices("E1", 0);
        assertThat(getExpiries()).isEqualTo(expiries);

        region.advanceBy(Duration.ofMinutes(10));
        assertThat(region.getEvent("E1").getPhase()).isEqualTo(EventPhase.EVENT_PHASE_FINISHED);
    }

    private void cancelWithRamp(int revision, long rampMillis) {
        region.deliverEvent(createSpec("E1", revision).setIsCancelled(true).setCancelRampMillis(rampMillis));
    }

    private List<Long> getExpiries() {
        return region.getDesiredStates().stream()
                .map(DesiredState::expiresAtMillis)
                .toList();
    }

    private List<Long> getReleaseTimes() {
        return region.getDesiredStates().stream()
                .map(state -> ((Action.Release) state.action()).releaseAtMillis())
                .toList();
    }

    private static void assertSpreadEvenly(List<Long> times, long startMillis, long windowMillis) {
        assertThat(times).allMatch(time -> time >= startMillis && time < startMillis + windowMillis);
        int[] countByFifth = new int[5];
        times.forEach(time -> countByFifth[(int) ((time - startMillis) * 5 / windowMillis)]++);
        assertThat(Arrays.stream(countByFifth)).allMatch(count -> count > 150 && count < 250);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 30 * MINUTE_MILLIS})
    void ignoresAnAmendThatOvertakesTheTimeAdvanceAfterTheEnd(long delayMillis) {

        var before = region.getDesiredState(0);
        region.nowMillis = END_MILLIS + delayMillis;

        region.deliverEvent(createSpec("E1", 2).setEndMillis(END_MILLIS + 2 * RESTORE_WINDOW_MILLIS));

        assertThat(region.getEvent("E1").getEffectiveRevision()).isEqualTo(1);
        assertThat(region.getDesiredState(0)).isEqualTo(before);
    }
}
