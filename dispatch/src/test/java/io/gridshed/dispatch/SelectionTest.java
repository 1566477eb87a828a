package io.gridshed.dispatch;

import static io.gridshed.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

class SelectionTest {
    private static final int ROUTINE = 10;
    private static final int EMERGENCY = 90;
    private static final int ALL_DEVICES = 1_000_000;

    private final PlannerFixture region = new PlannerFixture();

    @Test
    void secondEventInSmallScopeGetsItsQuotedCapacity() {
        connectDevices(100, 1);
        region.dispatchEvent(region.createSpec("first", 1, ROUTINE));
        EventSpec.Builder second = region.createSpec("second", ALL_DEVICES, ROUTINE);

        assertThat(region.quoteCapacity(second).getDispatchableCount()).isEqualTo(49);
        assertThat(region.dispatchEvent(second)).isEqualTo(49);
    }

    @ParameterizedTest
    @CsvSource({"89, 20000, 400", "90, 20000, 100", "90, 1000, 30", "90, 100, 10", "90, 10, 2"})
    void onlyEmergencyShrinksTheHoldout(int priority, int deviceCount, int expectedControlCount) {
        connectDevices(deviceCount, 1);

        assertThat(region.dispatchEvent(region.createSpec("E1", ALL_DEVICES, priority)))
                .isEqualTo(deviceCount - expectedControlCount);
        assertThat(getUsedHoldoutCount("E1"))
                .isEqualTo(HoldoutDraw.getMinimumCount(deviceCount) - expectedControlCount);
    }

    @Test
    void emergencyKeepsTheHoldoutThatItDoesNotNeed() {
        connectDevices(1000, 1);
        region.dispatchEvent(region.createSpec("E1", 840, EMERGENCY));

        assertThat(getUsedHoldoutCount("E1")).isZero();
    }

    @Test
    void feederEmergencyInsideRegionalEventLeavesOneTenth() {
        connectDevices(9800, 40);
        region.dispatchEvent(region.createSpec("regional", 3000, ROUTINE));

        assertThat(region.dispatchEvent(createFeederSpec("feeder", 7, ALL_DEVICES, EMERGENCY)))
                .isEqualTo(245 - 24);
    }

    @Test
    void takesDevicesFromAFeederThatALowerPriorityHasFullyUsed() {
        int feederCount = 490;
        connectDevices(20 * feederCount, feederCount);
        region.dispatchEvent(region.createSpec("lower", ALL_DEVICES, ROUTINE));
        RoaringBitmap assigned = region.getEvent("lower").assignedDevices();
        int feeder = IntStream.range(0, feederCount)
                .filter(number -> IntStream.range(0, 20).allMatch(i -> assigned.contains(number + i * feederCount)))
                .findFirst()
                .orElseThrow();

        assertThat(region.dispatchEvent(createFeederSpec("equal", feeder, 5, ROUTINE)))
                .isZero();
        assertThat(region.dispatchEvent(createFeederSpec("higher", feeder, 5, ROUTINE + 1)))
                .isEqualTo(5);
        for (int round = 0; round < 6; round++) {
            region.advanceRound(20 * feederCount);
            assertThat(region.runRound("higher")).isEqualTo(5);
        }
    }

