package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.ConfirmationPlanner;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.ReleaseDevices;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Devices 0 and 1 are selected for an event that begins in 4 minutes. */
class ConfirmationTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long BEGIN_MILLIS = START_MILLIS + 4 * MINUTE_MILLIS;
    private static final long LIMIT_MILLIS = 5 * MINUTE_MILLIS;

    private final CellFixture region = CellFixture.createRegion(1, 3);
    private final DeviceObservations observations = new DeviceObservations();

    @BeforeEach
    void scheduleEvent() {
        region.applyChange(change -> change.setPutProgram(Program.newBuilder()
                .setName("standard")
                .setMaxEventsPerSeason(1)
                .setMaxEventDurationMillis(LIMIT_MILLIS)
                .setMinRestMillis(Duration.ofHours(12).toMillis())));
        region.deliverEvent(createSpec("E1", 1).setStartMillis(BEGIN_MILLIS));
        addDevices(BEGIN_MILLIS, 0, 1);
    }

    @Test
    void removesThePeriodOnlyOfTheDeviceThatConfirmedTheCancel() {
        confirmState(1);
        cancelEvent();
        confirmState(0);
        assertThat(findEligibleDevices()).containsExactly(2);

        region.state.restoreSnapshot(region.state.captureSnapshot().toList().iterator());
        planEntry().ifPresent(this::applyEntry);

        assertThat(findEligibleDevices()).containsExactly(0, 2);
        assertThat(region.state.getRegistry().getLastCurtailmentEndMillis(0)).isZero();
        assertThat(planEntry()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsTheEventForAMovedDeviceUnlessItConfirmsItsReleaseBeforeTheBegin(boolean isConfirmed) {
        CellFixture south = CellFixture.createRegion(2, 0);
        region.confirmsDepartures = isConfirmed;
        ControlResult release = region.applyChange(change -> change.setReleaseDevices(
                ReleaseDevices.newBuilder().addDeviceIds("d0").setDestinationRegion("south")));
        south.applyChange(change -> change.setAdoptDevices(
                AdoptDevices.newBuilder().setEpoch(3).addAllRecords(release.getTransferRecordsList())));

        assertThat(south.state.getRegistry().getSeasonEventCount(0)).isEqualTo(isConfirmed ? 0 : 1);
        assertThat(south.state.getRegistry().getLastCurtailmentEndMillis(0))
                .isEqualTo(isConfirmed ? 0 : BEGIN_MILLIS + LIMIT_MILLIS);
    }

    @Test
    void countsTheDurationLimitFromAPostponedBeginOnlyForTheDeviceThatConfirmedIt() {
        for (int minutes = 1; minutes <= 2; minutes++) {
            region.deliverEvent(createSpec("E1", 1 + minutes).setStartMillis(BEGIN_MILLIS + minutes * MINUTE_MILLIS));
            confirmState(0);
            planEntry().ifPresent(this::applyEntry);
            region.advanceTo(BEGIN_MILLIS + 30_000);
            region.state.restoreSnapshot(region.state.captureSnapshot().toList().iterator());
        }

        assertThat(region.getDesiredState(0).expiresAtMillis())
                .isEqualTo(BEGIN_MILLIS + 2 * MINUTE_MILLIS + LIMIT_MILLIS);
        assertThat(region.getDesiredState(1).expiresAtMillis()).isEqualTo(BEGIN_MILLIS + LIMIT_MILLIS);
    }

    @Test
    void keepsTheDurationLimitThroughAPostponementThatIsUndone() {
        region.deliverEvent(createSpec("E1", 2).setStartMillis(BEGIN_MILLIS + MINUTE_MILLIS));
        confirmState(0);
        planEntry().ifPresent(this::applyEntry);
        region.deliverEvent(createSpec("E1", 3).setStartMillis(BEGIN_MILLIS));

        assertThat(region.getDesiredState(0).expiresAtMillis()).isEqualTo(BEGIN_MILLIS + LIMIT_MILLIS);
        assertThat(region.getDesiredState(1).expiresAtMillis()).isEqualTo(BEGIN_MILLIS + LIMIT_MILLIS);
    }

    @Test
    void keepsTheRestOfDeviceThatIsTakenAfterItsCurtailmentHasEnded() {
        region.applyChange(change -> change.setPutProgram(Program.newBuilder().setName("standard")));
        region.deliverEvent(createSpec("running", 1)
                .setPriority(-1)
                .setEndMillis(START_MILLIS + 1000)
                .setRestoreWindowMillis(MINUTE_MILLIS));
        region.addDevices("running", 2);
        long endMillis = region.state.getShadows().getCurtailmentEndMillis(2);
        region.advanceTo(endMillis);
        assertThat(region.getEvent("running").assignedDevices()).containsExactly(2);
        addDevices(BEGIN_MILLIS, 2);
        region.advanceBy(Duration.ofMinutes(1));
        cancelEvent();
        confirmState(2);

        planEntry().ifPresent(this::applyEntry);

        assertThat(region.state.getRegistry().getSeasonEventCount(2)).isEqualTo(1);
        assertThat(region.state.getRegistry().getLastCurtailmentEndMillis(2))
                .isEqualTo(1000 * Math.ceilDiv(endMillis, 1000));
    }

    @Test
    void countsDeviceWhoseConfirmationIsSeenAfterTheOriginalBegin() {
        region.deliverEvent(createSpec("E1", 2).setStartMillis(BEGIN_MILLIS + MINUTE_MILLIS));
        cancelEvent();
        region.advanceTo(BEGIN_MILLIS);
        confirmState(0);
        applyEntry(planEntry().orElseThrow());

        assertThat(region.state.getRegistry().getSeasonEventCount(0)).isEqualTo(1);
    }

    @Test
    void keepsThePeriodOfDeviceThatWasAddedAgainSinceTheObservation() {
        region.releaseDevices("E1", 0);
        confirmState(0);
        ConfirmationsEntry stale = planEntry().orElseThrow();
        addDevices(BEGIN_MILLIS, 0);
        cancelEvent();
        applyEntry(stale);

        assertThat(findEligibleDevices()).containsExactly(2);
    }

    @Test
    void countsUnstartedDeviceAgainAndRestartsItsDurationLimit() {
        long postponedMillis = BEGIN_MILLIS + 30 * MINUTE_MILLIS;
        region.deliverEvent(createSpec("E1", 2).setStartMillis(postponedMillis));
        region.releaseDevices("E1", 0, 1);
        confirmState(0);
        ConfirmationsEntry confirmations = planEntry().orElseThrow();
        applyEntry(confirmations);
        region.advanceTo(postponedMillis - MINUTE_MILLIS);
        addDevices(postponedMillis, 0);
        applyEntry(confirmations);

        assertThat(region.state.getRegistry().getSeasonEventCount(0)).isEqualTo(1);
        assertThat(region.getDesiredState(0).expiresAtMillis()).isEqualTo(postponedMillis + LIMIT_MILLIS);
    }

    @Test
    void earlierStartAdvancesDurationLimitAndStartsThePeriod() {
        region.deliverEvent(createSpec("E1", 2));
        assertThat(region.getDesiredState(0).notBeforeMillis()).isZero();
        assertThat(region.getDesiredState(0).expiresAtMillis()).isEqualTo(START_MILLIS + LIMIT_MILLIS);

        region.releaseDevices("E1", 0);
        confirmState(0);
        applyEntry(planEntry().orElseThrow());

        assertThat(region.state.getRegistry().getSeasonEventCount(0)).isEqualTo(1);

        region.advanceTo(START_MILLIS + LIMIT_MILLIS);
        assertThat(region.getCurtailedDevices()).isEmpty();
    }

    private void addDevices(long notBeforeMillis, int... deviceIndexes) {
        ControlResult result =
                region.applyRound(region.planRound("E1", RoaringBitmap.bitmapOf(deviceIndexes), new RoaringBitmap())
                        .setNotBeforeMillis(notBeforeMillis));
        assertThat(result.getAddedCount()).isEqualTo(deviceIndexes.length);
    }

    private void cancelEvent() {
        region.deliverEvent(createSpec("E1", 9).setIsCancelled(true));
    }

    private void confirmState(int deviceIndex) {
        observations.recordConfirmation(deviceIndex, region.state.getShadows().getIndex(deviceIndex));
    }

    private Optional<ConfirmationsEntry> planEntry() {
        return ConfirmationPlanner.planEntry(
                PartitionReader.readWholeRegion(region.state, observations, DispatchSettings.DEFAULT),
                region.nowMillis);
    }

    private void applyEntry(ConfirmationsEntry confirmations) {
        region.applyEntry(entry -> entry.setConfirmations(confirmations));
    }

    private RoaringBitmap findEligibleDevices() {
        return region.state.findEligibleDevices(createSpec("E2", 1).build(), region.nowMillis);
    }
}
