package io.gridshed.centerstate;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RecordRollback;
import io.gridshed.proto.center.Rollback;
import io.gridshed.proto.center.SnapshotRecord;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.settlement.results.LostPeriod;
import io.gridshed.settlement.results.LostResults;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What survives when a cell is lost or rolled back, alone or before a restore of the center. */
class SiteLossTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long START_MILLIS = CenterFixture.START_MILLIS;

    private final CenterFixture center = new CenterFixture();

    @Test
    void namesTheLostPeriodOfAnEventWhoseStartWasBroughtForwardAfterTheBackup() {
        createEvent("E1", START_MILLIS + 24 * HOUR_MILLIS);
        List<SnapshotPart> backup = center.getCell("north").captureSnapshot().toList();
        amendEvent(AmendEvent.newBuilder()
                .setStartMillis(START_MILLIS + HOUR_MILLIS)
                .setEndMillis(START_MILLIS + 2 * HOUR_MILLIS));
        center.nowMillis += 3 * HOUR_MILLIS;

        rebuildCell(center.restoreCell("north", backup));

        assertThat(findLostPeriod("E1").start()).isEqualTo(Instant.ofEpochMilli(START_MILLIS + HOUR_MILLIS));
        assertThat(findLostPeriod("E1").end()).isAfterOrEqualTo(Instant.ofEpochMilli(START_MILLIS + 2 * HOUR_MILLIS));
    }

    @Test
    void namesTheLostPeriodOfAScheduledEventThatEndedBeforeTheRebuild() {
        createEvent("E1", START_MILLIS + HOUR_MILLIS);
        List<SnapshotPart> archived = center.getCell("north").captureSnapshot().toList();
        center.nowMillis += 3 * HOUR_MILLIS;

        CellIdentity restored = center.restoreCell("north", archived);
        center.applyAtCell(
                "north",
                CellStateMachine.createEntry(center.nowMillis).setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
        rebuildCell(restored);

        assertThat(findLostPeriod("E1"))
                .isEqualTo(new LostPeriod(
                        Instant.ofEpochMilli(START_MILLIS + HOUR_MILLIS),
                        Instant.ofEpochMilli(START_MILLIS + 2 * HOUR_MILLIS)));
    }

    @Test
    void skipsResultVersionsOnlyInACellThatIsRebuiltEmpty() {
        createEvent("E1", START_MILLIS);
        rebuildCell(center.restoreCell(
                "north", center.getCell("north").captureSnapshot().toList()));
        assertThat(getMinVersion("E1")).isOne();

        center.rebuildCell("north");

        assertThat(getMinVersion("E1")).isGreaterThan(1_000_000);
    }

    @Test
    void skipsTheResultVersionsOfEarlierEventsAfterARestoreFromABackup() {
        createEvent("E1", START_MILLIS);
        center.nowMillis += 30 * 24 * HOUR_MILLIS;
        center.applyAtCell(
                "north",
                CellStateMachine.createEntry(center.nowMillis).setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
        CellIdentity restored = center.restoreCell(
                "north", center.getCell("north").captureSnapshot().toList());

        center.getCell("north").skipResultVersions(center.nowMillis);
        center.state.recoverFromCells(new CenterRecovery.Inputs(
                Map.of("north", center.getCell("north")), Set.of("north"), center.nowMillis, /* isBackup= */ true));
        center.nowMillis += 60_000;
        rebuildCell(restored);
        createEvent("E2", center.nowMillis);

        assertThat(getMinVersion("E1")).isGreaterThan(1_000_000);
        assertThat(getMinVersion("E2")).isOne();
        assertThat(center.state.getEvents().findEvent("E1").orElseThrow().getMinResultVersion())
                .isGreaterThan(1_000_000);
        assertThat(center.state.getEvents().findEvent("E2").orElseThrow().getMinResultVersion())
                .isZero();
    }

    @Test
    void namesTheLostPeriodOfAnEventThatRanAfterTheBackupAndHasNoResult() {
        List<SnapshotPart> backup = center.getCell("north").captureSnapshot().toList();
        center.archiveCenter();
        createEvent("E1", START_MILLIS + HOUR_MILLIS);
        center.nowMillis += 3 * HOUR_MILLIS;

        rebuildCell(center.restoreCell("north", backup));

        assertThat(findLostPeriod("E1"))
                .isEqualTo(new LostPeriod(
                        Instant.ofEpochMilli(START_MILLIS + HOUR_MILLIS),
                        Instant.ofEpochMilli(START_MILLIS + 2 * HOUR_MILLIS)));
        center.restoreCenter();
        assertThat(center.state.getEvents().findEvent("E1").orElseThrow().getIsCancelled())
                .isFalse();
    }

    @Test
    void keepsARegionalRemovalThroughTheLossOfItsCellAndThenTheCenter() {
        center.importDevices("north", "h1", "d1");
        center.importDevices("south", "h2", "d2");
        addHomeExemption("h1", "h2");
        center.archiveCenter();
        center.applyLocalAction("north", LocalAction.newBuilder().setNarrowRestrictionId("medical"));
        center.mergeLocalActions("north");
        center.rebuildCell("north");
        assertThat(center.isExempt("north", "d1")).isFalse();

        center.restoreCenter();

        assertThat(center.state.getRestrictions().findCoveredRegions("medical")).containsExactly("south");
        assertThat(center.isExempt("north", "d1")).isFalse();
    }

    @Test
    void keepsARegionalRemovalThatItsCellStillHas() {
        center.importDevices("north", "h1", "d1");
        center.importDevices("south", "h2", "d2");
        addHomeExemption("h1", "h2");
        center.archiveCenter();
        center.applyLocalAction("north", LocalAction.newBuilder().setNarrowRestrictionId("medical"));

        center.restoreCenter();
        center.mergeLocalActions("north");

        assertThat(center.state.getRestrictions().findCoveredRegions("medical")).containsExactly("south");
        assertThat(center.isExempt("north", "d1")).isFalse();
    }

    @Test
    void recoversTheNamedDevicesOfAnExemptionThatAlsoNamesTheirHome() {
        center.importDevices("north", "h1", "d1");
        center.importDevices("north", "h1", "d2");
        center.archiveCenter();
        Restriction expected = Restriction.newBuilder()
                .setRestrictionId("medical")
                .addDeviceIds("d1")
                .addHomeIds("h1")
                .build();
        center.submitRequest(OperatorRequest.newBuilder().setAddRestriction(expected));
        center.deliverAllItems();

        center.restoreCenter();

        assertThat(center.state
                        .getRestrictions()
                        .findRestriction("medical")
                        .orElseThrow()
                        .getRestriction())
                .isEqualTo(expected);
    }

    @Test
    void recoversAHomeExemptionWithoutNamingItsDevices() {
        center.importDevices("north", "h1", "d1");
        center.archiveCenter();
        addHomeExemption("h1");

        center.restoreCenter();

        Restriction recovered = center.state
                .getRestrictions()
                .findRestriction("medical")
                .orElseThrow()
                .getRestriction();
        assertThat(recovered.getHomeIdsList()).containsExactly("h1");
        assertThat(recovered.getDeviceIdsList()).isEmpty();
        center.importDevices("north", "h2", "d1");
        center.rebuildCell("north");
        assertThat(center.isExempt("north", "d1")).isTrue();
    }

    @Test
    void recoversARevocationOfWhichACellHasOnlyTheEarlyCopy() {
        center.archiveCenter();
        center.submitRequest(OperatorRequest.newBuilder().setRevokeTokenId("t-1"));
        center.applyAtCell(
                "north",
                CellStateMachine.createEntry(center.nowMillis)
                        .setRegistryChange(center.state
                                .getMessages()
                                .createEarlyCopy(
                                        center.state.getOutbox().listUrgentItems("north", 0),
                                        center.state.getCells().getFence("north"))));

        center.restoreCenter();

        assertThat(center.getCell("south").isTokenRevoked("t-1")).isTrue();
    }

    @Test
    void recoversTheEventsThatWereOverAtARebuild() {
        createEvent("E1", START_MILLIS);
        center.archiveCenter();
        amendEvent(AmendEvent.newBuilder().setEndMillis(START_MILLIS + 60_000));
        createEvent("later", START_MILLIS);
        center.nowMillis += 2 * HOUR_MILLIS;
        center.rebuildCell("north");

        center.restoreCenter();

        assertThat(center.state.getEvents().findEvent("E1").orElseThrow().getEndMillis())
                .isEqualTo(START_MILLIS + 60_000);
        assertThat(center.state.getEvents().findEvent("later")).isPresent();
    }

    @Test
    void stopsCurtailingInACellThatRunsOnOldDisks() {
        createEvent("E1", START_MILLIS);

        center.applyEntry(CenterEntry.newBuilder()
                .setRecordRollback(RecordRollback.newBuilder()
                        .setCell(CellIdentity.newBuilder().setRegion("north").setCellId("north-cell"))
                        .setRollback(Rollback.ROLLBACK_CELL)));

        assertThat(EventReconciliation.findCorrections(center.state, "north", Map.of("E1", 1)))
                .singleElement()
                .matches(EventSpec::getIsCancelled);
        assertThat(createEvent("E2", START_MILLIS).getRefusedRegionsList()).containsExactly("north");
        center.rebuildCell("north");
        assertThat(createEvent("E3", START_MILLIS).hasRefusal()).isFalse();
    }

    @Test
    void refusesTheReplayOfARefusedRequestAfterARestore() {
        center.archiveCenter();
        OperatorRequest.Builder request = OperatorRequest.newBuilder()
                .setRequestId("replayed")
                .setTokenId("t-1")
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("medical").addDeviceIds("d1"));
        center.submitRequest(request);
        center.importDevices("north", "", "d1");
        center.deliverAllItems();

        center.restoreCenter();

        assertThat(center.submitRequest(request).hasRefusal()).isTrue();
    }

    @Test
    void ownsTheEarlierStayOfADeviceAfterARebuild() {
        center.importDevices("north", "", "d1");
        moveDevice("d1", "south");
        moveDevice("d1", "north");

        center.rebuildCell("north");

        assertThat(center.getCell("north").getRegistry().isOwnedAt(center.getCellIndex("north", "d1"), START_MILLIS))
                .isTrue();
    }

    @Test
    void releasesADeviceThatLeftBeforeARebuild() {
        center.importDevices("north", "", "d1");
        moveDevice("d1", "south");

        center.rebuildCell("north");

        assertThat(center.getCell("north").getShadows().getEpoch(center.getCellIndex("north", "d1")))
                .isPositive();
    }

    @Test
    void keepsTheOwnershipThatABackupProvesForADeviceThatLeftAndReturned() {
        center.importDevices("north", "", "returned");
        center.importDevices("south", "", "adopted");
        center.nowMillis += HOUR_MILLIS;
        center.deliverAllItems();
        List<SnapshotPart> backup = center.getCell("north").captureSnapshot().toList();
        moveDevice("returned", "south");
        long awayMillis = center.nowMillis + HOUR_MILLIS / 2;
        moveDevice("returned", "north");
        moveDevice("adopted", "north");

        rebuildCell(center.restoreCell("north", backup));

        DeviceRegistry registry = center.getCell("north").getRegistry();
        int deviceIndex = registry.findDeviceIndex("returned");
        assertThat(registry.isOwnedAt(deviceIndex, START_MILLIS)).isTrue();
        assertThat(registry.isOwnedAt(deviceIndex, awayMillis)).isFalse();
        assertThat(registry.getOwnershipPeriods(deviceIndex).findOwner(awayMillis))
                .contains("south");
        assertThat(registry.isOwnedAt(deviceIndex, center.nowMillis)).isTrue();
        assertThat(registry.isOwnedAt(registry.findDeviceIndex("adopted"), START_MILLIS))
                .isFalse();
    }

    @Test
    void ownsTheReadingsOfARemovedDeviceAfterARebuild() {
        center.importDevices("north", "", "d1");
        moveDevice("d1", "");

        center.rebuildCell("north");

        assertThat(center.getCell("north").getRegistry().getOwnershipEndMillis(center.getCellIndex("north", "d1")))
                .isGreaterThan(START_MILLIS);
    }

    @Test
    void leavesNoPeriodWithoutAnOwnerAfterARebuildAndARestoreOfTheCenter() {
        center.importDevices("north", "", "d1");
        center.archiveCenter();
        moveDevice("d1", "");
        center.rebuildCell("north");
        long removalMillis =
                center.getCell("north").getRegistry().getOwnershipEndMillis(center.getCellIndex("north", "d1"));
        center.nowMillis += HOUR_MILLIS;
        center.restoreCenter();

        center.importDevices("south", "", "d1");
        center.deliverAllItems();

        assertThat(center.getCell("south").getRegistry().getOwnershipStartMillis(center.getCellIndex("south", "d1")))
                .isEqualTo(removalMillis);
    }

    @Test
    void numbersTheReleaseOfADepartedDeviceBetweenTheLostCellAndTheNewOwner() {
        center.importDevices("south", "", "d1");
        moveDevice("d1", "north");
        long lostEpoch = center.getCell("north").getEpoch();
        List<SnapshotPart> backup = center.getCell("north").captureSnapshot().toList();
        center.archiveCenter();
        moveDevice("d1", "west");
        center.restoreCenter();

        rebuildCell(center.restoreCell("north", backup));

        assertThat(getShadowEpoch("north")).isStrictlyBetween(lostEpoch, getShadowEpoch("west"));
        assertThat(center.getCell("north")
                        .getRegistry()
                        .getOwnershipPeriods(center.getCellIndex("north", "d1"))
                        .findOwner(START_MILLIS))
                .contains("south");
        moveDevice("d1", "north");
        assertThat(getShadowEpoch("north")).isGreaterThan(getShadowEpoch("west"));
    }

    @Test
    void endsTheOwnershipWhereTheAdoptionBeginsIfTheMoveWasPendingAtTheRebuild() {
        center.importDevices("north", "", "d1");
        center.deliverAllItems();
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("d1").setDestinationRegion("south")));
        center.submitRequest(OperatorRequest.newBuilder().setRebuildCell(center.createCell("north", "rebuilt")));
        center.nowMillis += HOUR_MILLIS;
        center.sendEpoch("north");

        center.deliverAllItems();

        assertThat(center.getCell("north").getRegistry().getOwnershipEndMillis(center.getCellIndex("north", "d1")))
                .isEqualTo(center.getCell("south")
                        .getRegistry()
                        .getOwnershipStartMillis(center.getCellIndex("south", "d1")));
        assertThat(getShadowEpoch("north")).isStrictlyBetween(0L, getShadowEpoch("south"));
    }

    @Test
    void redirectsADeviceToTheRegionWithItsReleaseUntilTheNextHasAdoptedIt() {
        center.importDevices("north", "", "d1");
        moveDevice("d1", "south");
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("d1").setDestinationRegion("west")));

        while (center.deliverNextItem("south") || center.deliverNextItem("north")) {
            center.nowMillis++;
        }

        assertThat(center.getCell("north").getRegistry().getDestinationRegion(center.getCellIndex("north", "d1")))
                .isEqualTo("south");
    }

    @Test
    void redirectsADeviceThatMovedTwiceWithoutTheRegionInBetween() {
        center.importDevices("north", "", "d1");
        moveDevice("d1", "south");

        moveDevice("d1", "west");

        assertThat(center.getCell("north").getRegistry().getDestinationRegion(center.getCellIndex("north", "d1")))
                .isEqualTo("west");
    }

    @Test
    @ExpectedToFail(
            value = "A region acknowledges its own exemption before another site has it",
            withExceptions = AssertionError.class)
    void keepsARegionalExemptionThroughTheLossOfItsCell() {
        center.importDevices("north", "h1", "d1");
        center.deliverAllItems();
        center.applyLocalAction(
                "north",
                LocalAction.newBuilder()
                        .setAddRestriction(Restriction.newBuilder()
                                .setRestrictionId("medical")
                                .addDeviceIds("d1")));
        verify(center.isExempt("north", "d1"), "device_id=d1 is not exempt before the loss");

        center.rebuildCell("north");

        assertThat(center.isExempt("north", "d1")).isTrue();
    }

    @Test
    @ExpectedToFail(value = "Only the unreachable cell has the exemption", withExceptions = AssertionError.class)
    void restoresTheCenterWithoutAnUnreachableCell() {
        center.importDevices("north", "h1", "d1");
        center.deliverAllItems();
        center.archiveCenter();
        center.submitRequest(OperatorRequest.newBuilder()
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("medical").addDeviceIds("d1")));
        center.deliverAllItems();
        verify(center.isExempt("north", "d1"), "device_id=d1 is not exempt before the loss");

        center.recoverCenter(Map.of("south", center.getCell("south"), "west", center.getCell("west")), Set.of());

        assertThat(center.state.getRestrictions().findRestriction("medical")).isPresent();
    }

    @Test
    @ExpectedToFail(
            value = "An early copy names no home, so a restored center could not recover the exemption from it",
            withExceptions = AssertionError.class)
    void acknowledgesAnExemptionBehindAnUndeliveredImportOfAnotherHome() {
        center.importDevices("north", "h1", "d1");
        center.deliverAllItems();
        center.importDevices("north", "h2", "d2");
        Decision decision = center.submitRequest(OperatorRequest.newBuilder()
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("medical").addHomeIds("h1")));

        center.sendChange(
                "north",
                center.state
                        .getMessages()
                        .createEarlyCopy(
                                center.state.getOutbox().listUrgentItems("north", 0),
                                center.state.getCells().getFence("north")));

        verify(center.isExempt("north", "d1"), "The early copy has no effect");
        assertThat(center.getProgress(decision).effectiveRegions()).contains("north");
    }

    @Test
    void reusesNoPaymentRunNumberAfterARestoreFromAnOldCopyOfTheArchive() {
        List<SnapshotRecord> oldCopy = center.state.captureSnapshot().toList();
        OperatorRequest.Builder request = OperatorRequest.newBuilder();
        request.getPaymentBuilder().getStartRunBuilder().setEndMillis(START_MILLIS);
        long lostRunNumber = center.submitRequest(request.clone()).getPaymentRunNumber();
        verify(lostRunNumber > 0, "The first payment run was refused");
        center.copyDecisions("north");

        center.state = new CenterState(new ResultVersionChains());
        oldCopy.forEach(center.state::restoreRecord);
        center.archiveCenter();
        center.restoreCenter();

        assertThat(center.submitRequest(request).getPaymentRunNumber()).isGreaterThan(lostRunNumber);
        assertThat(center.state.getLedger().findNewestRun().orElseThrow().getFollowsLostRuns())
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "Nothing that survives has the revocation", withExceptions = AssertionError.class)
    void refusesATokenThatWasRevokedAfterTheBackup() {
        OperatorRequest.Builder issue = OperatorRequest.newBuilder();
        issue.getIssueTokenBuilder().setTokenId("t-1");
        center.submitRequest(issue);
        List<SnapshotRecord> backup = center.state.captureSnapshot().toList();
        center.submitRequest(OperatorRequest.newBuilder().setRevokeTokenId("t-1"));

        center.state = new CenterState(new ResultVersionChains());
        backup.forEach(center.state::restoreRecord);
        center.state.recoverFromCells(
                new CenterRecovery.Inputs(Map.of(), Set.of(), center.nowMillis, /* isBackup= */ true));

        assertThat(center.state.getPolicies().findToken("t-1").orElseThrow().getIsRevoked())
                .isTrue();
    }

    private long getShadowEpoch(String region) {
        return center.getCell(region).getShadows().getEpoch(center.getCellIndex(region, "d1"));
    }

    private void moveDevice(String deviceId, String destination) {
        center.nowMillis += HOUR_MILLIS;
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds(deviceId).setDestinationRegion(destination)));
        center.deliverAllItems();
    }

    private Decision createEvent(String eventId, long startMillis) {
        Decision decision = center.submitRequest(OperatorRequest.newBuilder()
                .setCreateEvent(CreateEvent.newBuilder()
                        .setEvent(EventRecord.newBuilder()
                                .setEventId(eventId)
                                .setTargetWatts(200)
                                .setStartMillis(startMillis)
                                .setEndMillis(startMillis + HOUR_MILLIS))
                        .putCapacityWatts("north", 300)));
        center.deliverEvents("north");
        return decision;
    }

    private void amendEvent(AmendEvent.Builder amend) {
        center.submitRequest(OperatorRequest.newBuilder().setAmendEvent(amend.setEventId("E1")));
        center.deliverEvents("north");
    }

    private void addHomeExemption(String... homeIds) {
        center.submitRequest(OperatorRequest.newBuilder()
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("medical").addAllHomeIds(List.of(homeIds))));
        center.deliverAllItems();
    }

    private void rebuildCell(CellIdentity cell) {
        center.submitRequest(OperatorRequest.newBuilder().setRebuildCell(cell.toBuilder()));
        center.sendEpoch("north");
        center.deliverAllItems();
    }

    private LostPeriod findLostPeriod(String eventId) {
        CellStateMachine cell = center.getCell("north");
        CellEvent event = cell.findEvent(eventId).orElseThrow();
        return requireNonNull(LostResults.findLostResults(cell, _ -> false).findLostPeriod(event));
    }

    private int getMinVersion(String eventId) {
        CellStateMachine cell = center.getCell("north");
        return LostResults.findLostResults(cell, _ -> false)
                .getMinVersion(cell.findEvent(eventId).orElseThrow());
    }
}
