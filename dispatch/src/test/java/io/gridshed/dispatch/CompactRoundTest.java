package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.selection.Holdout;
import io.gridshed.cellstate.selection.RoundExpander;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DevicePool;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.OrderRange;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class CompactRoundTest {
    private static final int DEVICE_COUNT = 70_000;
    private static final int MAX_COMPACT_BYTES = 1500;
    private static final int EMERGENCY = 100;

    private final PlannerFixture region = new PlannerFixture();

    @ParameterizedTest
    @ValueSource(ints = {20_000, 200_000})
    void firstRoundDoesNotGrowWithTheRegion(int deviceCount) {
        connectDevices(deviceCount, deviceCount * 9 / 10);
        region.deliverSpec(region.createSpec("E1", deviceCount / 4, 10));

        assertThat(runCompactRound("E1").getSerializedSize()).isLessThan(700);
        assertThat(region.getEvent("E1").assignedDevices().getCardinality()).isGreaterThan(deviceCount / 10);
    }

    @Test
    void derivesEveryPoolAndLateStrata() {
        connectDevices(DEVICE_COUNT, 40_000);
        EventSpec.Builder routine = region.createSpec("routine", 20_000, 10);
        region.deliverSpec(routine);
        assertThat(getPools(runCompactRound("routine"))).containsExactly(DevicePool.DEVICE_POOL_UNUSED);

        region.advanceRound(DEVICE_COUNT);
        assertThat(runCompactRound("routine").hasLateDesign()).isTrue();

        region.advanceRound(DEVICE_COUNT);
        region.deliverSpec(routine.setRevision(2).setTargetWatts(routine.getTargetWatts() / 2));
        assertThat(getPools(runCompactRound("routine"))).containsExactly(DevicePool.DEVICE_POOL_ASSIGNED);

        region.nowMillis += DispatchSettings.DEFAULT.minimumOffTime().toMillis();
        region.advanceRound(DEVICE_COUNT);
        EventSpec.Builder emergency = region.createSpec("emergency", 2 * DEVICE_COUNT, EMERGENCY);
        region.deliverSpec(emergency);
        assertThat(getPools(checkCompaction(region.planRound("emergency"))))
                .containsExactlyInAnyOrder(
                        DevicePool.DEVICE_POOL_UNUSED,
                        DevicePool.DEVICE_POOL_RESERVE,
                        DevicePool.DEVICE_POOL_ASSIGNED_TO_OTHERS,
                        DevicePool.DEVICE_POOL_RELEASED_BY_OTHERS);

        region.deliverSpec(routine.setRevision(3).setTargetWatts(emergency.getTargetWatts()));
        assertThat(getPools(runCompactRound("routine"))).contains(DevicePool.DEVICE_POOL_RELEASED);
    }

    @Test
    void listsOnlyTheReleasesThatAreOutOfOrder() {
        region.applyRound(planFirstRound());
        RoaringBitmap assigned = region.getEvent("E1").assignedDevices();
        region.advanceRound(DEVICE_COUNT);
        region.deliverSpec(region.createSpec("E1", 10_000, 10).setRevision(2));
        RoundEntry planned = region.planRound("E1");
        RoaringBitmap released = Bitmaps.decodeBitmap(planned.getReleasedDevices());
        assertThat(released.getCardinality()).isGreaterThan(2000);
        released.or(assigned.limit(100));

        var _ = checkCompaction(planned.toBuilder()
                .setReleasedDevices(Bitmaps.encodeBitmap(released))
                .build());
    }

    @Test
    void restoresThePlanOfANarrowScopeFromAnOutdatedTable() {
        connectDevices(DEVICE_COUNT, DEVICE_COUNT);
        region.commitPresence();
        changeRatings(3000);
        region.deliverSpec(region.createSpec("E1", 5000, 10)
                .setScope(EventScope.newBuilder().addFeeders("f0")));
        RoundEntry planned = region.planner.planRound(region.getEvent("E1"), region.nowMillis, 1);

        RoundEntry compact = region.compactRound(planned);

        assertThat(compact.hasDerivation()).isTrue();
        assertThat(compact.getDesign().getStratumBitPlanesList()).anyMatch(corrections -> !corrections.isEmpty());
        assertThat(listSets(expandRound(compact))).isEqualTo(listSets(planned));
    }

    @Test
    void appliesThePlanExceptExemptDevicesWhateverCommitsBeforeIt() {
        RoundEntry planned = planFirstRound();
        RoundEntry compact = region.compactRound(planned);
        RoaringBitmap expected = Bitmaps.decodeBitmap(planned.getAddedDevices());
        exemptDevice(expected.first());
        expected.remove(expected.first());
        changeRatings(3000);
        region.enrollDevices(1000, 1);
        commitSilence(RoaringBitmap.bitmapOfRange(0, 30_000));
        restoreFromSnapshot();

        region.applyRound(compact);

        assertThat(region.getEvent("E1").assignedDevices()).isEqualTo(expected);
        assertThat(listSets(region.getEvent("E1").design())).isEqualTo(listSets(planned.getDesign()));
    }

    @Test
    void releasesThePlannedDevicesAfterOneOfThemWasExempted() {
        region.applyRound(planFirstRound());
        region.advanceRound(DEVICE_COUNT);
        region.deliverSpec(region.createSpec("E1", 10_000, 10).setRevision(2));
        RoundEntry planned = region.planRound("E1");
        RoundEntry compact = checkCompaction(planned);
        RoaringBitmap released = Bitmaps.decodeBitmap(planned.getReleasedDevices());
        RoaringBitmap expected = RoaringBitmap.andNot(region.getEvent("E1").assignedDevices(), released);
        exemptDevice(released.first());
        restoreFromSnapshot();

        region.applyRound(compact);

        assertThat(region.getEvent("E1").assignedDevices()).isEqualTo(expected);
    }

    @Test
    void rejectsARoundWhoseTableIsNoLongerKept() {
        RoundEntry planned = planFirstRound();
        RoundEntry compact = region.compactRound(planned);
        commitSilence(RoaringBitmap.bitmapOf(1));
        commitSilence(RoaringBitmap.bitmapOf(2));

        assertThat(applyRound(compact).getRejection()).isEqualTo(Rejection.REJECTION_STALE_CANDIDATE_TABLE);
        assertThat(applyRound(planned).getAddedCount()).isPositive();
    }

    @Test
    void stopsWithoutCommandingIfItDerivesOtherDevicesOrLacksTheHash() {
        RoundEntry compact = region.compactRound(planFirstRound());
        RoundEntry.Builder shifted = compact.toBuilder();
        shifted.getDerivationBuilder().getRangesBuilder(0).setBoundaries(0, Long.MAX_VALUE);
        RoundEntry.Builder newer = compact.toBuilder();
        newer.getDerivationBuilder().setHashVersion(2);

        assertThatIllegalStateException()
                .isThrownBy(() -> applyRound(shifted.build()))
                .withMessageContaining("checksum=");
        assertThatIllegalStateException()
                .isThrownBy(() -> applyRound(newer.build()))
                .withMessageContaining("hash_version=2");
        assertThat(RoaringBitmap.bitmapOfRange(0, DEVICE_COUNT).stream()
                        .filter(region.state.getShadows()::isCurtailment))
                .isEmpty();
    }

    @Test
    void rejectsAMalformedDerivation() {
        RoundEntry.Builder compact = region.compactRound(planFirstRound()).toBuilder();
        compact.getDesignBuilder().clearStratumBitPlanes();

        assertThat(applyRound(compact.build()).getRejection()).isEqualTo(Rejection.REJECTION_INVALID);
    }

    private void connectDevices(int deviceCount, int reportingCount) {
        region.enrollDevices(
                deviceCount,
                (device, deviceIndex) -> device.setDeviceType(deviceIndex % 2)
                        .setFeeder("f" + deviceIndex % 3)
                        .setRatedWatts(2000 + 1000 * (deviceIndex % 5)));
        region.advanceRound(reportingCount);
    }

    private RoundEntry planFirstRound() {
        connectDevices(DEVICE_COUNT, DEVICE_COUNT);
        region.deliverSpec(region.createSpec("E1", 20_000, 10));
        return region.planRound("E1");
    }

    private RoundEntry runCompactRound(String eventId) {
        RoundEntry compact = checkCompaction(region.planRound(eventId));
        region.applyRound(compact);
        return compact;
    }

    /** Returns the compact form, which must be small and expand to {@code planned}. */
    private RoundEntry checkCompaction(RoundEntry planned) {
        RoundEntry compact = region.compactRound(planned);
        assertThat(compact.toBuilder().clearControllerState().build().getSerializedSize())
                .isLessThan(MAX_COMPACT_BYTES);
        assertThat(listSets(expandRound(compact))).isEqualTo(listSets(planned));
        return compact;
    }

    private RoundEntry expandRound(RoundEntry compact) {
        return RoundExpander.expandRound(
                region.getEvent(compact.getEventId()).createRoundBasis(region.state.getCandidateTable()), compact);
    }

    private ControlResult applyRound(RoundEntry round) {
        return region.state.applyEntry(
                region.state.getAppliedIndex() + 1,
                CellStateMachine.createEntry(region.nowMillis).setRound(round).build());
    }

    private void commitSilence(RoaringBitmap devices) {
        region.applyPresence(PresenceEntry.newBuilder()
                .setSilentDevices(Bitmaps.encodeBitmap(devices))
                .addAllReindexedBlocks(List.of(0, 1))
                .build());
    }

    private void restoreFromSnapshot() {
        region.state.restoreSnapshot(region.state.captureSnapshot().toList().iterator());
    }

    private void exemptDevice(int deviceIndex) {
        region.applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("medical")
                        .setKind(RestrictionKind.RESTRICTION_KIND_EXEMPTION)
                        .addDeviceIds("d" + deviceIndex)));
    }

    private void changeRatings(int deviceCount) {
        var enrollment = EnrollDevices.newBuilder();
        for (int deviceIndex = 0; deviceIndex < deviceCount; deviceIndex++) {
            enrollment.addDevices(DeviceRecord.newBuilder()
                    .setDeviceId("d" + deviceIndex)
                    .setFeeder("f0")
                    .setRatedWatts(6000));
        }
        region.applyChange(RegistryChange.newBuilder().setEnrollDevices(enrollment));
    }

    private static List<DevicePool> getPools(RoundEntry compact) {
        return compact.getDerivation().getRangesList().stream()
                .map(OrderRange::getPool)
                .toList();
    }

    private static List<RoaringBitmap> listSets(RoundEntry round) {
        List<RoaringBitmap> sets = listSets(round.getDesign());
        sets.addAll(listSets(round.getLateDesign()));
        sets.addAll(Bitmaps.decodeBitmaps(List.of(round.getAddedDevices(), round.getReleasedDevices())));
        return sets;
    }

    private static List<RoaringBitmap> listSets(EventDesign design) {
        var sets = new ArrayList<RoaringBitmap>(Bitmaps.decodeBitmaps(design.getStratumBitPlanesList()));
        sets.add(Holdout.fromDesign(design).minimumDevices());
        sets.add(Holdout.fromDesign(design).emergencyDevices());
        return sets;
    }
}
