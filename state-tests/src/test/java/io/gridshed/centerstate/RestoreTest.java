package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.LocalOptOutEntry;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.AuditRecord;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RotateKeys;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RestoreTest {
    private static final List<String> DEVICE_IDS = List.of("d0", "d1", "d2", "d3");
    private static final String CENTER = "center";

    private final CenterFixture fixture = new CenterFixture();

    private record Backup(Map<String, List<SnapshotPart>> cells) {}

    @Test
    void completesAKeyRotationThatOnlyAFormerRegionReceived() {
        fixture.importDevices("south", "", "d0");
        releaseDevice("d0", "north");
        fixture.deliverAllItems();
        fixture.archiveCenter();
        fixture.submitRequest(OperatorRequest.newBuilder()
                .setRotateKeys(RotateKeys.newBuilder().addDeviceIds("d0")));
        assertThat(fixture.deliverNextItem("south")).isTrue();

        fixture.restoreCenter();

        assertThat(fixture.getCell("north").getRegistry().getKeyGeneration(fixture.getCellIndex("north", "d0")))
                .isEqualTo(1);
    }

    @Test
    void keepsTheRotatedKeyOfARemovedDevice() {
        fixture.importDevices("north", "", "d0");
        releaseDevice("d0", "");
        fixture.deliverAllItems();
        fixture.archiveCenter();
        fixture.submitRequest(OperatorRequest.newBuilder()
                .setRotateKeys(RotateKeys.newBuilder().addDeviceIds("d0")));
        fixture.deliverAllItems();

        fixture.restoreCenter();
        assertThat(fixture.findOwners("d0")).isEmpty();
        fixture.importDevices("south", "", "d0");
        fixture.deliverAllItems();

        assertThat(fixture.getCell("south").getRegistry().getKeyGeneration(fixture.getCellIndex("south", "d0")))
                .isEqualTo(1);
    }

    @Test
    void deliversThePendingChangesOfABackupAfterTheRestoreOfAnOlderOne() {
        fixture.importDevices("north", "", "d0", "d1");
        addExemption("removed", "d1");
        fixture.deliverAllItems();
        fixture.archiveCenter();
        addExemption("medical", "d0");
        fixture.submitRequest(OperatorRequest.newBuilder().setRemoveRestrictionId("removed"));
        fixture.submitRequest(OperatorRequest.newBuilder().setRevokeTokenId("token"));
        fixture.archiveCenter();

        fixture.restoreCenter();
        fixture.restoreCenter();

        assertThat(fixture.isExempt("north", "d0")).isTrue();
        assertThat(fixture.isExempt("north", "d1")).isFalse();
        assertThat(fixture.getCell("north").isTokenRevoked("token")).isTrue();
    }

    @Test
    void recoversATargetThatWasAmendedAfterARegionCancelledItsShare() {
        createEvent("E1");
        fixture.applyLocalAction(
                "north",
                LocalAction.newBuilder().setCancel(LocalCancel.newBuilder().addEventIds("E1")));
        fixture.mergeLocalActions("north");
        fixture.archiveCenter();
        amendTarget("E1", 80);

        fixture.restoreCenter();

        assertThat(getEvent("E1").getTargetWatts()).isEqualTo(80);
    }

    @Test
    void restartsNoEventInARegionThatWasLostWithTheCenter() {
        createEvent("E1");
        fixture.archiveCenter();
        fixture.applyLocalAction(
                "north",
                LocalAction.newBuilder().setCancel(LocalCancel.newBuilder().addEventIds("E1")));
        CellIdentity emptyCell = fixture.createCell("north", "empty");

        fixture.recoverCenter(Map.of("north", fixture.getCell("north"), "south", fixture.getCell("south")), Set.of());
        assertThat(fixture.state.getCells().getCell("north").getWasLostWithCenter())
                .isTrue();
        fixture.submitRequest(OperatorRequest.newBuilder()
                .setRebuildCell(emptyCell.toBuilder().setCancelsEvents(true)));
        fixture.sendEpoch("north");
        fixture.deliverAllItems();
        fixture.deliverEvents("north", "south");

        assertThat(fixture.getCell("north").getEvents()).noneMatch(CellEvent::isRunning);
        assertThat(fixture.getCell("south").getEvents()).singleElement().matches(CellEvent::isRunning);
    }

    @Test
    void completesAMoveThatItsSourceAppliedDuringARebuild() {
        fixture.importDevices("north", "", "d0");
        addExemption("medical", "d0");
        fixture.deliverAllItems();
        releaseDevice("d0", "south");
        fixture.archiveCenter();
        fixture.submitRequest(OperatorRequest.newBuilder().setRebuildCell(fixture.createCell("north", "rebuilt")));
        fixture.sendEpoch("north");
        while (fixture.deliverNextItem("north")) {
            assertThat(fixture.findOwners("d0")).isEmpty();
        }

        fixture.restoreCenter();

        assertThat(fixture.findOwners("d0")).containsExactly("south");
        assertThat(fixture.isExempt("south", "d0")).isTrue();
    }

    @Test
    void dispatchesInARestoredCellOnlyAfterTheLaterExemptions() {
        fixture.importDevices("north", "", "d0", "d1");
        addExemption("removed-later", "d0");
        fixture.deliverAllItems();
        Backup backup = takeBackup();
        fixture.submitRequest(OperatorRequest.newBuilder().setRemoveRestrictionId("removed-later"));
        addExemption("added-later", "d1");
        fixture.deliverAllItems();

        CellIdentity cell = fixture.restoreCell("north", backup.cells().get("north"));
        fixture.submitRequest(
                OperatorRequest.newBuilder().setRebuildCell(cell.toBuilder().putListedResultVersions("E0", 3)));
        fixture.sendEpoch("north");
        while (!fixture.isExempt("north", "d1") || fixture.isExempt("north", "d0")) {
            assertThat(fixture.getCell("north").isDispatchEnabled()).isFalse();
            assertThat(fixture.deliverNextItem("north")).isTrue();
        }
        fixture.deliverAllItems();

        assertThat(fixture.getCell("north").isDispatchEnabled()).isTrue();
        assertThat(fixture.getCell("north").getListedResultVersion("E0")).isEqualTo(3);
    }

    @Test
    void cancelsTheEventsOfARestoredCellAndRecordsEachLocalActionOnce() {
        fixture.importDevices("north", "", "d0");
        fixture.deliverAllItems();
        createEvent("E1");
        fixture.applyLocalAction(
                "north",
                LocalAction.newBuilder()
                        .setAddRestriction(Restriction.newBuilder()
                                .setRestrictionId("local")
                                .addDeviceIds("d0")));
        fixture.mergeLocalActions("north");

        restoreSites(takeBackup(), Set.of("north"));
        fixture.mergeLocalActions("north");

        assertThat(fixture.getCell("north").findEvent("E1").orElseThrow().isRunning())
                .isFalse();
        assertThat(getEvent("E1").getSharesOrThrow("north").getIsCancelledLocally())
                .isTrue();
        assertThat(fixture.state.getAuditLog().listRecords(0, 100))
                .filteredOn(record -> record.getSite().equals("north"))
                .extracting(AuditRecord::getPrincipal)
                .containsExactly("local-operator", "restore");
    }

    @Test
    void recoversEventsAndPoliciesFromTheCellsSoThatLaterChangesTakeEffect() {
        createEvent("amended");
        createEvent("cancelled");
        Backup backup = takeBackup();
        amendTarget("amended", 300);
        amendTarget("amended", 400);
        createEvent("new");
        fixture.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("cancelled")));
        fixture.deliverEvents("north");
        fixture.submitRequest(OperatorRequest.newBuilder().setRevokeTokenId("t1"));
        while (!fixture.getCell("north").isTokenRevoked("t1")) {
            assertThat(fixture.deliverNextItem("north")).isTrue();
        }

        restoreSites(backup, Set.of(CENTER));
        fixture.deliverEvents("north", "south");

        assertThat(getEvent("amended").getTargetWatts()).isEqualTo(400);
        assertThat(getEvent("new").getSharesMap()).containsOnlyKeys("north", "south");
        assertThat(getSpec("south", "cancelled").getIsCancelled()).isTrue();
        assertThat(fixture.getCell("south").isTokenRevoked("t1")).isTrue();
        amendTarget("amended", 100);
        assertThat(getSpec("north", "amended").getTargetWatts()).isEqualTo(75);
        assertThat(fixture.state.getAuditLog().listRecords(0, 100))
                .extracting(AuditRecord::getAction)
                .contains("restore_archive");
    }

    @Test
    void namesTheFormerRegionWhenItCompletesALostMove() {
        fixture.importDevices("north", "", "d0");
        fixture.deliverAllItems();
        Backup backup = takeBackup();
        releaseDevice("d0", "south");
        fixture.deliverNextItem("north");

        restoreSites(backup, Set.of(CENTER));

        DeviceRegistry registry = fixture.getCell("south").getRegistry();
        assertThat(registry.getOwnershipPeriods(registry.findDeviceIndex("d0")).findOwner(0))
                .contains("north");
    }

    @Test
    void dropsTheOptOutCounterOfAReplacedUnitThatARestoredCellReleases() {
        fixture.importDevices("north", "", "d0");
        fixture.deliverAllItems();
        fixture.applyAtCell(
                "north",
                CellStateMachine.createEntry(fixture.nowMillis)
                        .setLocalOptOuts(LocalOptOutEntry.newBuilder()
                                .addDeviceIndexes(0)
                                .addCounters(6)
                                .addIsOptedOut(false)));
        releaseDevice("d0", "south");
        fixture.deliverAllItems();
        Backup backup = takeBackup();
        releaseDevice("d0", "north");
        fixture.deliverAllItems();
        fixture.submitRequest(OperatorRequest.newBuilder()
                .setRotateKeys(RotateKeys.newBuilder().addDeviceIds("d0")));
        fixture.deliverAllItems();
        releaseDevice("d0", "south");

        restoreSites(backup, Set.of("north"));

        DeviceRegistry registry = fixture.getCell("south").getRegistry();
        assertThat(fixture.findOwners("d0")).containsExactly("south");
        assertThat(registry.getOptOutCounter(registry.findDeviceIndex("d0"))).isZero();
    }

    @Test
    void leavesReadingsFromBeforeAMoveToTheFormerRegionAfterARebuild() {
        fixture.importDevices("north", "", "d0", "d1");
        releaseDevice("d0", "south");
        fixture.deliverAllItems();
        Backup backup = takeBackup();
        releaseDevice("d1", "south");
        fixture.deliverAllItems();
        long moveMillis = fixture.nowMillis + CenterFixture.INTERVAL_SECONDS * 1000L;
        restoreSites(backup, Set.of(CENTER));

        fixture.rebuildCell("south");

        DeviceRegistry registry = fixture.getCell("south").getRegistry();
        for (String deviceId : List.of("d0", "d1")) {
            int deviceIndex = registry.findDeviceIndex(deviceId);
            assertThat(registry.getOwnershipPeriods(deviceIndex).findOwner(0)).contains("north");
            assertThat(registry.isOwnedAt(deviceIndex, moveMillis)).isTrue();
        }
    }

    @Test
    void keepsTheExemptionAndHomeOfAMovingDeviceWhenItsSourceAndThenTheCenterAreLost() {
        fixture.importDevices("north", "", "d0");
        fixture.deliverAllItems();
        Backup backup = takeBackup();
        addExemption("medical", "d0");
        fixture.importDevices("north", "new-home", "d0");
        fixture.deliverAllItems();
        rebuildSourceDuringMove("d0");

        restoreSites(backup, Set.of(CENTER));

        assertThat(fixture.findOwners("d0")).singleElement().matches(region -> fixture.isExempt(region, "d0"));
        assertThat(fixture.state.getDirectory().getHomeId(0)).isEqualTo("new-home");
    }

    @Test
    void recoversARegionalCancelWithoutMergingLocalActions() {
        createEvent("E1");
        Backup backup = takeBackup();
        restoreSites(backup, Set.of("north"));

        fixture.recoverCenter(Maps.toMap(CenterFixture.REGIONS, fixture::getCell), Set.of());

        assertThat(getEvent("E1").getSharesOrThrow("north").getIsCancelledLocally())
                .isTrue();
    }

    @Test
    void keepsAMovingDeviceThatOnlyARebuiltCellsRedirectNames() {
        Backup backup = takeBackup();
        fixture.importDevices("north", "", "d0");
        fixture.deliverAllItems();
        rebuildSourceDuringMove("d0");

        restoreSites(backup, Set.of(CENTER));

        assertThat(fixture.findOwners("d0")).containsExactly("south");
    }

    @Test
    void recoversARemovalFromACellThatWasRebuiltAfterIt() {
        fixture.importDevices("north", "", "d0");
        fixture.deliverAllItems();
        Backup backup = takeBackup();
        releaseDevice("d0", "");
        fixture.deliverAllItems();
        fixture.rebuildCell("north");

        restoreSites(backup, Set.of(CENTER));

        assertThat(fixture.findOwners("d0")).isEmpty();
    }

    /** Changes the registry at random, and twice loses a random set of sites, which it restores from one backup. */
    @Property(seed = "1", tries = 300)
    void keepsOneOwnerWithTheHighestSequenceNumberAndEveryRecoverableExemption(@ForAll long seed) {
        new RestoreTest().runRandomHistory(new Random(seed));
    }

    private void runRandomHistory(Random random) {
        Map<String, SequenceNumber> highestIssued = new HashMap<>();
        changeRegistry(random, "a", highestIssued);
        fixture.deliverAllItems();
        Backup backup = takeBackup();
        for (String phase : List.of("b", "c")) {
            changeRegistry(random, phase, highestIssued);
            Set<String> lostSites = Stream.concat(Stream.of(CENTER), CenterFixture.REGIONS.stream())
                    .filter(_ -> random.nextBoolean())
                    .collect(Collectors.toSet());
            // An exemption is recoverable if the region in which it is in effect, or the center, survives.
            List<String> exemptIds = DEVICE_IDS.stream()
                    .filter(id -> fixture.findOwners(id).stream()
                            .anyMatch(owner ->
                                    fixture.isExempt(owner, id) && !lostSites.containsAll(Set.of(CENTER, owner))))
                    .toList();

            restoreSites(backup, lostSites);

            checkOwners(highestIssued);
            for (String deviceId : exemptIds) {
                assertThat(fixture.findOwners(deviceId)).allMatch(owner -> fixture.isExempt(owner, deviceId));
            }
            recordIssuedNumbers(highestIssued);
        }
        for (String deviceId : DEVICE_IDS) {
            addExemption("last-" + deviceId, deviceId);
            fixture.deliverAllItems();
            assertThat(fixture.findOwners(deviceId)).allMatch(owner -> fixture.isExempt(owner, deviceId));
        }
    }

    private void changeRegistry(Random random, String phase, Map<String, SequenceNumber> highestIssued) {
        for (int step = 0; step < 40; step++) {
            String deviceId = DEVICE_IDS.get(random.nextInt(DEVICE_IDS.size()));
            String region = CenterFixture.REGIONS.get(random.nextInt(CenterFixture.REGIONS.size()));
            switch (random.nextInt(16)) {
                case 0, 1 -> fixture.importDevices(region, "", deviceId);
                case 2, 3, 4 -> releaseDevice(deviceId, region);
                case 5 -> releaseDevice(deviceId, "");
                case 6 -> addExemption(phase + step, deviceId);
                default -> fixture.deliverNextItem(region);
            }
            fixture.nowMillis += 1000;
            recordIssuedNumbers(highestIssued);
        }
    }

    private void recordIssuedNumbers(Map<String, SequenceNumber> highestIssued) {
        for (String deviceId : DEVICE_IDS) {
            fixture.findOwners(deviceId)
                    .forEach(owner ->
                            highestIssued.merge(deviceId, getSequenceNumber(owner, deviceId), Comparators::max));
        }
    }

    private void checkOwners(Map<String, SequenceNumber> highestIssued) {
        DeviceDirectory directory = fixture.state.getDirectory();
        for (String deviceId : DEVICE_IDS) {
            int index = directory.findDeviceIndex(deviceId);
            assertThat(String.join(",", fixture.findOwners(deviceId)))
                    .as(deviceId)
                    .isEqualTo(index < 0 ? "" : directory.getFinalRegion(index));
            for (String owner : fixture.findOwners(deviceId)) {
                assertThat(getSequenceNumber(owner, deviceId))
                        .as(deviceId)
                        .isGreaterThanOrEqualTo(highestIssued.getOrDefault(deviceId, SequenceNumber.ZERO));
            }
        }
    }

    private Backup takeBackup() {
        fixture.archiveCenter();
        return new Backup(Maps.toMap(
                CenterFixture.REGIONS,
                region -> fixture.getCell(region).captureSnapshot().toList()));
    }

    private void restoreSites(Backup backup, Set<String> lostSites) {
        fixture.nowMillis += 60_000;
        if (lostSites.contains(CENTER)) {
            fixture.recoverCenter(
                    Maps.toMap(
                            CenterFixture.REGIONS,
                            region -> lostSites.contains(region)
                                    ? CenterFixture.loadCell(backup.cells().get(region))
                                    : fixture.getCell(region)),
                    Set.of());
            fixture.restoreFromSnapshot();
        }
        for (String region : CenterFixture.REGIONS) {
            if (lostSites.contains(region)) {
                fixture.submitRequest(OperatorRequest.newBuilder()
                        .setRebuildCell(
                                fixture.restoreCell(region, backup.cells().get(region))));
                fixture.sendEpoch(region);
            }
        }
        fixture.deliverAllItems();
    }

    /** Moves a device from north, and rebuilds north before south has received anything. */
    private void rebuildSourceDuringMove(String deviceId) {
        releaseDevice(deviceId, "south");
        fixture.deliverNextItem("north");
        fixture.submitRequest(OperatorRequest.newBuilder().setRebuildCell(fixture.createCell("north", "rebuilt")));
        fixture.sendEpoch("north");
        while (fixture.deliverNextItem("north")) {
            fixture.nowMillis++;
        }
    }

    private SequenceNumber getSequenceNumber(String region, String deviceId) {
        return fixture.getCell(region)
                .getShadows()
                .getDesiredState(fixture.getCellIndex(region, deviceId))
                .sequenceNumber();
    }

    private EventRecord getEvent(String eventId) {
        return fixture.state.getEvents().findEvent(eventId).orElseThrow();
    }

    private EventSpec getSpec(String region, String eventId) {
        return fixture.getCell(region).findEvent(eventId).orElseThrow().getSpec();
    }

    private void createEvent(String eventId) {
        fixture.submitRequest(OperatorRequest.newBuilder()
                .setCreateEvent(CreateEvent.newBuilder()
                        .setEvent(EventRecord.newBuilder()
                                .setEventId(eventId)
                                .setTargetWatts(200)
                                .setStartMillis(fixture.nowMillis)
                                .setEndMillis(fixture.nowMillis + 3_600_000))
                        .putCapacityWatts("north", 300)
                        .putCapacityWatts("south", 100)));
        fixture.deliverEvents("north", "south");
    }

    private void amendTarget(String eventId, long targetWatts) {
        fixture.submitRequest(OperatorRequest.newBuilder()
                .setAmendEvent(AmendEvent.newBuilder().setEventId(eventId).setTargetWatts(targetWatts)));
        fixture.deliverEvents("north", "south");
    }

    private void releaseDevice(String deviceId, String destination) {
        fixture.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds(deviceId).setDestinationRegion(destination)));
    }

    private void addExemption(String restrictionId, String deviceId) {
        fixture.submitRequest(OperatorRequest.newBuilder()
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId(restrictionId).addDeviceIds(deviceId)));
    }
}
