package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.registry.device.RandomizationUnits;
import io.gridshed.registry.format.Bitmaps;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

/** The members of each group are spread over the device indexes. */
class VendorGroupTest {
    private static final int GROUP_COUNT = 100;
    private static final int GROUP_SIZE = 30;
    private static final int GROUPED_COUNT = GROUP_COUNT * GROUP_SIZE;

    private final PlannerFixture region = new PlannerFixture();

    @BeforeEach
    void enrollGroups() {
        region.enrollDevices(GROUPED_COUNT, (device, index) -> device.setVendorGroup("g" + index % GROUP_COUNT));
    }

    @Test
    void selectsWholeGroupsAndTakesTheRemainderFromSingleDevices() {
        region.enrollDevices(1000, 1);
        region.advanceRound(GROUPED_COUNT + 1000);

        assertThat(region.dispatchEvent(region.createSpec("E1", 1007, 50))).isEqualTo(1007);
        assertThat(countWholeGroups(getAssignedDevices())).isEqualTo(25);
        assertThat(countWholeGroups(region.getStrata("E1").getMinimumHoldout())).isEqualTo(10);
    }

    @Test
    void selectsAGroupWithAnOfflineMemberAndKeepsTwoGroupsFromAnEmergency() {
        region.advanceRound(GROUPED_COUNT - GROUP_COUNT);
        region.dispatchEvent(region.createSpec("E1", GROUPED_COUNT, 95));
        for (int round = 0; round < 10; round++) {
            region.advanceRound(GROUPED_COUNT - GROUP_COUNT);
            region.runRound("E1");
        }

        assertThat(countWholeGroups(getAssignedDevices())).isEqualTo(GROUP_COUNT - 2);
    }

    @Test
    void dropsAGroupWhoseMemberIsExemptedBeforeTheRoundCommits() {
        region.advanceRound(GROUPED_COUNT);
        region.deliverSpec(region.createSpec("E1", 290, 50));
        RoundEntry round = region.planRound("E1");
        RoundEntry compacted = region.compactRound(round);
        exemptDevice(Bitmaps.decodeBitmap(round.getAddedDevices()).last());
        region.applyRound(compacted);

        assertThat(countWholeGroups(getAssignedDevices())).isEqualTo(9);
    }

    @Test
    void replacesAGroupWhoseMemberIsExempted() {
        region.advanceRound(GROUPED_COUNT);
        region.dispatchEvent(region.createSpec("E1", 300, 50));
        int deviceIndex = getAssignedDevices().last();
        exemptDevice(deviceIndex);
        region.advanceRound(GROUPED_COUNT);
        region.runRound("E1");

        assertThat(region.isCurtailed(deviceIndex % GROUP_COUNT)).isFalse();
        assertThat(countWholeGroups(getAssignedDevices())).isBetween(10, 11);
    }

    @Test
    void keepsAnotherConnectorsGroupsOfTheSameNamesApart() {
        region.enrollDevices(
                GROUPED_COUNT,
                (device, index) -> device.setConnector("bolt").setVendorGroup("g" + index % GROUP_COUNT));
        region.applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("r")
                        .setKind(RestrictionKind.RESTRICTION_KIND_EXEMPTION)
                        .addAllDeviceIds(IntStream.range(0, GROUP_COUNT)
                                .mapToObj(index -> "d" + index)
                                .toList())));
        region.advanceRound(2 * GROUPED_COUNT);

        assertThat(region.dispatchEvent(region.createSpec("E1", 300, 50))).isEqualTo(300);
        assertThat(getAssignedDevices().first()).isGreaterThanOrEqualTo(GROUPED_COUNT);
        RandomizationUnits units = region.state.getRegistry().getUnits();
        assertThat(units.getRankKey(GROUPED_COUNT)).isNotEqualTo(units.getRankKey(0));
    }

    @ParameterizedTest
    @CsvSource({"true, true, false", "true, false, true", "false, true, true"})
    void releasesADividedGroupThatItsConnectorExcludes(
            boolean isDivided, boolean isExcluded, boolean isExpectedToStayAssigned) {
        region.advanceRound(GROUPED_COUNT);
        region.dispatchEvent(region.createSpec("E1", GROUPED_COUNT, 95));
        int deviceIndex = getAssignedDevices().first();
        if (isDivided) {
            region.enrollDevices(1, (device, _) -> device.setVendorGroup("g" + deviceIndex % GROUP_COUNT));
            region.applyChange(RegistryChange.newBuilder()
                    .setReleaseDevices(ReleaseDevices.newBuilder()
                            .addDeviceIds("d" + GROUPED_COUNT)
                            .setDestinationRegion("south")));
        }
        region.observations.recordExclusion(deviceIndex, isExcluded ? "a member is in another region" : "");
        region.advanceRound(GROUPED_COUNT);
        region.runRound("E1");

        assertThat(getAssignedDevices().contains(deviceIndex)).isEqualTo(isExpectedToStayAssigned);
        assertThat(countWholeGroups(getAssignedDevices())).isPositive();
    }

    private RoaringBitmap getAssignedDevices() {
        return region.getEvent("E1").assignedDevices();
    }

    private void exemptDevice(int deviceIndex) {
        region.applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("r")
                        .setKind(RestrictionKind.RESTRICTION_KIND_EXEMPTION)
                        .addDeviceIds("d" + deviceIndex)));
    }

    private static int countWholeGroups(RoaringBitmap devices) {
        Multiset<Integer> groups = HashMultiset.create();
        devices.stream().filter(index -> index < GROUPED_COUNT).forEach(index -> groups.add(index % GROUP_COUNT));
        assertThat(groups.entrySet()).allMatch(group -> group.getCount() == GROUP_SIZE);
        return groups.elementSet().size();
    }
}
