package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RotateKeys;
import io.gridshed.proto.center.TokenRecord;
import io.gridshed.registry.device.DeviceIdTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CenterRegistryTest {
    private final CenterFixture center = new CenterFixture();

    @Test
    void adoptsAMovedDeviceUnderAnEpochDrawnAfterItsRelease() {
        center.importDevices("west", "", "d1");
        center.deliverAllItems();
        long sourceEpoch = center.getCell("west").getEpoch();

        Decision move = releaseDevice(center, "d1", "north");

        assertThat(center.getProgress(move).pendingRegions()).containsExactly("north", "west");
        assertThat(center.deliverNextItem("north")).isFalse();
        assertThat(releaseDevice(center, "d1", "south").getRefusal().getDetail())
                .contains("is pending");
        center.deliverNextItem("west");
        assertThat(center.findOwners("d1")).isEmpty();
        assertThat(center.getProgress(move).pendingRegions()).containsExactly("north");
        center.deliverAllItems();
        assertThat(center.findOwners("d1")).containsExactly("north");
        assertThat(center.getCell("north").getEpoch()).isGreaterThan(sourceEpoch);
        assertThat(center.getCell("north").getRegistry().getOwnershipPeriods(0).findOwner(0))
                .contains("west");
        assertThat(center.getProgress(move).effectiveRegions()).containsExactly("north", "west");
    }

    @Test
    void appliesAnEarlyCopyOfAnExemptionToExactlyTheDevicesThatItCovers() {
        center.importDevices("north", "h1", "medical", "leaver");
        center.deliverAllItems();
        center.importDevices("north", "h2", "leaver");
        center.importDevices("north", "h1", "newcomer");
        Decision decision = center.submitRequest(OperatorRequest.newBuilder()
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("exemption").addHomeIds("h1")));
        RegistryChange copy = center.state
                .getMessages()
                .createEarlyCopy(
                        center.state.getOutbox().listUrgentItems("north", 0),
                        center.state.getCells().getFence("north"));

        center.sendChange("north", copy);

        assertThat(center.isExempt("north", "medical")).isTrue();
        assertThat(center.getProgress(decision).pendingRegions()).containsExactly("north");
        center.deliverAllItems();
        assertThat(center.isExempt("north", "newcomer")).isTrue();
        assertThat(center.isExempt("north", "leaver")).isFalse();
    }

    @Test
    void revokesATokenAheadOfAnImportWithoutSkippingIt() {
        center.deliverAllItems();
        center.submitRequest(OperatorRequest.newBuilder()
                .setIssueToken(TokenRecord.newBuilder().setTokenId("token")));
        center.importDevices("north", "", "d1");
        center.submitRequest(OperatorRequest.newBuilder().setRevokeTokenId("token"));

        center.sendChange(
                "north",
                center.state
                        .getMessages()
                        .createEarlyCopy(
                                center.state.getOutbox().listUrgentItems("north", 0),
                                center.state.getCells().getFence("north")));

        assertThat(center.getCell("north").isTokenRevoked("token")).isTrue();
        center.deliverAllItems();
        assertThat(center.findOwners("d1")).containsExactly("north");
    }

    @Test
    void keepsAuditRecordButNoDecisionForActionWithoutOperation() {
        Decision decision = center.submitRequest(OperatorRequest.newBuilder().setAction("export_credentials"));

        assertThat(center.state.findDecision(decision.getRequestId())).isEmpty();
        assertThat(center.state.getAuditLog().listRecords(0, 10))
                .anyMatch(record -> record.getAction().equals("export_credentials"));
    }

    @Test
    void enrollsARemovedDeviceAgainWithItsExemption() {
        center.importDevices("west", "", "d1");
        addExemption(center, Restriction.newBuilder().setRestrictionId("x1").addDeviceIds("d1"));
        releaseDevice(center, "d1", "");
        center.deliverAllItems();
        center.restoreFromSnapshot();

        center.importDevices("north", "", "d1");
        center.deliverAllItems();

        assertThat(center.findOwners("d1")).containsExactly("north");
        assertThat(center.isExempt("north", "d1")).isTrue();
        assertThat(center.getCell("north").getEpoch())
                .isGreaterThan(center.getCell("west").getEpoch());
    }

    @Test
    void redirectsADeviceThatIsEnrolledElsewhereWhileItsRemovalIsPending() {
        center.importDevices("west", "", "d1");
        center.deliverAllItems();
        releaseDevice(center, "d1", "");

        center.importDevices("north", "", "d1");
        center.deliverAllItems();

        assertThat(center.findOwners("d1")).containsExactly("north");
        assertThat(center.getCell("west").getRegistry().getDestinationRegion(0)).isEqualTo("north");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsANewMeterRangeToEveryFormerRegion(boolean isLastMovePending) {
        center.importDevices("west", "", "d1");
        releaseDevice(center, "d1", "south");
        center.deliverAllItems();
        releaseDevice(center, "d1", "north");
        if (!isLastMovePending) {
            center.deliverAllItems();
        }

        center.applyEntry(CenterEntry.newBuilder()
                .setImportDevices(DeviceBatch.newBuilder()
                        .setRequestId("import")
                        .setRegion("north")
                        .addDevices(DeviceRecord.newBuilder()
                                .setDeviceId("d1")
                                .setIsMeterRangeKnown(true)
                                .setMeterImportLimitWatts(24_000))));

        assertThat(center.state.getOutbox().findPendingRegions("import")).contains("south", "west");
        center.deliverAllItems();
        assertThat(CenterFixture.REGIONS)
                .map(region ->
                        center.getCell(region).getRegistry().getMeterRange(0).maximumWatts())
                .containsOnly(24_000);
        assertThat(center.findOwners("d1")).containsExactly("north");
        assertThat(center.getCell("south").getRegistry().getDestinationRegion(0))
                .isEqualTo("north");
    }

    @Test
    void revokesAKeyInEveryFormerRegion() {
        center.importDevices("west", "", "d1");
        releaseDevice(center, "d1", "north");
        center.deliverAllItems();

        Decision rotation = center.submitRequest(OperatorRequest.newBuilder()
                .setRotateKeys(RotateKeys.newBuilder().addDeviceIds("d1")));

        assertThat(center.getProgress(rotation).pendingRegions()).containsExactly("north", "west");
        center.deliverAllItems();
        assertThat(center.getCell("west").getRegistry().getKeyGeneration(0)).isEqualTo(1);
    }

    @Test
    void skipsAnImportedDeviceThatBelongsToAnotherRegion() {
        center.importDevices("west", "", "d1");

        assertThat(center.importDevices("north", "", "d1", "d2").getRefusal().getDetail())
                .endsWith("d1");
        center.deliverAllItems();
        assertThat(center.findOwners("d1")).containsExactly("west");
    }

    @Test
    void exemptsAHomesLaterDevicesWithoutWaitingForOtherRegions() {
        center.importDevices("north", "h1", "d1");
        Decision exemption = addExemption(
                center, Restriction.newBuilder().setRestrictionId("x1").addHomeIds("h1"));

        assertThat(center.getProgress(exemption).pendingRegions()).containsExactly("north");
        center.importDevices("south", "h1", "d2");
        center.deliverAllItems();
        assertThat(center.isExempt("north", "d1")).isTrue();
        assertThat(center.isExempt("south", "d2")).isTrue();
    }

    @Test
    void refusesAnExemptionWithAnUnknownDeviceHomeOrEventAndChangesNothing() {
        center.importDevices("north", "h1", "d1");

        assertThat(addExemption(
                                center,
                                Restriction.newBuilder().addDeviceIds("d1").addDeviceIds("d9"))
                        .getRefusal()
                        .getDetail())
                .isEqualTo("Unknown device_ids: d9");
        assertThat(addExemption(center, Restriction.newBuilder().addHomeIds("h9"))
                        .getRefusal()
                        .getDetail())
                .isEqualTo("Unknown home_ids: h9");
        assertThat(addExemption(
                                center,
                                Restriction.newBuilder().addDeviceIds("d1").setEventId("E9"))
                        .getRefusal()
                        .getDetail())
                .isEqualTo("Unknown event_id: E9");
        assertThat(center.state.getRestrictions().listRestrictions()).isEmpty();
    }

    @Test
    void makesARebuiltCellRedirectTheDevicesThatHaveLeftIt() {
        center.importDevices("north", "", "moved", "moved-twice", "returned", "moving");
        releaseDevice(center, "moved", "south");
        releaseDevice(center, "moved-twice", "south");
        releaseDevice(center, "returned", "south");
        center.deliverAllItems();
        releaseDevice(center, "moved-twice", "west");
        releaseDevice(center, "returned", "north");
        center.deliverAllItems();
        releaseDevice(center, "moving", "south");

        center.submitRequest(OperatorRequest.newBuilder().setRebuildCell(center.createCell("north", "second-cell")));
        center.sendEpoch("north");
        center.deliverAllItems();

        var registry = center.getCell("north").getRegistry();
        assertThat(List.of("moved", "moved-twice", "moving", "returned"))
                .map(deviceId -> registry.getDestinationRegion(center.getCellIndex("north", deviceId)))
                .containsExactly("south", "west", "south", "");
        assertThat(registry.getOwnershipStartMillis(center.getCellIndex("north", "moved")))
                .isZero();
        assertThat(center.findOwners("moved")).containsExactly("south");
        assertThat(center.findOwners("returned")).containsExactly("north");
        releaseDevice(center, "moved", "north");
        center.deliverAllItems();
        assertThat(center.findOwners("moved")).containsExactly("north");
    }

    @Test
    void rebuildsACellWithItsRegistryBeforeItMayDispatch() {
        center.importDevices("north", "", "d1", "d2", "d3");
        center.submitRequest(OperatorRequest.newBuilder()
                .setRotateKeys(RotateKeys.newBuilder().addDeviceIds("d1")));
        center.submitRequest(OperatorRequest.newBuilder().setRevokeTokenId("t1"));
        center.deliverAllItems();
        center.applyLocalAction(
                "north",
                LocalAction.newBuilder()
                        .setAddRestriction(
                                Restriction.newBuilder().setRestrictionId("x1").addDeviceIds("d2")));
        center.mergeLocalActions("north");
        releaseDevice(center, "d3", "south");
        long highestEpoch = center.getCell("west").getEpoch();

        CellIdentity newCell = center.createCell("north", "second-cell");
        center.applyEntry(CenterEntry.newBuilder().setRegisterCell(newCell));
        assertThat(center.state.getCells().getCell("north").getCellId()).isEqualTo("north-cell");
        center.submitRequest(OperatorRequest.newBuilder().setRebuildCell(newCell));
        center.sendEpoch("north");
        CellStateMachine cell = center.getCell("north");
        while (!cell.isDispatchEnabled()) {
            assertThat(center.deliverNextItem("north")).isTrue();
        }

        assertThat(center.isExempt("north", "d2")).isTrue();
        assertThat(cell.getEpoch()).isGreaterThan(highestEpoch);
        assertThat(cell.isTokenRevoked("t1")).isTrue();
        assertThat(cell.getRegistry().getKeyGeneration(center.getCellIndex("north", "d1")))
                .isEqualTo(1);
        center.deliverAllItems();
        assertThat(center.findOwners("d3")).containsExactly("south");
    }

    /** Interleaves registry requests, single deliveries and restarts at random. */
    @Property(seed = "1", tries = 150)
    void neverHasTwoOwnersNorAnOwnerWithoutAnAcknowledgedExemption(@ForAll long seed) {
        var random = new Random(seed);
        var fixture = new CenterFixture();
        List<String> deviceIds = List.of("d0", "d1", "d2");
        Map<String, Decision> exemptions = new HashMap<>();
        for (int step = 0; step < 80; step++) {
            String deviceId = deviceIds.get(random.nextInt(deviceIds.size()));
            String region = CenterFixture.REGIONS.get(random.nextInt(CenterFixture.REGIONS.size()));
            switch (random.nextInt(14)) {
                case 0, 1 -> fixture.importDevices(region, "", deviceId);
                case 2, 3 -> releaseDevice(fixture, deviceId, region);
                case 4 -> releaseDevice(fixture, deviceId, "");
                case 5, 6 -> toggleExemption(fixture, exemptions, deviceId, "x" + step);
                case 7 -> fixture.restoreFromSnapshot();
                default -> fixture.deliverNextItem(region);
            }
            for (String checkedId : deviceIds) {
                assertThat(fixture.findOwners(checkedId)).hasSizeLessThan(2);
                Decision exemption = exemptions.get(checkedId);
                if (exemption != null
                        && fixture.getProgress(exemption).pendingRegions().isEmpty()) {
                    assertThat(fixture.findOwners(checkedId)).allMatch(owner -> fixture.isExempt(owner, checkedId));
                }
            }
        }
        fixture.deliverAllItems();
        DeviceDirectory directory = fixture.state.getDirectory();
        for (int index = 0; index < directory.getDeviceCount(); index++) {
            String deviceId = directory.getDeviceId(index);
            assertThat(String.join("", fixture.findOwners(deviceId))).isEqualTo(directory.getFinalRegion(index));
            assertThat(fixture.findOwners(deviceId))
                    .allMatch(owner -> fixture.isExempt(owner, deviceId) == exemptions.containsKey(deviceId));
            if (!directory.getFinalRegion(index).isEmpty()) {
                assertThat(CenterFixture.REGIONS)
                        .filteredOn(region -> fixture.getCellIndex(region, deviceId) != DeviceIdTable.NOT_FOUND)
                        .map(region -> followRedirects(fixture, region, deviceId))
                        .containsOnly(directory.getFinalRegion(index));
            }
        }
    }

    private static String followRedirects(CenterFixture fixture, String firstRegion, String deviceId) {
        String region = firstRegion;
        for (int hopCount = 0; hopCount < CenterFixture.REGIONS.size(); hopCount++) {
            String destination =
                    fixture.getCell(region).getRegistry().getDestinationRegion(fixture.getCellIndex(region, deviceId));
            region = destination.isEmpty() ? region : destination;
        }
        return region;
    }

    private static void toggleExemption(
            CenterFixture fixture, Map<String, Decision> exemptions, String deviceId, String newId) {
        Decision existing = exemptions.remove(deviceId);
        if (existing != null) {
            fixture.submitRequest(OperatorRequest.newBuilder().setRemoveRestrictionId(existing.getRestrictionId()));
            return;
        }
        Decision decision = addExemption(
                fixture, Restriction.newBuilder().setRestrictionId(newId).addDeviceIds(deviceId));
        if (!decision.hasRefusal()) {
            exemptions.put(deviceId, decision);
        }
    }

    private static Decision releaseDevice(CenterFixture fixture, String deviceId, String destination) {
        return fixture.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds(deviceId).setDestinationRegion(destination)));
    }

    private static Decision addExemption(CenterFixture fixture, Restriction.Builder restriction) {
        return fixture.submitRequest(OperatorRequest.newBuilder().setAddRestriction(restriction));
    }
}
