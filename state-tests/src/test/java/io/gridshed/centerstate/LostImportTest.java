package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.registry.results.ResultVersionChains;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every site is restored, and the center lacks the import of the exempt device d1, which north has. */
class LostImportTest {
    private final CenterFixture center = new CenterFixture();
    private final CenterState oldCenter = new CenterState(new ResultVersionChains());
    private final Map<String, List<SnapshotPart>> backups = new HashMap<>();

    @BeforeEach
    void importAfterTheCentersBackup() {
        center.importDevices("north", "", "d0");
        center.deliverAllItems();
        center.state.captureSnapshot().forEachOrdered(oldCenter::restoreRecord);
        center.importDevices("north", "", "d1");
        center.submitRequest(OperatorRequest.newBuilder()
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("medical").addDeviceIds("d1")));
        center.deliverAllItems();
        CenterFixture.REGIONS.forEach(this::captureBackup);
    }

    @Test
    void releasesTheDeviceAboveTheLostEpoch() {
        long lostEpoch = center.getCell("north").getEpoch();

        restoreAllSites();

        assertThat(getShadowEpoch("north")).isGreaterThan(lostEpoch);
    }

    @Test
    void ownsTheDeviceAfterTheRepeatedImport() {
        restoreAllSites();
        repeatImport("north");

        assertExemptOwner("north");
        assertThat(center.getCell("north").getRegistry().getOwnershipStartMillis(center.getCellIndex("north", "d1")))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheDestinationOfALostMoveAsTheOnlyOwner(boolean hasSourceReleased) {
        long lostEpoch = center.getCell("north").getEpoch();
        releaseDevice("south");
        captureBackup("south");
        if (hasSourceReleased) {
            captureBackup("north");
        }

        restoreAllSites();

        assertExemptOwner("south");
        assertThat(getShadowEpoch("north")).isGreaterThan(lostEpoch).isLessThan(getShadowEpoch("south"));
        assertThat(center.state.getDirectory().getOwnershipPeriods(1).listRegions())
                .containsExactly("north", "south");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "south"})
    void adoptsADeviceThatItsLastKnownRegionHasReleased(String destination) {
        releaseDevice(destination);
        captureBackup("north");

        restoreAllSites();
        assertThat(center.findOwners("d1")).isEmpty();
        repeatImport("north");

        assertExemptOwner("north");
    }

    private void captureBackup(String region) {
        backups.put(region, center.getCell(region).captureSnapshot().toList());
    }

    private void releaseDevice(String destination) {
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("d1").setDestinationRegion(destination)));
        center.deliverAllItems();
    }

    private void repeatImport(String region) {
        center.importDevices(region, "", "d1");
        center.deliverAllItems();
    }

    private void restoreAllSites() {
        center.nowMillis += 60_000;
        center.state = oldCenter;
        center.state.recoverFromCells(new CenterRecovery.Inputs(
                Maps.toMap(CenterFixture.REGIONS, region -> CenterFixture.loadCell(backups.get(region))),
                Set.copyOf(CenterFixture.REGIONS),
                center.nowMillis,
                /* isBackup= */ true));
        center.restoreFromSnapshot();
        for (String region : CenterFixture.REGIONS) {
            center.submitRequest(
                    OperatorRequest.newBuilder().setRebuildCell(center.restoreCell(region, backups.get(region))));
            center.sendEpoch(region);
        }
        center.deliverAllItems();
    }

    private long getShadowEpoch(String region) {
        return center.getCell(region).getShadows().getEpoch(center.getCellIndex(region, "d1"));
    }

    private void assertExemptOwner(String region) {
        assertThat(center.findOwners("d1")).containsExactly(region);
        assertThat(center.isExempt(region, "d1")).isTrue();
    }
}
