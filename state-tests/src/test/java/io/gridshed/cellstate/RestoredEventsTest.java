package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.END_MILLIS;
import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EarlierResults;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.TimePeriod;
import io.gridshed.settlement.results.LostPeriod;
import io.gridshed.settlement.results.LostResults;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** An event has curtailed device 0 for 3 minutes when its region is lost. */
class RestoredEventsTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long LOSS_MILLIS = START_MILLIS + 3 * MINUTE_MILLIS;

    private final CellFixture region = CellFixture.createRegion(1, 2);

    @BeforeEach
    void restoreRegion() {
        region.startEvent("E1", 0);
        region.advanceTo(LOSS_MILLIS);
        region.state.detachFromCell(region.state.getAppliedIndex() + 1);
        region.applyEntry(entry -> entry.setInitializeCellId(CellFixture.CELL_ID));
    }

    @Test
    void creditsTheEventUntilDevicesCanReceiveTheirRelease() {
        rebuildRegion(LOSS_MILLIS + 5 * MINUTE_MILLIS);

        assertThat(EventWindow.computeWindow(region.getEvent("E1"), 60).endMillis())
                .isEqualTo(LOSS_MILLIS + 5 * MINUTE_MILLIS);
        assertThat(region.getEvent("E1").isCancelledLocally()).isTrue();
        assertThat(region.getCurtailedDevices()).isEmpty();
    }

    @Test
    void creditsAnEventThatEndedDuringTheOutageUntilItsEnd() {
        rebuildRegion(END_MILLIS + 60 * MINUTE_MILLIS);

        assertThat(EventWindow.computeWindow(region.getEvent("E1"), 60).endMillis())
                .isEqualTo(END_MILLIS);
        assertThat(region.getEvent("E1").getCancelMillis()).isZero();
        assertThat(region.state.listUnfinishedEventIds()).isEmpty();
    }

    @Test
    void cancelsTheEventAfterASecondRestoreDuringTheRebuild() {
        region.applyChange(
                change -> change.setSetEpoch(CellFixture.createEpoch(2).setIsRebuild(true)));
        region.state.detachFromCell(region.state.getAppliedIndex() + 1);
        region.applyEntry(entry -> entry.setInitializeCellId(CellFixture.CELL_ID));

        rebuildRegion(LOSS_MILLIS + 5 * MINUTE_MILLIS);

        assertThat(region.getEvent("E1").getCancelMillis()).isEqualTo(LOSS_MILLIS + 5 * MINUTE_MILLIS);
    }

    @Test
    void extendsThePeriodByTheRenewalsThatMayBeLost() {
        rebuildRegion(LOSS_MILLIS + 30 * MINUTE_MILLIS);
        region.confirmStates(0);

        assertThat(region.state
                        .getLastCurtailmentEndsMillis(RoaringBitmap.bitmapOf(0))
                        .get(0))
                .isEqualTo(LOSS_MILLIS + 30 * MINUTE_MILLIS);
    }

    @Test
    void endsTheLostPeriodWithTheLastLeaseThatAnOfflineDeviceCanHold() {
        rebuildRegion(LOSS_MILLIS + 5 * MINUTE_MILLIS);

        LostResults lost = LostResults.findLostResults(region.state, _ -> false);
        assertThat(lost.findLostPeriod(region.getEvent("E1")))
                .isEqualTo(new LostPeriod(
                        Instant.ofEpochMilli(LOSS_MILLIS), Instant.ofEpochMilli(LOSS_MILLIS + 20 * MINUTE_MILLIS)));
        assertThat(lost.streamWindows(List.of(region.getEvent("E1"))))
                .extracting(EventWindow::startMillis)
                .containsExactly(LOSS_MILLIS);
    }

    @Test
    void givesNoLostPeriodToAnEventThatFollowedTheGap() {
        rebuildRegion(LOSS_MILLIS + 5 * MINUTE_MILLIS);
        region.advanceTo(LOSS_MILLIS + 6 * MINUTE_MILLIS);
        region.startEvent("E2", 1);
        CellEvent later = region.getEvent("E2");
        // A second rebuild records the planned period of every recent event.
        EarlierResults earlier = EarlierResults.newBuilder()
                .putPlannedPeriods(
                        "E2",
                        TimePeriod.newBuilder()
                                .setStartMillis(START_MILLIS)
                                .setEndMillis(END_MILLIS)
                                .build())
                .build();

        assertThat(new LostResults(earlier, region.state.getLogGaps(), List.of()).findLostPeriod(later))
                .isNull();
    }

    /** The center orders a device's commands by epoch. */
    @Test
    void recordsTheReleaseUnderTheNewEpoch() {
        rebuildRegion(END_MILLIS + 60 * MINUTE_MILLIS);

        assertThat(region.getEvent("E1").changes())
                .extracting(AssignmentChange::epoch)
                .containsExactly(1L, 3L);
    }

    /** The rebuild takes one minute. */
    private void rebuildRegion(long finishMillis) {
        region.advanceTo(finishMillis - MINUTE_MILLIS);
        region.applyChange(
                change -> change.setSetEpoch(CellFixture.createEpoch(3).setIsRebuild(true)));
        region.enrollDevices(List.of(
                CellFixture.createDevice(0).build(), CellFixture.createDevice(1).build()));
        region.advanceTo(finishMillis);
        region.applyChange(change -> change.setFinishRebuild(FinishRebuild.getDefaultInstance()));
    }
}
