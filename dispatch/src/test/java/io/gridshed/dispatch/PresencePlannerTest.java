package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.selection.Presence;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.dispatch.CellPower;
import io.gridshed.proto.dispatch.PowerProfile;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class PresencePlannerTest {
    private final PlannerFixture region = new PlannerFixture();
    private Optional<Presence> observed = Optional.empty();
    private final PresencePlanner planner = new PresencePlanner(region.state, _ -> observed);

    @Test
    void commitsALargeChangeInEntriesOfBoundedSize() {
        observePresence(Bitmaps.filterBitmap(RoaringBitmap.bitmapOfRange(0, 2_000_000), index -> index % 3 > 0), 500);

        assertThat(commitChanges())
                .hasSize(4)
                .allMatch(entry -> entry.getSerializedSize() < 1.1 * PresencePlanner.ENTRY_BYTES);
        assertThat(observed).contains(region.state.getCandidateTable().presence());
    }

    @Test
    void collectsSmallChangesAndCommitsLargeOnesAtOnce() {
        observePresence(RoaringBitmap.bitmapOfRange(0, 10_000), 500);
        assertThat(commitChanges()).hasSize(1);

        observePresence(RoaringBitmap.bitmapOfRange(5, 10_000), 501);
        assertThat(commitChanges()).isEmpty();
        region.nowMillis += 5000;
        assertThat(commitChanges()).hasSize(1);

        observePresence(RoaringBitmap.bitmapOfRange(50, 10_000), 501);
        assertThat(commitChanges()).hasSize(1);
        observePresence(RoaringBitmap.bitmapOfRange(50, 10_000), 600);
        assertThat(commitChanges()).hasSize(1);
        assertThat(observed).contains(region.state.getCandidateTable().presence());
        region.nowMillis += 60_000;
        assertThat(commitChanges()).isEmpty();
    }

    @Test
    void pollsLessOftenWhilePresenceIsSteady() {
        region.enrollDevices(120_000, 1);
        observePresence(RoaringBitmap.bitmapOfRange(0, 100_000), 500);
        commitChanges();

        observePresence(RoaringBitmap.bitmapOfRange(400, 100_000), 500);
        commitChanges();
        assertThat(planner.getPollInterval()).hasMillis(300);

        observePresence(RoaringBitmap.bitmapOfRange(400, 101_000), 500);
        commitChanges();
        assertThat(planner.getPollInterval()).hasMillis(250);
    }

    @Test
    void keepsTheCommittedPresenceWhilePresenceIsUnknown() {
        observePresence(RoaringBitmap.bitmapOfRange(0, 100), 500);
        assertThat(commitChanges()).hasSize(1);
        observed = Optional.empty();
        region.nowMillis += 600_000;

        assertThat(commitChanges()).isEmpty();
    }

    @Test
    void keepsTheCommittedPowerUntilADeviceReportsAgain() {
        observePresence(RoaringBitmap.bitmapOfRange(0, 100), 500);
        assertThat(commitChanges()).hasSize(1);
        observed = Optional.of(new Presence(
                RoaringBitmap.bitmapOfRange(0, 100), new RoaringBitmap(), PowerProfile.getDefaultInstance()));
        region.nowMillis += 10_000;

        assertThat(commitChanges()).isEmpty();
    }

    @Test
    void quotesALargeChangeOfPowerWithoutWaitingForTheNextSurvey() {
        region.enrollDevices(5000, 1);
        region.advanceRound(5000);
        double capacityWatts =
                region.quoteCapacity(region.createSpec("E1", 1, 10)).getCapacityWatts();
        PowerProfile.Builder power = region.state.getCandidateTable().presence().power().toBuilder();
        power.getCellsBuilder(0).setControllableWatts(power.getCells(0).getControllableWatts() / 2);
        region.applyPresence(PresenceEntry.newBuilder().setPower(power).build());

        assertThat(region.planner
                        .quoteCapacity(region.createSpec("E1", 1, 10).build(), region.nowMillis)
                        .getCapacityWatts())
                .isEqualTo(capacityWatts / 2);
    }

    @Test
    void reindexesOnlyTheBlocksThatHaveChanged() {
        region.enrollDevices(70_000, 1);
        PresenceEntry entry = planner.planReindexing(region.nowMillis).orElseThrow();
        assertThat(entry.getReindexedBlocksList()).containsExactly(0, 1);
        region.applyPresence(entry);
        assertThat(planner.planReindexing(region.nowMillis)).isEmpty();

        region.enrollDevices(100, 1);
        assertThat(planner.planReindexing(region.nowMillis).orElseThrow().getReindexedBlocksList())
                .containsExactly(1);
    }

    @Test
    void patchesTheUsageOfAFinishedEventWithoutAScanOnEachNode() {
        region.enrollDevices(70_000, (device, index) -> device.setHomeId("h" + index * 5 / 8));
        region.advanceRound(70_000);
        EventSpec.Builder spec = region.createSpec("E1", 20_000, 10);
        region.dispatchEvent(spec);
        region.deliverSpec(spec.setRevision(2).setIsCancelled(true));
        region.applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("r")
                        .setKind(RestrictionKind.RESTRICTION_KIND_EXEMPTION)
                        .addDeviceIds("d69999")));

        PresenceEntry entry = planner.planReindexing(region.nowMillis).orElseThrow();
        region.applyPresence(entry);

        assertThat(entry.getReindexedBlocksList()).isEmpty();
        assertThat(entry.getBlockPatchesList())
                .hasSize(2)
                .allSatisfy(patch -> assertThat(region.state
                                .compareCandidateBlock(patch.getBlockIndex(), region.nowMillis)
                                .registryCount())
                        .isZero());
    }

    @Test
    void followsARunningEventWithoutScanningTheRegistry() {
        region.enrollDevices(5000, 1);
        region.advanceRound(5000);
        region.dispatchEvent(region.createSpec("E1", 1000, 10));

        PresenceEntry entry = planner.planReindexing(region.nowMillis).orElseThrow();
        region.applyPresence(entry);

        assertThat(entry).isEqualTo(PresenceEntry.newBuilder().addEventBlocks(0).build());
        assertThat(region.state.getCandidateTable().sets().assigned())
                .isEqualTo(region.getEvent("E1").assignedDevices());
        assertThat(planner.planReindexing(region.nowMillis)).isEmpty();
    }

    private void observePresence(RoaringBitmap reporting, int controllableWatts) {
        var power = PowerProfile.newBuilder()
                .addCells(CellPower.newBuilder().setRatedWatts(1000).setControllableWatts(controllableWatts));
        observed = Optional.of(new Presence(reporting, new RoaringBitmap(), power.build()));
    }

    private List<PresenceEntry> commitChanges() {
        List<PresenceEntry> entries = planner.planPresenceChanges(region.nowMillis);
        entries.forEach(region::applyPresence);
        return entries;
    }
}
