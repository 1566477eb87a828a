package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Iterables;
import com.google.common.math.Stats;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventRound;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.dispatch.SupplyCurve;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.dispatch.RoundMeasurement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;

/** Judges the planner by the appliances' true shed. Every run is deterministic. */
class ClosedLoopTest {
    private static final int DEVICE_COUNT = 8000;
    private static final double TARGET_WATTS = 100.0 * DEVICE_COUNT;
    private static final double UNREACHABLE_WATTS = 1e9;

    private final ClosedLoop loop = new ClosedLoop(LoopFleet.STEADY, ClosedLoop.ONE_REGION, DEVICE_COUNT, 1);
    private final LoopCell region = loop.regions.get("north");

    @ParameterizedTest
    @EnumSource
    void holdsTargetThroughDecayAmendsAndDisturbance(LongHold.Disturbance disturbance) {
        LongHold run = LongHold.runTimeline(
                LoopFleet.STEADY, Map.of("north", 0.4, "west", 0.6), 20_000, 1, disturbance, Feedback.CONTROL_GROUP);

        assertThat(run.minuteErrors()).hasSize(19).allMatch(error -> Math.abs(error) < 0.02);
        assertThat(run.largestRestoreStep()).isBetween(0.01, 0.25);
        assertThat(run.deviceCountsByStartCount().keySet()).allMatch(startCount -> startCount <= 3);
        assertThat(run.curtailedCount()).isZero();
    }

    @Test
    void reportsPhysicalShedWithinItsIntervalAndKeepsComfort() {
        LongHold run = LongHold.runTimeline(
                LoopFleet.PHYSICAL,
                ClosedLoop.ONE_REGION,
                20_000,
                1,
                LongHold.Disturbance.NONE,
                Feedback.CONTROL_GROUP);

        // One standard error of a minute is about 4% at this size.
        assertThat(Stats.meanOf(run.minuteErrors())).isBetween(-0.08, 0.08);
        assertThat(run.reportScores()).allMatch(score -> Math.abs(score) < 4).anyMatch(score -> Math.abs(score) > 0.5);
        assertThat(run.comfortViolationCount()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"DAY_MATCHING", "RATED_POWER"})
    void missesTargetWithoutControlGroup(Feedback feedback) {
        LongHold run = LongHold.runTimeline(
                LoopFleet.STEADY, ClosedLoop.ONE_REGION, 2000, 1, LongHold.Disturbance.NONE, feedback);

        assertThat(Math.abs(Stats.meanOf(run.minuteErrors()))).isGreaterThan(0.1);
    }

    @Test
    void sizesFirstRoundForTargetAsQuoted() {
        var peak = new ClosedLoop(LoopFleet.PEAK_EVENT, Map.of("south", 1.0), 50_000, 1);
        peak.runUntil(30);
        EventSpec.Builder spec = peak.createSpec("E1", 4.5e6, 30, 3630);
        CapacityQuote quote = peak.quoteCapacity(spec.build()).get("south");
        peak.submitEvent(spec);
        peak.runUntil(41);

        double selectedCount =
                peak.regions.get("south").getEvent("E1").rounds().getFirst().assignedCount();
        assertThat(selectedCount).isCloseTo(4.5e6 / 320, withinPercentage(5));
        assertThat(selectedCount).isCloseTo(SupplyCurve.countDevicesNeeded(quote, 4.5e6), withinPercentage(2));
        assertThat(peak.getSample(40).truth().shedWatts()).isCloseTo(4.5e6, withinPercentage(8));
    }

