package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RemoveRestrictions;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

/** A cell converts from version 5 without its center. Connector bolt has one device in a group of each name that acme has. */
class AmbiguousGroupTest {
    private static final int GROUP_COUNT = 20;
    private static final int ACME_COUNT = 3 * GROUP_COUNT;

    private final PlannerFixture region = new PlannerFixture(5);

    @BeforeEach
    void enrollGroups() {
        region.enrollDevices(
                ACME_COUNT + GROUP_COUNT,
                (device, index) -> device.setConnector(index < ACME_COUNT ? "acme" : "bolt")
                        .setVendorGroup("g" + index % GROUP_COUNT));
    }

    @ParameterizedTest
    @CsvSource({
        "RESTRICTION_KIND_EXEMPTION, true",
        "RESTRICTION_KIND_OPT_OUT, true",
        "RESTRICTION_KIND_EXEMPTION, false"
    })
    void excludesTheGroupOfTheSameNameWhileARestrictionLasts(RestrictionKind kind, boolean isAddedInVersion5) {
        if (!isAddedInVersion5) {
            convertCell();
        }
        restrictBoltDevice(0, kind);
        convertCell();
        assertThat(findEligibleAcmeDevices()).hasSize(ACME_COUNT - 3).doesNotContain(0, GROUP_COUNT, 2 * GROUP_COUNT);

        region.applyChange(RegistryChange.newBuilder()
                .setRemoveRestrictions(RemoveRestrictions.newBuilder().addRestrictionIds("r")));
        assertThat(findEligibleAcmeDevices()).hasSize(ACME_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"g0, false", "other, true"})
    void keepsTheExclusionUntilAnImportChangesTheGroupName(String vendorGroup, boolean isExpectedEligible) {
        restrictBoltDevice(0, RestrictionKind.RESTRICTION_KIND_EXEMPTION);
        convertCell();
        var enrollment = EnrollDevices.newBuilder();
        enrollment
                .addDevicesBuilder()
                .setDeviceId("d" + ACME_COUNT)
                .setRatedWatts(1000)
                .setConnector("bolt")
                .setVendorGroup(vendorGroup);
        region.applyChange(RegistryChange.newBuilder().setEnrollDevices(enrollment));

        assertThat(findEligibleAcmeDevices().contains(0)).isEqualTo(isExpectedEligible);
    }

    @Test
    void releasesTheAssignedGroupOfTheSameNameInTheNextRound() {
        convertCell();
        region.advanceRound(ACME_COUNT + GROUP_COUNT);
        region.dispatchEvent(region.createSpec("E1", ACME_COUNT + GROUP_COUNT, 95));
        int deviceIndex = region.getEvent("E1").assignedDevices().first();
        assertThat(deviceIndex).isLessThan(GROUP_COUNT);

        restrictBoltDevice(deviceIndex, RestrictionKind.RESTRICTION_KIND_EXEMPTION);
        region.advanceRound(ACME_COUNT + GROUP_COUNT);
        region.runRound("E1");

        assertThat(region.getEvent("E1").assignedDevices())
                .isNotEmpty()
                .noneMatch(index -> index % GROUP_COUNT == deviceIndex);
    }

    @Test
    void releasesEveryAmbiguousGroupInTheRoundAfterTheFinalization() {
        convertCell();
        region.advanceRound(ACME_COUNT + GROUP_COUNT);
        region.dispatchEvent(region.createSpec("E1", ACME_COUNT + GROUP_COUNT, 95));
        assertThat(region.getEvent("E1").assignedDevices()).isNotEmpty();

        raiseVersion(7);
        region.advanceRound(ACME_COUNT + GROUP_COUNT);
        region.runRound("E1");

        assertThat(region.getEvent("E1").assignedDevices()).isEmpty();
        assertThat(findEligibleAcmeDevices()).isEmpty();
    }

    private void convertCell() {
        raiseVersion(6);
    }

    private void raiseVersion(int formatVersion) {
        region.formatVersion = formatVersion;
        region.applyChange(RegistryChange.newBuilder()
                .setRemoveRestrictions(RemoveRestrictions.newBuilder().addRestrictionIds("unused")));
    }

    private void restrictBoltDevice(int groupIndex, RestrictionKind kind) {
        region.applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("r")
                        .setKind(kind)
                        .addDeviceIds("d" + (ACME_COUNT + groupIndex))));
    }

    private RoaringBitmap findEligibleAcmeDevices() {
        return region.state.filterEligibleDevices(
                region.createSpec("E1", 1, 50).build(), RoaringBitmap.bitmapOfRange(0, ACME_COUNT), region.nowMillis);
    }
}
