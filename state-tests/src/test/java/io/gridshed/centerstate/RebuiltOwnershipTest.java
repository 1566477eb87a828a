package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.OperatorRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell that replaces a lost one while its device d1 leaves or returns. */
class RebuiltOwnershipTest {
    private static final long STEP_MILLIS = 60_000;

    /** Exceeds the time by which a period ends whose region was lost. */
    private static final long SETTLING_MILLIS = 80 * STEP_MILLIS;

    private final CenterFixture center = new CenterFixture();

    @BeforeEach
    void enrollDevice() {
        center.importDevices("north", "", "d1");
        center.deliverAllItems();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hasTheReleaseOfADepartedDeviceBeforeItServes(boolean isMovePending) {
        List<SnapshotPart> backup = captureBackup();
        long lostEpoch = center.getCell("north").getHeader().getEpoch();
        requestRelease("south");
        if (!isMovePending) {
            center.deliverAllItems();
        }

        startRebuild(center.restoreCell("north", backup));
        CellStateMachine cell = center.getCell("north");
        while (cell.getHeader().getIsRebuilding()) {
            assertThat(center.deliverNextItem("north")).isTrue();
        }

        int deviceIndex = center.getCellIndex("north", "d1");
        assertThat(cell.getRegistry().getDestinationRegion(deviceIndex)).isEqualTo("south");
        assertThat(cell.getShadows().getEpoch(deviceIndex)).isGreaterThan(lostEpoch);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesNoTimeWithoutAnOwnerIfAMoveIsPending(boolean hasBackup) {
        List<SnapshotPart> backup = captureBackup();
        requestRelease("south");

        startRebuild(hasBackup ? center.restoreCell("north", backup) : center.createCell("north", "empty"));
        center.deliverAllItems();

        assertOneOwnerThroughout();
    }

    @Test
    void ownsTheTimeSinceAReenrollmentThatFollowedTheBackup() {
        startRebuild(center.restoreCell("north", reenrollAfterBackup()));
        center.deliverAllItems();

        assertOneOwnerThroughout();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownsAStayBetweenAReenrollmentAndARemovalThatFollowedTheBackup(boolean isRemovalPending) {
        List<SnapshotPart> backup = reenrollAfterBackup();
        long stayMillis = center.nowMillis;
        requestRelease("");
        if (!isRemovalPending) {
            center.deliverAllItems();
        }

        startRebuild(center.restoreCell("north", backup));
        center.deliverAllItems();

        assertThat(isOwnedAt("north", stayMillis)).isTrue();
        assertThat(isOwnedAt("north", center.nowMillis + SETTLING_MILLIS)).isFalse();
        center.importDevices("south", "", "d1");
        center.deliverAllItems();
        assertOneOwnerThroughout();
    }

    @Test
    void ownsTheTimeSinceAReenrollmentThatTheBackupsOfBothSitesLack() {
        requestRelease("");
        center.deliverAllItems();
        List<SnapshotPart> backup = captureBackup();
        center.archiveCenter();
        center.importDevices("north", "", "d1");
        center.deliverAllItems();

        center.restoreCenter();
        startRebuild(center.restoreCell("north", backup));
        center.deliverAllItems();

        assertOneOwnerThroughout();
    }

    /** The device would apply the rebuilt source's release, and then ignore the state of its owner. */
    @Test
    void numbersTheReleaseBelowTheOwnersStateIfARestoredCenterRepeatsIt() {
        requestRelease("south");
        center.archiveCenter();
        center.deliverAllItems();
        center.restoreCenter();

        center.rebuildCell("north");

        assertThat(center.getCell("north").getShadows().getEpoch(center.getCellIndex("north", "d1")))
                .isLessThan(center.getCell("south").getShadows().getEpoch(center.getCellIndex("south", "d1")));
        assertOneOwnerThroughout();
    }

    /** If the center chose the end itself, the source would refuse the readings that the destination routes to it. */
    @Test
    void letsTheSourceEndItsPeriodIfTheCenterIsRestoredBetweenItsTwoEntries() {
        center.rebuildCell("north");
        center.archiveCenter();
        requestRelease("south");
        center.applyAtCell(
                "north",
                CellStateMachine.createEntry(center.nowMillis)
                        .setRegistryChange(center.createMessage(center.state
                                .getOutbox()
                                .findNextItem("north", 0)
                                .orElseThrow())));

        center.restoreCenter();

        assertThat(center.findOwners("d1")).containsExactly("south");
        assertOneOwnerThroughout();
    }

    /** Returns a backup in which the device is removed. */
    private List<SnapshotPart> reenrollAfterBackup() {
        requestRelease("");
        center.deliverAllItems();
        List<SnapshotPart> backup = captureBackup();
        center.nowMillis += STEP_MILLIS;
        center.importDevices("north", "", "d1");
        center.deliverAllItems();
        return backup;
    }

    private List<SnapshotPart> captureBackup() {
        return center.getCell("north").captureSnapshot().toList();
    }

    private void requestRelease(String destination) {
        center.nowMillis += STEP_MILLIS;
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("d1").setDestinationRegion(destination)));
    }

    /** Lets time pass before and after the request, as a slow link does. */
    private void startRebuild(CellIdentity cell) {
        center.nowMillis += STEP_MILLIS;
        center.submitRequest(OperatorRequest.newBuilder().setRebuildCell(cell));
        center.sendEpoch("north");
        center.nowMillis += STEP_MILLIS;
    }

    private void assertOneOwnerThroughout() {
        for (long millis = CenterFixture.START_MILLIS; millis <= center.nowMillis + SETTLING_MILLIS; millis += 1000) {
            assertThat(isOwnedAt("north", millis))
                    .as("north owns offset_ms=%d unless south does", millis - CenterFixture.START_MILLIS)
                    .isNotEqualTo(isOwnedAt("south", millis));
        }
    }

    private boolean isOwnedAt(String region, long timeMillis) {
        int deviceIndex = center.getCellIndex(region, "d1");
        return deviceIndex >= 0 && center.getCell(region).getRegistry().isOwnedAt(deviceIndex, timeMillis);
    }
}
