package io.gridshed.core.region;

import static io.gridshed.core.region.RegionFixture.START_MILLIS;
import static io.gridshed.core.region.RegionFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.dispatch.UsageWaivers;
import io.gridshed.core.region.proto.AdoptDevices;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.Program;
import io.gridshed.core.region.proto.ReleaseDevices;
import io.gridshed.core.region.proto.TransferRecord;
import io.gridshed.protocol.message.Action;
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

    private final RegionFixture north = RegionFixture.createRegion(1, 3);
    private final RegionFixture south = RegionFixture.createRegion(2, 0);

    @BeforeEach
    void putPrograms() {
        putProgram(north, 0);
        putProgram(south, 0);
    }

    @Test
    void countsTheRestFromTheConfirmationOfTheReleaseOrFromTheEndOfTheLongestLease() {
        north.startEvent("E1", 0, 1, 2);
        north.deliverEvent(createSpec("E1", 2).setIsCancelled(true));
        north.confirmReleases(0);
        north.advanceBy(Duration.ofMinutes(5));
        north.state.restoreSnapshot(north.state.captureSnapshot().toList().iterator());
        north.confirmReleases(0, 1);
        north.advanceBy(Duration.ofMinutes(20));
        north.confirmReleases(0, 1, 2);

        assertThat(findEligibleDevices(north, REST_MILLIS)).containsExactly(0);
        assertThat(findEligibleDevices(north, REST_MILLIS + 5 * MINUTE_MILLIS - 1))
                .containsExactly(0);
        assertThat(findEligibleDevices(north, REST_MILLIS + 15 * MINUTE_MILLIS - 1))
                .containsExactly(0, 1);
        assertThat(findEligibleDevices(north, REST_MILLIS + 15 * MINUTE_MILLIS)).containsExactly(0, 1, 2);
    }

    @Test
    void countsTheRestOfAMovedDeviceFromItsConfirmationInTheNewRegion() {
        north.startEvent("E1", 0);
        moveDevice(north, south, 3);
        south.advanceTo(START_MILLIS + 5 * MINUTE_MILLIS);
        south.confirmReleases(0);

        assertThat(findEligibleDevices(south, REST_MILLIS + 5 * MINUTE_MILLIS - 1))
                .isEmpty();
        assertThat(findEligibleDevices(south, REST_MILLIS + 5 * MINUTE_MILLIS)).containsExactly(0);
    }

    @Test
    void countsARestThatIsAddedLaterFromTheRelease() {
        north.applyChange(change -> change.setPutProgram(Program.newBuilder().setName("standard")));
        north.startEvent("E1", 0, 1, 2);
        north.deliverEvent(createSpec("E1", 2).setIsCancelled(true));
        north.confirmReleases(0, 1, 2);
        north.advanceBy(Duration.ofMinutes(5));
        putProgram(north, 0);
        north.confirmReleases(0, 1, 2);

        assertThat(findEligibleDevices(north, REST_MILLIS)).containsExactly(0, 1, 2);
    }

    @Test
    @ExpectedToFail(
            value = "The rest counts from the device's time in a ramp, although an offline device has missed that ramp",
            withExceptions = AssertionError.class)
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
    void keepsTheChargeOfAnOfflineDeviceThatPassesThroughARegionThatWaivedItEarlier() {
        scheduleDevice(north);
        north.releaseDevices("E1", 0);
        north.confirmReleases(0);
        moveDevice(north, south, 3);
        scheduleDevice(south);

        moveDevice(south, north, 4);
        moveDevice(north, south, 5);

        assertThat(south.state.getRegistry().getSeasonEventCount(0)).isEqualTo(1);
        assertThat(findEligibleDevices(south, REST_MILLIS - 1)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A device that is offline while another event takes it has a break without its rest",
            withExceptions = AssertionError.class)
    void curtailsNoDeviceAfterABreakInWhichItMissedItsDisplacement() {
        north.deliverEvent(
                createSpec("E1", 1).setEndMillis(START_MILLIS + MINUTE_MILLIS).setRestoreWindowMillis(0));
        north.addDevices("E1", 0);
        long endMillis = north.getDesiredState(0).expiresAtMillis();
        north.deliverEvent(createSpec("E2", 1).setPriority(95));
        north.addDevices("E2", 0);

        north.advanceTo(endMillis + MINUTE_MILLIS);
        north.confirmReleases();

        assertThat(north.getDesiredState(0).action()).isInstanceOf(Action.Release.class);
    }

    @Test
    @ExpectedToFail(
            value =
                    "An event counts in the season of its command, although an offline device began after the next had started",
            withExceptions = AssertionError.class)
    void countsAnEventInTheSeasonInWhichAnOfflineDeviceBegins() {
        putProgram(north, START_MILLIS + MINUTE_MILLIS);
        north.startEvent("E1", 0);

        north.advanceBy(Duration.ofMinutes(2));
        north.confirmReleases(0);

        assertThat(north.state.getRegistry().getSeasonEventCount(0)).isEqualTo(1);
    }

    @Test
    void countsTheRestOfADeviceThatAnImportReleasesIntoItsProgramFromTheConfirmation() {
        north.enrollDevices(
                List.of(RegionFixture.createDevice(0).setProgram("pilot").build()));
        north.startEvent("E1", 0);
        north.enrollDevices(List.of(RegionFixture.createDevice(0).build()));
        north.advanceBy(Duration.ofMinutes(5));
        north.confirmReleases(0);

        assertThat(findEligibleDevices(north, REST_MILLIS + 5 * MINUTE_MILLIS - 1))
                .containsExactly(1, 2);
        assertThat(findEligibleDevices(north, REST_MILLIS + 5 * MINUTE_MILLIS)).containsExactly(0, 1, 2);
    }

    @Test
    void countsTheRestFromTheCancelThatShortensARamp() {
        RegionFixture region = RegionFixture.createRegion(1, 100);
        region.applyChange(change ->
                change.setPutProgram(Program.newBuilder().setName("standard").setMinRestMillis(45_000)));
        region.startEvent("E1", region.streamDeviceIndexes().toArray());
        region.deliverEvent(createSpec("E1", 2).setIsCancelled(true).setCancelRampMillis(420_000));
        EventSpec emergency = createSpec("E2", 1).setPriority(95).build();
        List<Integer> restedDevices = region.streamDeviceIndexes()
                .filter(deviceIndex -> DeviceOffsets.getRestoreMillis("E1", deviceIndex, START_MILLIS, 420_000)
                        <= START_MILLIS + 84_000)
                .boxed()
                .toList();
        region.advanceTo(START_MILLIS + 100_000);
        region.deliverEvent(createSpec("E1", 3).setIsCancelled(true).setCancelRampMillis(30_000));
        region.advanceTo(START_MILLIS + 129_000);

        assertThat(region.state.findEligibleDevices(emergency, region.nowMillis))
                .isNotEmpty()
                .containsExactlyElementsOf(restedDevices);
    }

    @Test
    @ExpectedToFail(
            value = "The rest counts from the amended end, although an offline device has missed that amend",
            withExceptions = AssertionError.class)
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

    private static void putProgram(RegionFixture region, long seasonStartMillis) {
        region.applyChange(change -> change.setPutProgram(Program.newBuilder()
                .setName("standard")
                .setMinRestMillis(REST_MILLIS)
                .setSeasonStartMillis(seasonStartMillis)));
    }

    private static void scheduleDevice(RegionFixture region) {
        long beginMillis = START_MILLIS + 4 * MINUTE_MILLIS;
        region.deliverEvent(createSpec("E1", 1).setStartMillis(beginMillis));
        region.applyRound(region.planRound("E1", RoaringBitmap.bitmapOf(0), new RoaringBitmap())
                .setNotBeforeMillis(beginMillis));
        assertThat(region.getEvent("E1").assignedDevices()).containsExactly(0);
    }

    private static void moveDevice(RegionFixture source, RegionFixture destination, long epoch) {
        TransferRecord record = source.applyChange(change ->
                        change.setReleaseDevices(ReleaseDevices.newBuilder().addDeviceIds("d0")))
                .getTransferRecords(0);
        destination.applyChange(change -> change.setAdoptDevices(AdoptDevices.newBuilder()
                .setEpoch(epoch)
                .addRecords(UsageWaivers.removeWaivedCharges(source.state, record))));
        destination.advanceTo(Math.max(destination.nowMillis, record.getTransferMillis()));
    }

    private static RoaringBitmap findEligibleDevices(RegionFixture region, long elapsedMillis) {
        return region.state.findEligibleDevices(createSpec("next", 1).build(), START_MILLIS + elapsedMillis);
    }
}
