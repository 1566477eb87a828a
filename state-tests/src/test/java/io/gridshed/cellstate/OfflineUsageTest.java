package io.gridshed.cellstate;

import static com.google.common.base.Verify.verify;
import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.roaringbitmap.RoaringBitmap;

/** The program limits of devices that miss a command or receive it late. */
class OfflineUsageTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long REST_MILLIS = 60 * MINUTE_MILLIS;

    private final CellFixture north = CellFixture.createRegion(1, 3);
    private final CellFixture south = CellFixture.createRegion(2, 0);

    @BeforeEach
    void putPrograms() {
        putProgram(north, 0);
        putProgram(south, 0);
    }

    @Test
    void countsTheRestFromTheConfirmationOfTheReleaseOrFromTheEndOfTheLease() {
        north.startEvent("E1", 0, 1, 2);
        long leaseMillis = getLeaseMillis(2);
        north.deliverEvent(createSpec("E1", 2).setIsCancelled(true));
        north.confirmStates(0);
        north.advanceBy(Duration.ofMinutes(5));
        north.state.restoreSnapshot(north.state.captureSnapshot().toList().iterator());
        north.confirmStates(0, 1);
        north.advanceBy(Duration.ofMinutes(20));
        north.confirmStates(0, 1, 2);

        assertThat(findEligibleDevices(north, REST_MILLIS)).containsExactly(0);
        assertThat(findEligibleDevices(north, REST_MILLIS + 5 * MINUTE_MILLIS - 1))
                .containsExactly(0);
        assertThat(findEligibleDevices(north, REST_MILLIS + leaseMillis - 1)).containsExactly(0, 1);
        assertThat(findEligibleDevices(north, REST_MILLIS + leaseMillis)).containsExactly(0, 1, 2);
    }

    @Test
    void countsTheRestOfADeviceThatMovesOfflineFromTheEndOfItsLease() {
        north.startEvent("E1", 0);
        long leaseMillis = getLeaseMillis(0);
        north.confirmsDepartures = false;
        moveDevice(north, south, 3);

        assertThat(findEligibleDevices(south, REST_MILLIS + leaseMillis - 1)).isEmpty();
        assertThat(findEligibleDevices(south, REST_MILLIS + leaseMillis)).containsExactly(0);
    }

    @Test
    void countsARestThatIsAddedLaterFromTheRelease() {
        north.applyChange(change -> change.setPutProgram(Program.newBuilder().setName("standard")));
        north.startEvent("E1", 0, 1, 2);
        north.deliverEvent(createSpec("E1", 2).setIsCancelled(true));
        north.confirmStates(0, 1, 2);
        north.advanceBy(Duration.ofMinutes(5));
        putProgram(north, 0);
        north.confirmStates(0, 1, 2);

        assertThat(findEligibleDevices(north, REST_MILLIS)).containsExactly(0, 1, 2);
    }

    @Test
    void takesNoDeviceFromARampThatItMayHaveMissed() {
        north.applyChange(change ->
                change.setPutProgram(Program.newBuilder().setName("standard").setMinRestMillis(1000)));
        north.startEvent("E1", 0, 1, 2);
        north.deliverEvent(createSpec("E1", 2).setIsCancelled(true).setCancelRampMillis(5 * MINUTE_MILLIS));
        north.advanceTo(START_MILLIS + 5 * MINUTE_MILLIS - 1);
        north.deliverEvent(createSpec("emergency", 1).setPriority(95));

        assertThat(north.addDevices("emergency", 0, 1, 2).getAddedCount()).isZero();
    }

    @Test
    void countsTheEventOnceForAnOfflineDeviceThatPassesThroughARegionWhereItHadNotBegun() {
        scheduleDevice(north);
        north.releaseDevices("E1", 0);
        north.confirmStates(0);
        moveDevice(north, south, 3);
        scheduleDevice(south);
        south.confirmsDepartures = false;

        moveDevice(south, north, 4);
        moveDevice(north, south, 5);

        assertThat(south.state.getRegistry().getSeasonEventCount(0)).isEqualTo(1);
        assertThat(findEligibleDevices(south, REST_MILLIS - 1)).isEmpty();
    }

    @Test
    void omitsAnElapsedNotBeforeFromADisplacement() {
        north.startEvent("E1", 0);
        north.deliverEvent(createSpec("E2", 1).setPriority(95));

        north.applyRound(north.planRound("E2", RoaringBitmap.bitmapOf(0), new RoaringBitmap())
                .setNotBeforeMillis(north.nowMillis));

        DesiredState state = north.getDesiredState(0);
        assertThat(state.eventId()).isEqualTo("E2");
        assertThat(state.startByMillis()).isPositive();
        assertThat(state.notBeforeMillis()).isZero();
    }

    @Test
    void curtailsNoDeviceAfterABreakInWhichItMissedItsDisplacement() {
        north.deliverEvent(
                createSpec("E1", 1).setEndMillis(START_MILLIS + MINUTE_MILLIS).setRestoreWindowMillis(0));
        north.addDevices("E1", 0);
        long endMillis = north.getDesiredState(0).expiresAtMillis();
        north.deliverEvent(createSpec("E2", 1).setPriority(95));
        north.addDevices("E2", 0);

        north.advanceTo(endMillis + MINUTE_MILLIS);
        north.confirmStates();

        assertThat(north.getDesiredState(0).action()).isInstanceOf(Action.Release.class);
    }

    @Test
    @ExpectedToFail(
            value = "Only start_by ends a displacement that arrives after a break",
            withExceptions = AssertionError.class)
    void curtailsNoFirmwareWithoutStartByAfterABreakInWhichItMissedItsDisplacement() {
        north.deliverEvent(
                createSpec("E1", 1).setEndMillis(START_MILLIS + MINUTE_MILLIS).setRestoreWindowMillis(0));
        north.addDevices("E1", 0);
        long endMillis = north.getDesiredState(0).expiresAtMillis();
        north.deliverEvent(createSpec("E2", 1).setPriority(95));
        north.addDevices("E2", 0);

        north.advanceTo(endMillis + 4000);
        north.confirmStates();

        DesiredState state = north.getDesiredState(0);
        assertThat(state.isCurtailment() && north.nowMillis < state.expiresAtMillis())
                .isFalse();
    }

    @Test
    void countsAnEventInTheSeasonInWhichAnOfflineDeviceBegins() {
        putProgram(north, START_MILLIS + MINUTE_MILLIS);
        north.startEvent("E1", 0);

        north.advanceBy(Duration.ofMinutes(2));
        north.confirmStates(0);

        assertThat(north.state.getRegistry().getSeasonEventCount(0)).isEqualTo(1);
    }

    @Test
    void countsTheRestOfADeviceThatAnImportReleasesIntoItsProgramFromTheConfirmation() {
        north.enrollDevices(
                List.of(CellFixture.createDevice(0).setProgram("pilot").build()));
        north.startEvent("E1", 0);
        north.enrollDevices(List.of(CellFixture.createDevice(0).build()));
        north.advanceBy(Duration.ofMinutes(5));
        north.confirmStates(0);

        assertThat(findEligibleDevices(north, REST_MILLIS + 5 * MINUTE_MILLIS - 1))
                .containsExactly(1, 2);
        assertThat(findEligibleDevices(north, REST_MILLIS + 5 * MINUTE_MILLIS)).containsExactly(0, 1, 2);
    }

    @Test
    void countsTheRestFromTheCancelThatShortensARamp() {
        CellFixture region = CellFixture.createRegion(1, 100);
        region.applyChange(change ->
                change.setPutProgram(Program.newBuilder().setName("standard").setMinRestMillis(45_000)));
        region.startEvent("E1", region.streamDeviceIndexes().toArray());
        region.deliverEvent(createSpec("E1", 2).setIsCancelled(true).setCancelRampMillis(420_000));
        region.confirmStates(region.streamDeviceIndexes().toArray());
        EventSpec emergency = createSpec("E2", 1).setPriority(95).build();
        List<Integer> restedDevices = region.streamDeviceIndexes()
                .filter(deviceIndex ->
                        DeviceOffsets.UNGROUPED.getRestoreMillis("E1", deviceIndex, START_MILLIS, 420_000)
                                <= START_MILLIS + 84_000)
                .boxed()
                .toList();
        region.advanceTo(START_MILLIS + 100_000);
        region.deliverEvent(createSpec("E1", 3).setIsCancelled(true).setCancelRampMillis(30_000));
        region.confirmStates(region.streamDeviceIndexes().toArray());
        region.advanceTo(START_MILLIS + 129_000);

        assertThat(region.state.findEligibleDevices(emergency, region.nowMillis))
                .isNotEmpty()
                .containsExactlyElementsOf(restedDevices);
    }

    @Test
    void takesNoDeviceAfterAnEarlierEndThatItMayHaveMissed() {
        north.applyChange(change ->
                change.setPutProgram(Program.newBuilder().setName("standard").setMinRestMillis(1000)));
        north.startEvent("E1", 0, 1, 2);
        north.deliverEvent(createSpec("E1", 2)
                .setEndMillis(START_MILLIS + MINUTE_MILLIS)
                .setRestoreWindowMillis(4 * MINUTE_MILLIS));
        north.advanceTo(START_MILLIS + 5 * MINUTE_MILLIS - 1);
        north.deliverEvent(createSpec("emergency", 1).setPriority(95));

        assertThat(north.addDevices("emergency", 0, 1, 2).getAddedCount()).isZero();
    }

    @Test
    void clearsStartByAtTheConfirmationAndOtherwiseReleasesTheDeviceForGood() {
        north.startEvent("E1", 0, 1);
        north.deliverEvent(createSpec("E2", 1).setPriority(95));
        north.addDevices("E2", 0, 1, 2);
        long startByMillis = START_MILLIS + 3 * MINUTE_MILLIS;
        assertThat(north.getDesiredStates())
                .extracting(DesiredState::startByMillis)
                .containsExactly(startByMillis, startByMillis, 0L);

        north.advanceTo(startByMillis - 1);
        north.state.restoreSnapshot(north.state.captureSnapshot().toList().iterator());
        north.confirmStates(0);
        assertThat(north.getDesiredState(0).startByMillis()).isZero();

        north.advanceTo(startByMillis + MINUTE_MILLIS);
        north.confirmStates(1);
        north.addDevices("E2", 1);
        assertThat(north.getCurtailedDevices()).containsExactly(0, 2);
    }

    @Test
    void keepsADeviceAndItsStartByIfAFailoverDelaysItsConfirmation() {
        north.startEvent("E1", 0);
        north.deliverEvent(createSpec("E2", 1).setPriority(95));
        north.addDevices("E2", 0);
        long startByMillis = north.getDesiredState(0).startByMillis();
        north.advanceTo(startByMillis + MINUTE_MILLIS - 1);
        north.confirmStates(0);
        north.advanceBy(Duration.ofMinutes(10));

        assertThat(north.getCurtailedDevices()).containsExactly(0);
        assertThat(north.getDesiredState(0).startByMillis()).isEqualTo(startByMillis);
    }

    @Test
    void releasesAtAPostponementADeviceThatHasNotConfirmedItsDisplacement() {
        north.startEvent("E1", 0, 1);
        north.deliverEvent(createSpec("E2", 1).setPriority(95));
        north.addDevices("E2", 0, 1);
        north.confirmStates(0);
        north.deliverEvent(createSpec("E2", 2).setPriority(95).setStartMillis(START_MILLIS + MINUTE_MILLIS));

        assertThat(north.getCurtailedDevices()).containsExactly(0);
    }

    @Test
    void takesNoDeviceThatHasConfirmedARampButMissedTheCurtailmentBeforeIt() {
        north.startEvent("E1", 0);
        north.releaseDevices("E1", 0);
        north.confirmStates(0);
        north.addDevices("E1", 0);
        north.deliverEvent(createSpec("E1", 2).setIsCancelled(true).setCancelRampMillis(7 * MINUTE_MILLIS));
        north.confirmStates(0);
        north.deliverEvent(createSpec("E2", 1).setPriority(95));

        assertThat(north.getDesiredState(0).getReleaseAtMillis()).isGreaterThan(START_MILLIS + 10_000);
        assertThat(north.addDevices("E2", 0).getAddedCount()).isZero();
    }

    @Test
    void takesADeviceThatItsEventHasAddedAgainOnlyOnceItHasConfirmedThat() {
        north.startEvent("E1", 0, 1);
        north.releaseDevices("E1", 0, 1);
        north.confirmStates(0, 1);
        north.advanceBy(Duration.ofMinutes(1));
        north.addDevices("E1", 0, 1);
        north.confirmStates(0);
        north.deliverEvent(createSpec("E2", 1).setPriority(95));
        north.addDevices("E2", 0, 1);

        assertThat(north.getEvent("E2").assignedDevices()).containsExactly(0);
    }

    @Test
    void keepsADisplacedDeviceThroughALongTimeWithoutALeader() {
        north.deliverEvent(
                createSpec("E1", 1).setEndMillis(START_MILLIS + 20_000).setRestoreWindowMillis(0));
        north.addDevices("E1", 0);
        north.confirmStates(0);
        north.deliverEvent(createSpec("E2", 1).setPriority(95));
        verify(north.addDevices("E2", 0).getAddedCount() == 1, "E2 has not displaced E1");

        // The device confirms at once, but no leader logs that for 90 s.
        north.nowMillis += 90_000;
        north.applyEntry(entry -> entry.getAdvanceTimeBuilder().setAwaitsConfirmations(true));
        north.confirmStates(0);
        north.addDevices("E2", 0);

        assertThat(north.getCurtailedDevices()).containsExactly(0);
    }

    /** Returns the length of a lease that north has issued at the start, rounded up to a second. */
    private long getLeaseMillis(int deviceIndex) {
        return 1000 * Math.ceilDiv(north.getDesiredState(deviceIndex).expiresAtMillis() - START_MILLIS, 1000);
    }

    private static void putProgram(CellFixture region, long seasonStartMillis) {
        region.applyChange(change -> change.setPutProgram(Program.newBuilder()
                .setName("standard")
                .setMinRestMillis(REST_MILLIS)
                .setSeasonStartMillis(seasonStartMillis)));
    }

    private static void scheduleDevice(CellFixture region) {
        long beginMillis = START_MILLIS + 4 * MINUTE_MILLIS;
        region.deliverEvent(createSpec("E1", 1).setStartMillis(beginMillis));
        region.applyRound(region.planRound("E1", RoaringBitmap.bitmapOf(0), new RoaringBitmap())
                .setNotBeforeMillis(beginMillis));
        assertThat(region.getEvent("E1").assignedDevices()).containsExactly(0);
    }

    private static void moveDevice(CellFixture source, CellFixture destination, long epoch) {
        TransferRecord record = source.applyChange(change ->
                        change.setReleaseDevices(ReleaseDevices.newBuilder().addDeviceIds("d0")))
                .getTransferRecords(0);
        destination.applyChange(change ->
                change.setAdoptDevices(AdoptDevices.newBuilder().setEpoch(epoch).addRecords(record)));
        destination.advanceTo(Math.max(destination.nowMillis, record.getTransferMillis()));
    }

    private static RoaringBitmap findEligibleDevices(CellFixture region, long elapsedMillis) {
        return region.state.findEligibleDevices(createSpec("next", 1).build(), START_MILLIS + elapsedMillis);
    }
}
