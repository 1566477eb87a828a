package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RestrictionRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestrictionCoverageTest {
    private static final List<String> DEVICE_IDS = List.of("d0", "d1", "d2", "d3");
    private static final List<String> HOME_IDS = List.of("", "h1", "h2", "h3");

    private final CenterFixture center = new CenterFixture();

    @Test
    void coversADeviceThatLeftItsHomeThroughAMoveAReenrollmentAndARebuild() {
        center.importDevices("north", "h1", "moved", "reenrolled", "unmoved");
        exemptHome("x1", "h1");
        center.importDevices("north", "", "moved", "reenrolled", "unmoved");
        releaseDevice("moved", "south");
        releaseDevice("reenrolled", "");
        center.deliverAllItems();
        center.importDevices("north", "", "reenrolled");
        center.restoreFromSnapshot();
        center.rebuildCell("north");

        assertThat(center.isExempt("south", "moved")).isTrue();
        assertThat(center.isExempt("north", "reenrolled")).isTrue();
        assertThat(center.isExempt("north", "unmoved")).isTrue();
    }

    @Test
    void deliversEachPendingImportAsItWasCommitted() {
        center.importDevices("north", "h1", "d1");
        exemptHome("x1", "h1");
        center.importDevices("north", "h2", "d1");
        center.deliverAllItems();

        assertThat(center.isExempt("north", "d1")).isTrue();
    }

    @Test
    void keepsARegionalExemptionOfAHomeThatPendingImportsHaveEmptied() {
        center.importDevices("north", "h1", "d1");
        center.deliverAllItems();
        center.importDevices("north", "h1", "d2");
        center.importDevices("north", "h2", "d1", "d2");
        center.applyLocalAction(
                "north",
                LocalAction.newBuilder()
                        .setAddRestriction(
                                Restriction.newBuilder().setRestrictionId("x1").addHomeIds("h1")));
        center.deliverAllItems();
        center.rebuildCell("north");

        assertThat(List.of("d1", "d2")).allMatch(deviceId -> center.isExempt("north", deviceId));
    }

    @Test
    void coversADeviceFromItsFirstEnrollmentOn() {
        center.archiveCenter();
        addRestriction(Restriction.newBuilder()
                .setRestrictionId("x1")
                .addDeviceIds("d1")
                .setAcceptsUnenrolled(true));
        center.deliverAllItems();
        center.restoreCenter();
        center.importDevices("north", "", "d1");
        center.deliverNextItem("north");
        assertThat(center.isExempt("north", "d1")).isTrue();

        center.rebuildCell("north");
        assertThat(center.isExempt("north", "d1")).isTrue();
    }

    @Test
    void recoversTheExemptionOfARemovedDevice() {
        center.importDevices("north", "", "d1");
        center.deliverAllItems();
        center.archiveCenter();
        releaseDevice("d1", "");
        center.deliverAllItems();
        addRestriction(Restriction.newBuilder().setRestrictionId("x1").addDeviceIds("d1"));
        center.deliverAllItems();
        center.restoreCenter();
        center.importDevices("south", "", "d1");
        center.deliverAllItems();

        assertThat(center.isExempt("south", "d1")).isTrue();
    }

    @Test
    void recoversTheCoverageOfADeviceThatPassedThroughAnExemptHomeAfterTheBackup() {
        center.importDevices("north", "h1", "d1");
        exemptHome("x1", "h1");
        center.archiveCenter();
        center.importDevices("north", "h1", "d2");
        center.importDevices("north", "h2", "d2");
        center.deliverAllItems();
        center.restoreCenter();
        center.rebuildCell("north");

        assertThat(center.isExempt("north", "d2")).isTrue();
    }

    @Test
    void refusesAnIdentifierThatWasUsedAndRemovedAfterTheBackup() {
        center.importDevices("north", "h1", "d1");
        center.archiveCenter();
        exemptHome("x1", "h1");
        center.submitRequest(OperatorRequest.newBuilder().setRemoveRestrictionId("x1"));
        center.deliverAllItems();
        center.restoreCenter();

        assertThat(exemptHome("x1", "h1").getRefusal().getDetail()).contains("already exists");
    }

    @Test
    void keepsOtherRegionsCoveredAfterARemovalAtOneRegion() {
        center.importDevices("north", "h1", "n1");
        center.importDevices("south", "h1", "s1");
        center.importDevices("south", "h2", "s2");
        addRestriction(
                Restriction.newBuilder().setRestrictionId("x1").addHomeIds("h1").addHomeIds("h2"));
        center.deliverAllItems();
        List<SnapshotPart> backup = center.getCell("north").captureSnapshot().toList();

        center.applyLocalAction("north", LocalAction.newBuilder().setNarrowRestrictionId("x1"));
        assertThat(center.isExempt("north", "n1")).isFalse();
        center.importDevices("north", "h2", "n2");
        releaseDevice("s1", "north");
        center.deliverAllItems();
        restoreNorth(backup);
        center.rebuildCell("south");

        assertThat(center.isExempt("north", "n1")).isFalse();
        assertThat(List.of("s1", "n2")).allMatch(deviceId -> center.isExempt("north", deviceId));
        assertThat(center.isExempt("south", "s2")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesTheExemptionOfASplitHomeThatBothCellsHaveRemoved(boolean isAddedLocally) {
        List<String> cells = List.of("north", "south");
        center.importDevices("north", "h1", "n1");
        center.importDevices("south", "h1", "s1");
        if (!isAddedLocally) {
            exemptHome("x1", "h1");
        }
        center.deliverAllItems();

        for (String cell : cells) {
            if (isAddedLocally) {
                center.applyLocalAction(
                        cell,
                        LocalAction.newBuilder()
                                .setAddRestriction(Restriction.newBuilder()
                                        .setRestrictionId("x1")
                                        .setKind(RestrictionKind.RESTRICTION_KIND_EXEMPTION)
                                        .addHomeIds("h1")));
            }
            center.applyLocalAction(cell, LocalAction.newBuilder().setNarrowRestrictionId("x1"));
        }
        cells.forEach(center::mergeLocalActions);
        center.deliverAllItems();

        assertThat(center.isExempt("north", "n1")).isFalse();
        assertThat(center.isExempt("south", "s1")).isFalse();
        assertThat(center.state.getRestrictions().listRestrictions())
                .singleElement()
                .matches(RestrictionRecord::getIsRemoved);
    }

    @Test
    void removesARestrictionWhoseOnlyRegionHasRemovedIt() {
        center.importDevices("north", "h1", "n1");
        exemptHome("x1", "h1");
        center.deliverAllItems();

        center.applyLocalAction("north", LocalAction.newBuilder().setNarrowRestrictionId("x1"));
        center.mergeLocalActions("north");

        assertThat(center.state.getRestrictions().listRestrictions())
                .singleElement()
                .matches(RestrictionRecord::getIsRemoved);
    }

    @Test
    void recoversTheHomeExemptionOfARemovedDeviceFromARestoredCell() {
        center.importDevices("north", "h1", "d1");
        center.deliverAllItems();
        center.archiveCenter();
        List<SnapshotPart> cellBackup =
                center.getCell("north").captureSnapshot().toList();
        center.importDevices("north", "h2", "d1");
        exemptHome("x1", "h2");
        releaseDevice("d1", "");
        center.deliverAllItems();
        restoreNorth(cellBackup);
        center.importDevices("south", "h1", "d1");
        center.deliverNextItem("north");
        center.restoreCenter();

        assertThat(center.isExempt("south", "d1")).isTrue();
    }

    @Test
    void coversNoDeviceThroughTheHomeThatItHadInTheBackup() {
        center.importDevices("north", "h1", "d1", "d2");
        center.deliverAllItems();
        List<SnapshotPart> backup = center.getCell("north").captureSnapshot().toList();
        center.importDevices("north", "h2", "d1");
        center.deliverAllItems();
        exemptHome("x1", "h1");
        restoreNorth(backup);

        assertThat(center.getCell("north").getExemptDevices()).containsExactly(center.getCellIndex("north", "d2"));
    }

    @Property(seed = "1", tries = 500)
    void exemptsExactlyTheDevicesThatASequentialModelExempts(@ForAll long seed) {
        new RestrictionCoverageTest().compareWithModel(new Random(seed));
    }

    private void compareWithModel(Random random) {
        Map<String, String> homeByDevice = new HashMap<>();
        Set<String> exemptHomeIds = new HashSet<>();
        Set<String> expectedIds = new HashSet<>();
        center.archiveCenter();
        for (int step = 0; step < 60; step++) {
            String deviceId = DEVICE_IDS.get(random.nextInt(DEVICE_IDS.size()));
            String homeId = HOME_IDS.get(random.nextInt(HOME_IDS.size()));
            String region = CenterFixture.REGIONS.get(random.nextInt(CenterFixture.REGIONS.size()));
            switch (random.nextInt(24)) {
                case 0, 1, 2, 3, 4, 5, 6 -> {
                    if (!center.importDevices(region, homeId, deviceId).hasRefusal()) {
                        homeByDevice.put(deviceId, homeId);
                    }
                }
                case 7, 8 -> releaseDevice(deviceId, region);
                case 9 -> releaseDevice(deviceId, "");
                case 10 -> {
                    if (!exemptHome("x" + step, homeId).hasRefusal()) {
                        exemptHomeIds.add(homeId);
                    }
                }
                case 11 -> center.rebuildCell(region);
                case 12 -> center.archiveCenter();
                case 13 -> {
                    center.deliverAllItems();
                    center.restoreCenter();
                }
                default -> center.deliverNextItem(region);
            }
            expectedIds.addAll(
                    Maps.filterValues(homeByDevice, exemptHomeIds::contains).keySet());
        }
        for (String deviceId : DEVICE_IDS) {
            center.deliverAllItems();
            center.importDevices("north", "", deviceId);
            center.deliverAllItems();
            assertThat(center.isExempt(center.findOwners(deviceId).getFirst(), deviceId))
                    .as(deviceId)
                    .isEqualTo(expectedIds.contains(deviceId));
        }
    }

    private void restoreNorth(List<SnapshotPart> backup) {
        center.submitRequest(OperatorRequest.newBuilder().setRebuildCell(center.restoreCell("north", backup)));
        center.sendEpoch("north");
        center.deliverAllItems();
    }

    private Decision exemptHome(String restrictionId, String homeId) {
        return addRestriction(
                Restriction.newBuilder().setRestrictionId(restrictionId).addHomeIds(homeId));
    }

    private Decision addRestriction(Restriction.Builder restriction) {
        return center.submitRequest(OperatorRequest.newBuilder().setAddRestriction(restriction));
    }

    private void releaseDevice(String deviceId, String destination) {
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds(deviceId).setDestinationRegion(destination)));
    }
}