    @Test
    void emergencyLeavesExemptDevicesAndTheLastControlsOfAnotherEvent() {
        connectDevices(9800, 40);
        region.dispatchEvent(createFeederSpec("feeder", 7, 50, ROUTINE));
        region.applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("medical")
                        .addDeviceIds("d1")
                        .addDeviceIds("d2")));
        region.dispatchEvent(region.createSpec("regional", ALL_DEVICES, EMERGENCY));

        RoaringBitmap selected = region.getEvent("regional").selectedDevices();
        assertThat(selected).hasSizeGreaterThan(9700).doesNotContain(1, 2);
        assertThat(RoaringBitmap.andNot(region.getStrata("feeder").getCandidates(), selected))
                .hasSize(24)
                .doesNotContainAnyElementsOf(region.getEvent("feeder").selectedDevices());
    }

    @Test
    void usesDevicesThatAnEventOfEqualPriorityReleasesLater() {
        connectDevices(1000, 1);
        EventSpec.Builder first = region.createSpec("first", 800, ROUTINE);
        region.dispatchEvent(first);
        assertThat(region.dispatchEvent(region.createSpec("second", 400, ROUTINE)))
                .isEqualTo(50);

        region.deliverSpec(first.setRevision(2).setIsCancelled(true));
        region.advanceRound(1000);

        assertThat(region.runRound("second")).isEqualTo(400);
    }

    @ParameterizedTest
    @CsvSource({"0, 600", "43200000, 170"})
    void emergencyTakesRestoringDevicesUnlessTheyMustRest(long restMillis, int expectedCount) {
        region.enrollDevices(1000, (device, _) -> device.setProgram("standard"));
        region.applyChange(RegistryChange.newBuilder()
                .setPutProgram(Program.newBuilder().setName("standard").setMinRestMillis(restMillis)));
        region.advanceRound(1000);
        region.dispatchEvent(region.createSpec("first", 800, EMERGENCY)
                .setEndMillis(region.nowMillis + 1000)
                .setRestoreWindowMillis(60_000));
        region.advanceRound(1000);

        assertThat(region.dispatchEvent(region.createSpec("second", 600, EMERGENCY)))
                .isEqualTo(expectedCount);
    }

    @Test
    void enrolledDevicesJoinAsLateStratumWithItsOwnHoldout() {
        connectDevices(400, 1);
        assertThat(region.dispatchEvent(region.createSpec("E1", 700, ROUTINE))).isEqualTo(250);
        long firstRoundIndex = region.state.getAppliedIndex();
        region.enrollDevices(1000, 1);
        region.advanceRound(900);
        assertThat(region.planRound("E1").hasLateDesign())
                .as("a round that is never committed")
                .isTrue();
        region.advanceRound(1400);

        assertThat(region.runRound("E1")).isEqualTo(700);

        region.state.restoreSnapshot(region.state.captureSnapshot().toList().iterator());
        Strata strata = region.getStrata("E1");
        assertThat(List.of(strata.isLate(0), strata.isLate(1))).containsExactly(false, true);
        assertThat(strata.getMembers(1)).isEqualTo(RoaringBitmap.bitmapOfRange(400, 1400));
        assertThat(strata.getSurveyMillis(1)).isEqualTo(region.nowMillis);
        assertThat(strata.getMinimumHoldout()).hasSize(300);
        assertThat(region.getEvent("E1")
                        .findAsOf(firstRoundIndex)
                        .orElseThrow()
                        .design()
                        .getStrataCount())
                .isEqualTo(1);
    }

    @Test
    void devicesThatReturnAFewAtATimeFormFewStrata() {
        region.enrollDevices(2000, 1);
        region.advanceRound(1000);
        region.dispatchEvent(region.createSpec("E1", ALL_DEVICES, ROUTINE));
        for (int reportingCount = 1000; reportingCount <= 2000; reportingCount += 5) {
            region.advanceRound(reportingCount);
            region.runRound("E1");
        }

        assertThat(region.getStrata("E1").getStratumCount()).isBetween(2, 15);
        assertThat(region.getStrata("E1").getCandidates()).hasSizeGreaterThan(1800);
    }

    @Test
    void restartedNodeQuotesUnreportedDevicesAndKeepsControlsUntilTheyAreOverdue() {
        region.enrollDevices(10_000, 1);
        region.advanceRound(1000);
        EventSpec.Builder spec = region.createSpec("E1", 3000, EMERGENCY);

        assertThat(region.quoteCapacity(spec).getUnreportedRatedWatts()).isEqualTo(9000.0 * RATED_WATTS);
        assertThat(region.dispatchEvent(spec)).isEqualTo(800);

        for (int round = 0; round < 6; round++) {
            region.advanceRound(1000);
        }
        assertThat(region.quoteCapacity(spec).getUnreportedRatedWatts()).isZero();
        assertThat(region.runRound("E1")).isEqualTo(970);
    }

    @Test
    void eventWhoseFirstSurveyFoundOneDeviceUsesTheLaterOnes() {
        region.enrollDevices(1000, 1);
        region.advanceRound(1);
        assertThat(region.dispatchEvent(region.createSpec("E1", 300, EMERGENCY)))
                .isEqualTo(1);
        region.advanceRound(1000);

        assertThat(region.runRound("E1")).isCloseTo(300, withinPercentage(2));
    }

    @Test
    void postponedEventTakesItsUnstartedDevicesAgainAtOnce() {
        connectDevices(1000, 1);
        EventSpec.Builder spec = region.createSpec("E1", 600, ROUTINE).setStartMillis(region.nowMillis + 240_000);
        region.dispatchEvent(spec);
        RoaringBitmap firstSelection = region.getEvent("E1").assignedDevices();
        assertThat(region.dispatchEvent(spec.setRevision(2).setStartMillis(region.nowMillis + 1_200_000)))
                .isZero();
        region.advanceRound(1000);
        region.commitConfirmations();

        assertThat(region.dispatchEvent(spec.setRevision(3).setStartMillis(region.nowMillis + 30_000)))
                .isEqualTo(600);
        assertThat(region.getEvent("E1").assignedDevices()).isEqualTo(firstSelection);
    }

    @ParameterizedTest
    @CsvSource({"89, 1", "90, 2"})
    void lateDevicesWithoutControlsJoinOnlyAnEmergency(int priority, int expectedStratumCount) {
        connectDevices(1000, 1);
        region.dispatchEvent(region.createSpec("first", 500, ROUTINE));
        region.nowMillis += 70_000;
        RoaringBitmap.flip(region.getEvent("first").assignedDevices(), 0L, 1000L)
                .forEach((int deviceIndex) -> region.reportPower(deviceIndex, RATED_WATTS));
        region.dispatchEvent(region.createSpec("second", 800, priority));
        region.advanceRound(1000);
        region.runRound("second");

        assertThat(region.getStrata("second").getStratumCount()).isEqualTo(expectedStratumCount);
    }

    @Test
    void keepsHoldoutOfDesignThatStoresNone() {
        connectDevices(1000, 1);
        region.deliverSpec(region.createSpec("E1", 100, ROUTINE));
        RoundEntry.Builder round = region.planRound("E1").toBuilder();
        round.getDesignBuilder().clearHoldout();
        region.applyRound(round.build());
        region.planner = new RoundPlanner(region.readObservations(), DispatchSettings.DEFAULT);
        region.advanceRound(1000);

        assertThat(region.dispatchEvent(region.getEvent("E1").getSpec().toBuilder()
                        .setRevision(2)
                        .setTargetWatts(1_000_000_000)))
                .isEqualTo(850);
    }

    @Test
    void groupsCandidatesByMetering() {
        region.enrollDevices(2000, (device, index) -> device.setRatedWatts(RATED_WATTS << index % 2));
        region.enrollDevices(
                2000,
                (device, index) ->
                        device.setRatedWatts(RATED_WATTS << index % 2).setMeteringKind(MeteringKind.RUNTIME.ordinal()));
        region.enrollDevices(100, (device, _) -> device.setMeteringKind(MeteringKind.NONE.ordinal()));
        region.enrollDevices(1, 1);
        region.observations.setDisqualifiedDevices(BitSetUtil.bitsetOf(RoaringBitmap.bitmapOf(4100)));
        region.advanceRound(4101);
        region.dispatchEvent(region.createSpec("E1", 100, ROUTINE));

        Strata strata = region.getStrata("E1");
        assertThat(strata.getCandidates()).isEqualTo(RoaringBitmap.bitmapOfRange(0, 4100));
        assertThat(IntStream.range(0, strata.getStratumCount()).mapToObj(strata::isEstimated))
                .containsExactly(false, false, true, true);
        assertThat(strata.getMembers(3)).isEqualTo(RoaringBitmap.bitmapOfRange(4000, 4100));
        assertThat(strata.getMembers(2)).isEqualTo(RoaringBitmap.bitmapOfRange(2000, 4000));
    }

    @Test
    void quotesDevicesThatReportEveryFiveMinutesWhileTheySendKeepalives() {
        region.enrollDevices(120, (device, _) -> device.setRefreshSeconds(300));
        region.enrollDevices(50, 1);
        region.advanceRound(170);
        region.nowMillis += 290_000;
        IntStream.range(20, 170).forEach(index -> region.observations.recordContact(index, region.nowMillis));

        assertThat(region.quoteCapacity(region.createSpec("E1", 1, ROUTINE)).getCandidateCount())
                .isEqualTo(100);
    }

    @Test
    void oneOutlierCannotMoveAQuote() {
        region.enrollDevices(1000, (device, _) -> device.setDeviceType(DeviceType.BATTERY.ordinal()));
        region.advanceRound(1000);
        double expectedWatts =
                region.quoteCapacity(region.createSpec("E1", 1, ROUTINE)).getCapacityWatts();
        region.nowMillis += 1000;
        region.reportPower(0, Integer.MAX_VALUE);

        assertThat(region.quoteCapacity(region.createSpec("E1", 1, ROUTINE)).getCapacityWatts())
                .isCloseTo(expectedWatts, withinPercentage(0.1));
    }

    @Test
    void scopeFollowsAChangeOfFeeder() {
        connectDevices(4, 2);
        region.applyChange(RegistryChange.newBuilder()
                .setEnrollDevices(EnrollDevices.newBuilder()
                        .addDevices(region.state.getRegistry().getDeviceRecord(0).toBuilder()
                                .setFeeder("f1"))));
        EventScope scope = EventScope.newBuilder().addFeeders("f1").build();
        assertThat(region.state.findDevicesInScope(scope, new RoaringBitmap())).containsExactly(0, 1, 3);

        region.state.restoreSnapshot(region.state.captureSnapshot().toList().iterator());
        assertThat(region.state.findDevicesInScope(scope, new RoaringBitmap())).containsExactly(0, 1, 3);
    }

    private void connectDevices(int deviceCount, int feederCount) {
        region.enrollDevices(deviceCount, feederCount);
        region.advanceRound(deviceCount);
    }

    private EventSpec.Builder createFeederSpec(String eventId, int feeder, int deviceCount, int priority) {
        return region.createSpec(eventId, deviceCount, priority)
                .setScope(EventScope.newBuilder().addFeeders("f" + feeder));
    }

    private int getUsedHoldoutCount(String eventId) {
        return region.getEvent(eventId).rounds().getLast().measurement().getUsedHoldoutCount();
    }
}