    @Test
    void waitsForDelayedCommandsToDevicesThatStillReport() {
        loop.runUntil(30);
        region.isDeliveryStalled = true;
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 30, 1230));
        loop.runUntil(130);
        region.isDeliveryStalled = false;
        loop.runUntil(301);
        assertThat(loop.getTrueShedWatts(160, 180)).isCloseTo(TARGET_WATTS, withinPercentage(10));

        region.isDeliveryStalled = true;
        loop.amendTarget("E1", 0.7 * TARGET_WATTS);
        loop.runUntil(400);
        region.isDeliveryStalled = false;
        loop.runUntil(451);
        assertThat(loop.getTrueShedWatts(420, 450)).isCloseTo(0.7 * TARGET_WATTS, withinPercentage(10));
        assertThat(loop.streamDevices()
                        .filter(device -> device.startCount > 0 && !device.isCurtailed)
                        .count())
                .isLessThan(region.getEvent("E1").rounds().getFirst().assignedCount() / 2);
    }

    @Test
    void withdrawsLostCommandsSoThatReturningDevicesCauseNoOvershoot() {
        loop.runUntil(30);
        List<LoopDevice> disconnected = region.devices.subList(0, DEVICE_COUNT / 2).stream()
                .filter(device -> device.isOnline)
                .toList();
        disconnected.forEach(device -> device.isOnline = false);
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 30, 1230));
        loop.runUntil(130);
        disconnected.forEach(device -> device.isOnline = true);
        loop.runUntil(221);

        for (int seconds = 110; seconds < 220; seconds += 10) {
            assertThat(loop.getTrueShedWatts(seconds, seconds + 10)).isCloseTo(TARGET_WATTS, withinPercentage(5));
        }
    }

    @Test
    void measuresReboundOnceEveryDeviceIsExempt() {
        startEvent(loop.createSpec("E1", TARGET_WATTS, 30, 1230));
        region.applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("all")
                        .addAllDeviceIds(IntStream.range(0, DEVICE_COUNT)
                                .mapToObj(i -> "d" + i)
                                .toList())));
        loop.runUntil(201);

        assertThat(region.getEvent("E1").assignedDevices()).isEmpty();
        assertThat(ClosedLoop.getMeasurement(region.getEvent("E1")).getShedWatts())
                .isNegative()
                .isCloseTo(loop.getSample(200).truth().shedWatts(), withinPercentage(5));
    }

    @Test
    void shedsNothingBeforeScheduledStartAndSelectsShortlyBeforeIt() {
        loop.runUntil(30);
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 900, 1500));
        loop.runUntil(590);
        assertThat(region.getEvent("E1").selectedDevices()).isEmpty();
        assertThat(region.getEvent("E1").rounds()).hasSizeLessThanOrEqualTo(2);

        loop.runUntil(1021);
        assertThat(loop.getSample(890).truth().shedWattHours()).isZero();
        assertThat(loop.getTrueShedWatts(960, 1020)).isCloseTo(TARGET_WATTS, withinPercentage(3));
    }

    @Test
    void rampsInToReachTargetAtStart() {
        loop.runUntil(30);
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 400, 1000).setRampInMillis(300_000));
        loop.runUntil(461);

        assertThat(loop.getSample(90).truth().shedWattHours()).isZero();
        assertThat(loop.getTrueShedWatts(220, 280)).isCloseTo(TARGET_WATTS / 2, withinPercentage(8));
        assertThat(loop.getTrueShedWatts(400, 460)).isCloseTo(TARGET_WATTS, withinPercentage(3));
    }

    @Test
    void reportsShortfallAtOnceAndKeepsHoldout() {
        startEvent(loop.createSpec("E1", UNREACHABLE_WATTS, 30, 630));

        CellEvent event = region.getEvent("E1");
        assertThat(event.rounds().getFirst().measurement().getShortfallWatts()).isGreaterThan(0.99 * UNREACHABLE_WATTS);
        assertThat(ClosedLoop.getMeasurement(event).getCapacityWatts())
                .isCloseTo(loop.getSample(120).truth().shedWatts(), withinPercentage(3));
        Strata strata = Strata.fromDesign(event.design());
        for (int i = 0; i < strata.getStratumCount(); i++) {
            assertThat(RoaringBitmap.andNotCardinality(strata.getMembers(i), event.selectedDevices()))
                    .isEqualTo(150);
        }
    }

    @Test
    void releasesAtOnceWhenTargetFallsInsideMinimumOnTime() {
        loop.runUntil(30);
        loop.submitEvent(loop.createSpec("E1", 3 * TARGET_WATTS, 30, 630));
        loop.runUntil(32);
        loop.amendTarget("E1", TARGET_WATTS);
        loop.runUntil(33);

        List<EventRound> rounds = region.getEvent("E1").rounds();
        assertThat(rounds.getLast().assignedCount())
                .isCloseTo(rounds.getFirst().assignedCount() / 3, withinPercentage(40));
    }

    @Test
    void lowersTargetLateInEventWithoutTrustingEarlyReleases() {
        var physical = new ClosedLoop(LoopFleet.PHYSICAL, ClosedLoop.ONE_REGION, DEVICE_COUNT, 1);
        physical.runUntil(30);
        physical.submitEvent(physical.createSpec("E1", 2 * TARGET_WATTS, 30, 1830));
        physical.runUntil(40);
        physical.amendTarget("E1", 1.6 * TARGET_WATTS);
        physical.runUntil(1200);

        physical.amendTarget("E1", TARGET_WATTS);
        physical.runUntil(1261);

        for (int seconds = 1210; seconds <= 1260; seconds += 10) {
            assertThat(physical.getSample(seconds).truth().shedWatts()).isGreaterThan(0.7 * TARGET_WATTS);
        }
    }

    @Test
    void holdsAssignmentWhileShedIsUnknown() {
        startEvent(loop.createSpec("E1", TARGET_WATTS, 30, 630));
        region.replaceLeader(true);
        region.devices.forEach(device -> device.isOnline = false);
        RoaringBitmap assigned = region.getEvent("E1").assignedDevices();
        loop.runUntil(200);

        CellEvent event = region.getEvent("E1");
        assertThat(ClosedLoop.getMeasurement(event).hasShedWatts()).isFalse();
        assertThat(RoaringBitmap.andNot(event.assignedDevices(), assigned)).isEmpty();
        assertThat(event.changes())
                .filteredOn(change -> change.timeMillis() > loop.getNowMillis() - 60_000)
                .isNotEmpty()
                .allMatch(change -> change.releasedDevices().isEmpty());
    }

    @Test
    void plansSameRoundAfterChangeOfLeader() {
        startEvent(loop.createSpec("E1", TARGET_WATTS, 30, 630));
        loop.amendTarget("E1", 2 * TARGET_WATTS);
        var expected = region.planner.planRound(region.getEvent("E1"), loop.getNowMillis(), 1);
        region.replaceLeader(false);

        assertThat(expected.getAddedDevices()).isNotEmpty();
        assertThat(region.planner.planRound(region.getEvent("E1"), loop.getNowMillis(), 2))
                .isEqualTo(expected);
    }

    @Test
    void holdsTargetThroughRestartOfLeader() {
        startEvent(loop.createSpec("E1", TARGET_WATTS, 30, 630));
        region.replaceLeader(true);
        loop.runUntil(181);

        assertThat(loop.getTrueShedWatts(120, 180)).isCloseTo(TARGET_WATTS, withinPercentage(2));
    }

    @Test
    void runsFeederEventBesideRegionalEventWithSharedHoldout() {
        startEvent(loop.createSpec("feeder", 50_000, 30, 630)
                .setScope(EventScope.newBuilder().addFeeders("f3")));
        loop.submitEvent(loop.createSpec("region", TARGET_WATTS, 130, 630));
        loop.runUntil(301);

        assertThat(region.getEvent("feeder").selectedDevices())
                .isNotEmpty()
                .allMatch(index -> index % LoopCell.FEEDER_COUNT == 3);
        assertThat(loop.getTrueShedWatts(240, 300)).isCloseTo(TARGET_WATTS + 50_000, withinPercentage(3));

        loop.amendTarget("region", UNREACHABLE_WATTS);
        loop.runUntil(400);
        RoundMeasurement measurement = ClosedLoop.getMeasurement(region.getEvent("feeder"));
        assertThat(measurement.getControlCount()).isGreaterThan(250);
    }

    @Test
    void emergencyDisplacesEconomicEvent() {
        startEvent(loop.createSpec("economic", 4 * TARGET_WATTS, 30, 930));
        loop.submitEvent(
                loop.createSpec("emergency", 3.5 * TARGET_WATTS, 130, 930).setPriority(1));
        loop.runUntil(251);

        CellEvent economic = region.getEvent("economic");
        RoundMeasurement emergency = ClosedLoop.getMeasurement(region.getEvent("emergency"));
        assertThat(economic.changes())
                .anyMatch(change -> change.cause() == AssignmentCause.ASSIGNMENT_CAUSE_DISPLACEMENT);
        assertThat(emergency.getShedWatts()).isCloseTo(3.5 * TARGET_WATTS, withinPercentage(2));
        assertThat(ClosedLoop.getMeasurement(economic).getShortfallWatts()).isPositive();
        assertThat(emergency.getShedWatts()
                        + ClosedLoop.getMeasurement(economic).getShedWatts())
                .isCloseTo(loop.getSample(250).truth().shedWatts(), withinPercentage(3));
    }

    @Test
    void replacesDevicesGraduallyBeforeProgramDurationLimit() {
        region.applyChange(RegistryChange.newBuilder()
                .setPutProgram(Program.newBuilder().setName(LoopCell.PROGRAM).setMaxEventDurationMillis(600_000)));
        startEvent(loop.createSpec("E1", TARGET_WATTS, 30, 930));
        loop.runUntil(781);

        for (int seconds = 420; seconds < 780; seconds += 60) {
            assertThat(loop.getTrueShedWatts(seconds, seconds + 60)).isCloseTo(TARGET_WATTS, withinPercentage(4));
        }
        assertThat(loop.streamDevices()
                        .mapToLong(device -> device.curtailedMillis)
                        .max()
                        .orElseThrow())
                .isBetween(550_000L, 600_000L);
    }

    @Test
    void rotatesBurdenToLeastUsedDevices() {
        startEvent(loop.createSpec("E1", 1.5 * TARGET_WATTS, 30, 1230));
        loop.runUntil(1360);
        loop.startNextDay(2);
        startEvent(loop.createSpec("E2", TARGET_WATTS, 30, 130));
        loop.runUntil(150);
        RoaringBitmap secondSelection = region.getEvent("E2").selectedDevices();
        // Only types with too few devices for two strata are drawn regardless of their use.
        assertThat(RoaringBitmap.andCardinality(region.getEvent("E1").selectedDevices(), secondSelection))
                .isLessThan(secondSelection.getCardinality() / 6);
    }

    @Test
    void previewsEachHourFromResponseInLastEvent() {
        startEvent(loop.createSpec("E1", 3 * TARGET_WATTS, 30, 1230));
        loop.runUntil(1360);
        loop.startNextDay(2);
        loop.runUntil(30);
        EventSpec.Builder everything = loop.createSpec("E2", UNREACHABLE_WATTS, 30, 1230);
        CapacityQuote quote =
                Iterables.getOnlyElement(loop.quoteCapacity(everything.build()).values());
        loop.submitEvent(everything);
        loop.runUntil(1231);

        assertThat(quote.getHourlyCapacityWatts(0)).isCloseTo(loop.getTrueShedWatts(30, 630), withinPercentage(5));
        assertThat(quote.getHourlyCapacityWatts(1)).isCloseTo(loop.getTrueShedWatts(630, 1230), withinPercentage(5));
    }

    @Test
    void previewsTheTargetThatRotationCanHoldUnderADurationLimit() {
        loop.putProgram(Program.newBuilder().setMaxEventDurationMillis(600_000));
        loop.runUntil(30);
        EventSpec.Builder first = loop.createSpec("E1", TARGET_WATTS, 30, 1230);
        CapacityQuote unmeasured =
                Iterables.getOnlyElement(loop.quoteCapacity(first.build()).values());
        loop.submitEvent(first);
        loop.runUntil(1360);
        loop.startNextDay(2);
        loop.runUntil(30);
        EventSpec.Builder second = loop.createSpec("E2", 1, 30, 1230);
        CapacityQuote quote =
                Iterables.getOnlyElement(loop.quoteCapacity(second.build()).values());
        double targetWatts = quote.getPlan().getSustainedCapacityWatts();
        loop.submitEvent(second.setTargetWatts(Math.round(targetWatts)));
        loop.runUntil(1231);

        assertThat(unmeasured.getPlan().getUnmeasuredFraction()).isEqualTo(1);
        assertThat(unmeasured.getHourlyCapacityWatts(1)).isZero();
        assertThat(quote.getPlan().getUnmeasuredFraction()).isLessThan(0.1);
        assertThat(loop.getTrueShedWatts(1130, 1230)).isCloseTo(targetWatts, withinPercentage(3));
        RoundMeasurement last = ClosedLoop.getMeasurement(region.getEvent("E2"));
        assertThat(last.getCapacityWatts()).isLessThan(1.3 * targetWatts);
    }

    @Test
    void movesShareAwayFromRegionThatLosesItsDevices() {
        List<CellEvent> events = IntStream.rangeClosed(1, 5)
                .mapToObj(seed -> holdTargetAfterOptOuts(0.65, seed))
                .toList();

        // The region keeps what it can deliver, less its margin. Its measurement of that has a sampling error.
        CellEvent event = events.getFirst();
        assertThat((double) event.getSpec().getTargetWatts())
                .isCloseTo(0.95 * ClosedLoop.getMeasurement(event).getCapacityWatts(), withinPercentage(4));
        assertThat(events.stream()
                        .mapToLong(trial -> trial.getSpec().getTargetWatts())
                        .average()
                        .orElseThrow())
                .isBetween(0.68 * TARGET_WATTS, 0.72 * TARGET_WATTS);
        assertThat(events)
                .extracting(trial -> (double) trial.getSpec().getTargetWatts())
                .allSatisfy(watts -> assertThat(watts).isBetween(0.65 * TARGET_WATTS, 0.75 * TARGET_WATTS));
        assertThat((double) holdTargetAfterOptOuts(0.8, 1).getSpec().getTargetWatts())
                .isLessThan(0.45 * TARGET_WATTS);
    }

    @Test
    void leavesRegionThatLosesItsDevicesNoShareAboveItsCapacity() {
        CellEvent event = holdTargetAfterOptOuts(0.55, 1);

        assertThat((double) event.getSpec().getTargetWatts())
                .isLessThan(0.95 * ClosedLoop.getMeasurement(event).getCapacityWatts());
    }

    /** Checks the shed of two regions after {@code optOutFraction} of one has opted out, and returns that one's event. */
    private static CellEvent holdTargetAfterOptOuts(double optOutFraction, int seed) {
        var regions = new ClosedLoop(LoopFleet.STEADY, Map.of("south", 0.5, "east", 0.5), DEVICE_COUNT, seed);
        regions.runUntil(30);
        regions.submitEvent(regions.createSpec("E1", 1.5 * TARGET_WATTS, 30, 630));
        regions.runUntil(60);
        LoopCell east = regions.regions.get("east");
        for (int deviceIndex = 0; deviceIndex < east.devices.size() * optOutFraction; deviceIndex++) {
            east.setOptOut(deviceIndex, true);
        }
        regions.runUntil(241);

        assertThat(regions.getTrueShedWatts(180, 240)).isCloseTo(1.5 * TARGET_WATTS, withinPercentage(3));
        return east.getEvent("E1");
    }

    @Test
    void returnsLoadOverRampOfCancel() {
        startEvent(loop.createSpec("E1", TARGET_WATTS, 30, 930));
        loop.cancelEvent("E1", 200);
        loop.runUntil(341);

        assertThat(loop.getSample(140).truth().shedWatts()).isGreaterThan(0.8 * TARGET_WATTS);
        assertThat(loop.getSample(230).truth().shedWatts()).isBetween(0.1 * TARGET_WATTS, 0.55 * TARGET_WATTS);
        assertThat(loop.streamDevices()).noneMatch(device -> device.isCurtailed);
    }

    /** Submits the event once every device has reported, and runs it until 130 s. */
    private void startEvent(EventSpec.Builder spec) {
        loop.runUntil(30);
        loop.submitEvent(spec);
        loop.runUntil(130);
    }
}
