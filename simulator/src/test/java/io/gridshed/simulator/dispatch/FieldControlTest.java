package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.dispatch.RoundMeasurement;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.roaringbitmap.RoaringBitmap;

/**
 * Judges the controller by the true shed of appliances that respond late and meter badly. Every run is deterministic.
 * With {@code -Dgridshed.deviceCount=N} it runs a larger fleet, and prints the ranges that it checks.
 */
class FieldControlTest {
    private static final String DEVICE_COUNT_PROPERTY = "gridshed.deviceCount";
    private static final int DEVICE_COUNT = Integer.getInteger(DEVICE_COUNT_PROPERTY, 20_000);
    private static final double TARGET_WATTS = 200.0 * DEVICE_COUNT;

    /** Two standard errors of the control-group estimate, relative to the target. No controller removes this error. */
    private static final double NOISE_RATIO = 6 / Math.sqrt(DEVICE_COUNT);

    private String testName = "";

    @BeforeEach
    void saveTestName(TestInfo test) {
        testName = test.getTestMethod().orElseThrow().getName();
    }

    @ParameterizedTest
    @CsvSource({"field, 300", "faulty, 300", "bimodal, 300", "slow, 600", "unresponsive, 600"})
    void reachesTargetWithoutOvershoot(String variant, int settlingSeconds) {
        ClosedLoop loop = startEvent(variant);
        loop.runUntil(961);

        assertShedRatios(loop, 60, 960, 0, 1.05);
        assertShedRatios(loop, 60 + settlingSeconds, 960, 0.95, 1.05);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.9, 0.5})
    void releasesInProportionWhenTargetFallsInFirstMinute(double ratio) {
        ClosedLoop loop = startEvent("field");
        loop.runUntil(110);
        int assignedCount = getEvent(loop).assignedDevices().getCardinality();
        loop.amendTarget("E1", ratio * TARGET_WATTS);
        loop.runUntil(410);
        double releasedFraction = 1 - (double) getEvent(loop).assignedDevices().getCardinality() / assignedCount;
        printFigure("released_fraction=%.3f".formatted(releasedFraction));
        loop.runUntil(1311);

        assertShedRatios(loop, 360, 1310, 0.9 * ratio, 1.05);
        assertThat(releasedFraction).isCloseTo(1 - ratio, withinPercentage(50));
    }

    @ParameterizedTest
    @CsvSource({"0.9, 1260", "0.6, 2460", "0.2, 2460"})
    void staysAboveNineTenthsOfLoweredTarget(double ratio, int amendSeconds) {
        ClosedLoop loop = startEvent("field");
        loop.runUntil(amendSeconds);
        int assignedCount = getEvent(loop).assignedDevices().getCardinality();
        loop.amendTarget("E1", ratio * TARGET_WATTS);
        loop.runUntil(amendSeconds + 300);
        printFigure("released_fraction=%.3f"
                .formatted(1 - (double) getEvent(loop).assignedDevices().getCardinality() / assignedCount));
        loop.runUntil(amendSeconds + 901);

        assertShedRatios(loop, amendSeconds, amendSeconds + 900, 0.9 * ratio, 1.05);
        assertShedRatios(loop, amendSeconds + 300, amendSeconds + 900, 0.9 * ratio, ratio + 0.05);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void deliversTargetAtScheduledStart(int rampSeconds) {
        ClosedLoop loop = createLoop("field");
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 900, 3600).setRampInMillis(rampSeconds * 1000L));
        loop.runUntil(1201);

        assertThat(loop.getSample(890 - Math.max(rampSeconds, 210)).truth().shedWattHours())
                .isZero();
        assertThat(loop.samples)
                .noneMatch(sample -> sample.reportedWatts() > sample.truth().shedWatts() + 0.1 * TARGET_WATTS);
        assertShedRatios(loop, 900, 1200, 0.95, 1.05);
    }

    @ParameterizedTest
    @CsvSource({"field, 180, 300", "slow, 300, 480"})
    void leadsScheduledStartByDelayThatEarlierEventMeasured(String variant, long minimumSeconds, long maximumSeconds) {
        ClosedLoop loop = createLoop(variant);
        loop.submitEvent(loop.createSpec("E0", TARGET_WATTS, 60, 960));
        loop.runUntil(1100);
        loop.startNextDay(1);
        loop.runUntil(60);
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 900, 3600));
        loop.runUntil(1021);

        assertShedRatios(loop, 900, 1020, 0.95, 1.05);
        assertThat(getEvent(loop).controllerState().getLeadMillis() / 1000).isBetween(minimumSeconds, maximumSeconds);
    }

    @Test
    void addsNoDeviceWhileReleasedThermostatsStayOff() {
        ClosedLoop loop = startEvent("field");
        loop.runUntil(330);
        loop.amendTarget("E1", 0.1 * TARGET_WATTS);
        int selectedCount = getEvent(loop).selectedDevices().getCardinality();
        loop.runUntil(900);

        assertThat(getEvent(loop).selectedDevices().getCardinality()).isEqualTo(selectedCount);
    }

    @Test
    void holdsTargetWhileDevicesReachDurationLimit() {
        ClosedLoop loop = createLoop("field");
        loop.putProgram(Program.newBuilder().setMaxEventDurationMillis(1_800_000));
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 60, 3600));
        loop.runUntil(2701);

        assertShedRatios(loop, 360, 2700, 0.95, 1.05);
        assertThat(loop.streamDevices()).allMatch(device -> device.curtailedMillis <= 1_800_000);
    }

    @Test
    void holdsSumOfOverlappingEvents() {
        ClosedLoop loop = startEvent("field");
        loop.runUntil(120);
        loop.submitEvent(loop.createSpec("E2", TARGET_WATTS, 120, 3600).setPriority(90));
        loop.runUntil(1021);

        assertShedRatios(loop, 420, 1020, 1.9, 2.1);
    }

    @Test
    void stopsAtCommandLimitUntilOperatorRaisesIt() {
        ClosedLoop loop = startEvent("inert");
        loop.runUntil(900);
        int limitedCount = getEvent(loop).assignedDevices().getCardinality();
        RoundMeasurement limited = ClosedLoop.getMeasurement(getEvent(loop));

        assertThat(limited.getAlarmsList())
                .containsExactly(
                        DispatchAlarm.DISPATCH_ALARM_COMMAND_LIMIT,
                        DispatchAlarm.DISPATCH_ALARM_OFF_TARGET,
                        DispatchAlarm.DISPATCH_ALARM_UNSUSTAINABLE);
        assertThat(limited.getCommandedWatts()).isCloseTo(2 * TARGET_WATTS, withinPercentage(5));
        assertThat(limited.getShortfallWatts()).isCloseTo(TARGET_WATTS, withinPercentage(10));
        CellEvent event = getEvent(loop);
        assertThat(sumControllableWatts(event, event.assignedDevices()))
                .isCloseTo(
                        2
                                * sumControllableWatts(
                                        event, event.changes().getFirst().addedDevices()),
                        withinPercentage(10));

        loop.amendCommandLimit("E1", 300);
        loop.runUntil(930);
        assertThat(getEvent(loop).assignedDevices().getCardinality())
                .isCloseTo(limitedCount * 3 / 2, withinPercentage(10));
    }

    @Test
    void holdsTargetOnceHistoryRevealsMetersThatReportZero() {
        var loop = new ClosedLoop(FieldFleet.createVariant("half-zero", 1), ClosedLoop.ONE_REGION, DEVICE_COUNT, 1);
        loop.regions.get("north").qualifyMeters();
        loop.runUntil(60);
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 60, 3600));
        loop.runUntil(661);

        assertShedRatios(loop, 360, 660, 0.95, 1.05);
    }

    @Test
    void holdsTargetWithDeadMetersAndNoHistory() {
        ClosedLoop loop = startEvent("half-zero");
        loop.runUntil(661);

        assertShedRatios(loop, 360, 660, 0.93, 1.05);
    }

    @Test
    @ExpectedToFail(
            value = "Without history, meters that fail during an event hide their shed, so it exceeds its target",
            withExceptions = AssertionError.class)
    void holdsTargetWithMetersThatFailDuringTheEventAndNoHistory() {
        ClosedLoop loop = startEvent("half-zero", DEVICE_COUNT, TARGET_WATTS, /* doMetersWorkAtFirst= */ true);
        loop.runUntil(661);

        assertShedRatios(loop, 360, 660, 0.93, 1.05);
    }

    @Test
    void holdsTargetWithMetersThatFailAfterConnectingAndNoHistory() {
        ClosedLoop loop = connectFleet("half-zero", DEVICE_COUNT, /* doMetersWorkAtFirst= */ true);
        loop.runUntil(60);
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 60, 3600));
        loop.runUntil(661);

        assertShedRatios(loop, 360, 660, 0.93, 1.05);
    }

    @ParameterizedTest
    @CsvSource({"field, false, false, 0.4", "field, true, true, 0.15", "half-zero, true, false, 1"})
    void coversTrueShedWithLiveInterval(
            String variant, boolean doMetersWorkAtFirst, boolean hasHistory, double maximumMarginFraction) {
        ClosedLoop loop = connectFleet(variant, DEVICE_COUNT, doMetersWorkAtFirst);
        if (hasHistory) {
            loop.regions.get("north").qualifyMeters();
        }
        loop.runUntil(60);
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 60, 3600));
        loop.runUntil(541);

        assertThat(IntStream.of(120, 180, 240, 540).mapToObj(loop::getSample))
                .allMatch(ClosedLoop.Sample::isTruthCovered);
        ClosedLoop.Sample settled = loop.getSample(540);
        assertThat(settled.getMarginWatts())
                .isLessThan(maximumMarginFraction * settled.truth().shedWatts());
    }

    /** Meters that are dead from the start raise no alarm, because selection leaves their thermostats out. */
    @ParameterizedTest
    @CsvSource({"half-zero, true, true", "field, true, false", "half-zero, false, false", "field, false, false"})
    void raisesAlarmForDeadMetersWithoutHistory(String variant, boolean doMetersWorkAtFirst, boolean isExpected) {
        ClosedLoop loop = startEvent(variant, 3000, 300_000, doMetersWorkAtFirst);
        loop.runUntil(120);
        // The new leader has not seen the faulty thermostats run.
        loop.regions.get("north").replaceLeader(false);
        loop.runUntil(1960);
        loop.regions.get("north").replaceLeader(false);
        loop.runUntil(1990);

        assertThat(ClosedLoop.getMeasurement(getEvent(loop))
                        .getAlarmsList()
                        .contains(DispatchAlarm.DISPATCH_ALARM_DEAD_METERS))
                .isEqualTo(isExpected);
    }

    @ParameterizedTest
    @CsvSource({"half-zero, true", "field, false"})
    void raisesAlarmForMetersThatFailUnderTheFirstLeader(String variant, boolean isExpected) {
        ClosedLoop loop = startEvent(variant, 3000, 300_000, /* doMetersWorkAtFirst= */ true);
        loop.runUntil(2250);

        assertThat(ClosedLoop.getMeasurement(getEvent(loop))
                        .getAlarmsList()
                        .contains(DispatchAlarm.DISPATCH_ALARM_DEAD_METERS))
                .isEqualTo(isExpected);
    }

    @ParameterizedTest
    @CsvSource({"false, DISPATCH_ALARM_OFF_TARGET", "true, DISPATCH_ALARM_NO_REPORTED_LOAD"})
    void selectsNoThermostatWhenAllReportZero(boolean doMetersWorkAtFirst, DispatchAlarm expectedAlarm) {
        ClosedLoop loop = connectFleet("all-zero", DEVICE_COUNT, doMetersWorkAtFirst);
        loop.runUntil(60);
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 60, 3600));
        loop.runUntil(661);

        assertShedRatios(loop, 60, 660, 0, 1.05);
        assertThat(ClosedLoop.getMeasurement(getEvent(loop)).getAlarmsList()).contains(expectedAlarm);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void plansSameRoundAfterChangeOfLeaderWhileCommandsSettle(boolean hasHistory) {
        ClosedLoop loop = startEvent("field");
        if (hasHistory) {
            loop.regions.get("north").qualifyMeters();
        }
        loop.runUntil(100);
        LoopCell region = loop.regions.get("north");
        RoundEntry expected = region.planner.planRound(getEvent(loop), loop.getNowMillis(), 1);
        region.replaceLeader(false);

        assertThat(expected.getMeasurement().getSettlingWatts()).isGreaterThan(0.3 * TARGET_WATTS);
        RoundEntry.Builder actual = region.planner.planRound(getEvent(loop), loop.getNowMillis(), 2).toBuilder();
        if (!hasHistory) {
            // The margin for dead meters depends on which thermostats each node has seen running. No decision uses it.
            double expectedWatts = expected.getMeasurement().getUnobservedWatts();
            assertThat(actual.getMeasurement().getUnobservedWatts()).isCloseTo(expectedWatts, withinPercentage(1));
            actual.getMeasurementBuilder().setUnobservedWatts(expectedWatts);
        }
        assertThat(actual.build()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 1200})
    void takesOverEventFromRoundOfFirstRelease(int upgradeSeconds) {
        ClosedLoop loop = startEvent("field");
        loop.runUntil(upgradeSeconds);
        LoopCell region = loop.regions.get("north");
        RoundEntry.Builder round = region.planner.planRound(getEvent(loop), loop.getNowMillis(), 1).toBuilder();
        // Release 0.1.0 logged no curves, and predicted no settling.
        round.getControllerStateBuilder()
                .clearSettling()
                .clearLeadMillis()
                .clearAdjustmentWatts()
                .setPredictedWatts(round.getMeasurement().getShedWatts());
        region.applyRound(round.build());
        region.replaceLeader(true);
        loop.runUntil(upgradeSeconds + 601);

        assertShedRatios(loop, 60, upgradeSeconds + 600, 0, 1.05);
        assertShedRatios(loop, 360, upgradeSeconds + 600, 0.95, 1.05);
    }

    @Test
    void doesNotExtrapolateEarlyDriftOverDelayThatItLearnsLater() {
        ClosedLoop loop = startEvent("field");
        loop.runUntil(70);
        LoopCell region = loop.regions.get("north");
        RoundEntry.Builder round = region.planner.planRound(getEvent(loop), loop.getNowMillis(), 1).toBuilder();
        round.getControllerStateBuilder().setDriftWattsPerSecond(-0.003 * TARGET_WATTS);
        region.applyRound(round.build());
        loop.runUntil(601);

        assertShedRatios(loop, 60, 600, 0, 1.07);
    }

    @Test
    void movesNoShareBetweenRegionsWhileShedSettles() {
        var loop = new ClosedLoop(
                FieldFleet.createVariant("slow", 1), Map.of("north", 0.5, "south", 0.5), DEVICE_COUNT, 1);
        loop.runUntil(60);
        EventSpec.Builder spec = loop.createSpec("E1", 1, 60, 3600);
        double capacityWatts = loop.quoteCapacity(spec.build()).values().stream()
                .mapToDouble(quote -> quote.getCapacityWatts())
                .sum();
        loop.regions.get("north").isDeliveryStalled = true;
        loop.submitEvent(spec.setTargetWatts(Math.round(0.85 * capacityWatts)));
        loop.runUntil(150);
        loop.regions.get("north").isDeliveryStalled = false;
        loop.runUntil(360);

        assertThat(getEvent(loop).getSpec().getRevision()).isOne();
        assertThat(getEvent(loop).rounds())
                .allMatch(round -> round.measurement().getShortfallWatts() == 0);
    }

    private static ClosedLoop createLoop(String variant) {
        var loop = new ClosedLoop(FieldFleet.createVariant(variant, 1), ClosedLoop.ONE_REGION, DEVICE_COUNT, 1);
        loop.runUntil(60);
        return loop;
    }

    /** If the dead meters of {@code variant} work at first, selection takes their thermostats for verified. */
    private static ClosedLoop connectFleet(String variant, int deviceCount, boolean doMetersWorkAtFirst) {
        var loop = new ClosedLoop(FieldFleet.createVariant(variant, 1), ClosedLoop.ONE_REGION, deviceCount, 1);
        if (!doMetersWorkAtFirst) {
            return loop;
        }
        LoopCell region = loop.regions.get("north");
        region.haveMetersFailed = false;
        loop.runUntil(30);
        region.commitPresence();
        region.haveMetersFailed = true;
        return loop;
    }

    /** @param doMetersWorkAtFirst whether the faulty meters fail only after the first round */
    private static ClosedLoop startEvent(
            String variant, int deviceCount, double targetWatts, boolean doMetersWorkAtFirst) {
        ClosedLoop loop = connectFleet(variant, deviceCount, doMetersWorkAtFirst);
        LoopCell region = loop.regions.get("north");
        region.haveMetersFailed = !doMetersWorkAtFirst;
        loop.runUntil(60);
        loop.submitEvent(loop.createSpec("E1", targetWatts, 60, 3600));
        loop.runUntil(61);
        region.haveMetersFailed = true;
        return loop;
    }

    /** Returns a loop whose event began at 60 s. */
    private static ClosedLoop startEvent(String variant) {
        ClosedLoop loop = createLoop(variant);
        loop.submitEvent(loop.createSpec("E1", TARGET_WATTS, 60, 3600));
        return loop;
    }

    private static double sumControllableWatts(CellEvent event, RoaringBitmap devices) {
        Strata strata = Strata.fromDesign(event.design());
        return IntStream.range(0, strata.getStratumCount())
                .mapToDouble(i -> RoaringBitmap.andCardinality(devices, strata.getMembers(i))
                        * event.design().getStrata(i).getControllableWatts())
                .sum();
    }

    private static CellEvent getEvent(ClosedLoop loop) {
        return loop.regions.get("north").getEvent("E1");
    }

    /** Checks every sample of the true shed between two times, relative to {@link #TARGET_WATTS}. */
    private void assertShedRatios(
            ClosedLoop loop, int fromSeconds, int toSeconds, double minimumRatio, double maximumRatio) {
        DoubleSummaryStatistics ratios = IntStream.iterate(
                        fromSeconds, seconds -> seconds <= toSeconds, seconds -> seconds + ClosedLoop.SAMPLE_SECONDS)
                .mapToDouble(seconds -> loop.getSample(seconds).truth().shedWatts() / TARGET_WATTS)
                .summaryStatistics();
        String range = "from_s=%d to_s=%d minimum=%.3f maximum=%.3f"
                .formatted(fromSeconds, toSeconds, ratios.getMin(), ratios.getMax());
        printFigure(range);
        assertThat(ratios.getMin()).as(range).isGreaterThanOrEqualTo(minimumRatio - NOISE_RATIO);
        assertThat(ratios.getMax()).as(range).isLessThanOrEqualTo(maximumRatio + NOISE_RATIO);
    }

    private void printFigure(String figure) {
        if (System.getProperty(DEVICE_COUNT_PROPERTY) != null) {
            System.out.println(testName + " " + figure);
        }
    }
}
