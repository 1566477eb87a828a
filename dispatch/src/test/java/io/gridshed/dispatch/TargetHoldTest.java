package io.gridshed.dispatch;

import static io.gridshed.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.centerstate.CellShares;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Runs the planner on constant loads that obey at once, so that a count of devices is a shed. */
class TargetHoldTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final PlannerFixture region = new PlannerFixture();

    @Test
    void holdsARunningEventUntilAScheduledEmergencyBeginsAndThenHandsOver() {
        enrollDevices(200);
        region.dispatchEvent(region.createSpec("running", 90, 50));
        runRounds(2, 200);
        long startMillis = region.nowMillis + 125_000;

        region.dispatchEvent(region.createSpec("emergency", 90, 95).setStartMillis(startMillis));

        assertThat(runRounds(12, 200)).containsOnly(90);
        assertThat(getLastMeasurement("emergency").getUsedHoldoutCount()).isZero();
        assertThat(getLastMeasurement("emergency").getShortfallWatts()).isZero();
        region.nowMillis = startMillis;
        runDueRounds();
        assertThat(region.getEvent("emergency").assignedDevices().getCardinality())
                .isEqualTo(90);
    }

    @ParameterizedTest
    @ValueSource(ints = {97, 50})
    void handsOverWithoutABreakToAnEmergencyThatStartsAtTheEndUnderAProgramWithARest(int runningCount) {
        enrollDevices(200);
        putProgram(Program.newBuilder().setMinRestMillis(DAY_MILLIS));
        long startMillis = region.nowMillis + 400_000;
        region.dispatchEvent(region.createSpec("running", runningCount, 50).setEndMillis(startMillis));
        RoaringBitmap first = region.getEvent("running").assignedDevices();
        region.dispatchEvent(region.createSpec("emergency", 170, 95).setStartMillis(startMillis));

        for (int round = 0; round < 39; round++) {
            runRounds(1, 200);
            assertThat(first.stream()).allMatch(region::isCurtailed);
        }

        assertThat(runRounds(3, 200)).containsOnly(170);
        assertThat(region.getEvent("running").selectedDevices()).isEqualTo(first);
    }

    @Test
    void showsTheShortfallOfTwoScheduledEventsThatNeedTheSameBusyDevices() {
        enrollDevices(2000);
        region.dispatchEvent(region.createSpec("running", 1800, 50));
        long startMillis = region.nowMillis + 125_000;
        region.dispatchEvent(region.createSpec("higher", 1200, 80).setStartMillis(startMillis));
        region.dispatchEvent(region.createSpec("lower", 1200, 70).setStartMillis(startMillis));
        runRounds(3, 2000);

        assertThat(getLastMeasurement("lower").getShortfallWatts()).isGreaterThanOrEqualTo(400.0 * RATED_WATTS);
        assertThat(getLastMeasurement("higher").getShortfallWatts()).isZero();
        double capacityWatts = getLastMeasurement("lower").getCapacityWatts();

        runRounds(12, 2000);

        assertThat(region.getEvent("higher").assignedDevices().getCardinality()).isEqualTo(1200);
        assertThat(region.getEvent("lower").assignedDevices().getCardinality() * (double) RATED_WATTS)
                .isEqualTo(capacityWatts);
    }

    @ParameterizedTest
    @CsvSource({"-8000, 10", "30000, 20"})
    void showsTheCapacityOfAFullyUsedFeederThatItHasAtItsStart(long overlapMillis, int capacityCount) {
        region.enrollDevices(100, 100);
        region.advanceRound(100);
        long startMillis = region.nowMillis + 60_000;
        region.dispatchEvent(region.createSpec("running", 40, 30).setEndMillis(startMillis + overlapMillis));
        EventSpec.Builder later = region.createSpec("later", 25, 70).setStartMillis(startMillis);
        region.getEvent("running")
                .assignedDevices()
                .limit(20)
                .forEach((int deviceIndex) -> later.getScopeBuilder().addFeeders("f" + deviceIndex));
        assertThat(region.quoteCapacity(later).getCapacityWatts()).isEqualTo((double) capacityCount * RATED_WATTS);
        region.dispatchEvent(later);
        runRounds(3, 100);
        assertThat(getLastMeasurement("later").getCapacityWatts()).isEqualTo((double) capacityCount * RATED_WATTS);

        runRounds(4, 100);

        assertThat(region.getEvent("later").assignedDevices().getCardinality()).isEqualTo(capacityCount);
    }

    @Test
    void keepsItsDevicesForTheirWholeDurationLimitAfterAPostponement() {
        enrollDevices(200);
        putProgram(Program.newBuilder().setMaxEventDurationMillis(200_000));
        EventSpec.Builder spec = region.createSpec("E1", 50, 50).setStartMillis(region.nowMillis + 50_000);
        region.dispatchEvent(spec);
        region.dispatchEvent(spec.setRevision(2).setStartMillis(region.nowMillis + 200_000));
        runRounds(1, 200);
        region.commitConfirmations();

        assertThat(runRounds(33, 200).subList(18, 33)).containsOnly(50);
        assertThat(region.getEvent("E1").selectedDevices().getCardinality()).isEqualTo(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void handsOverToAnEmergencyAfterAnAmendMakesItsStartTheEndUnderAProgramWithARest(boolean amendsStart) {
        enrollDevices(200);
        putProgram(Program.newBuilder().setMinRestMillis(DAY_MILLIS).setMaxEventDurationMillis(1_800_000));
        long preemptionMillis = region.nowMillis + 100_000;
        EventSpec.Builder running =
                region.createSpec("running", 97, 50).setEndMillis(preemptionMillis + (amendsStart ? 0 : 100_000));
        region.dispatchEvent(running);
        EventSpec.Builder emergency =
                region.createSpec("emergency", 170, 95).setStartMillis(preemptionMillis + (amendsStart ? 100_000 : 0));
        region.dispatchEvent(emergency);
        runRounds(1, 200);
        CellEvent unamended = region.getEvent("emergency");
        long unamendedLogIndex = region.state.getAppliedIndex();
        region.dispatchEvent(
                amendsStart
                        ? emergency.setRevision(2).setStartMillis(preemptionMillis)
                        : running.setRevision(2).setEndMillis(preemptionMillis));

        assertThat(runRounds(12, 200).subList(8, 12)).containsOnly(170);
        CellEvent event = region.getEvent("emergency");
        long beginMillis = preemptionMillis - 20_000;
        assertThat(new CommandTimes(event).getBeginMillis(event.changes().getFirst()))
                .isEqualTo(beginMillis);
        assertThat(unamended.assignedDevices().stream().mapToObj(region.state.getShadows()::getDesiredState))
                .isNotEmpty()
                .allMatch(desired -> desired.notBeforeMillis() == beginMillis);
        assertThat(region.state.getLimitCohorts("emergency").lastKey()).isEqualTo(beginMillis + 1_800_000);
        assertThat(CommandTimes.getPlannedBeginMillis(
                        event.findAsOf(unamendedLogIndex).orElseThrow()))
                .isEqualTo(CommandTimes.getPlannedBeginMillis(unamended));
    }

    @ParameterizedTest
    @CsvSource({"0, 170", "86400000, 83"})
    void takesWhatTheProgramAllowsAndShowsTheRestAsShortfallAfterAnOutageAtAPreemption(
            long restMillis, int expectedCount) {
        enrollDevices(200);
        putProgram(Program.newBuilder().setMinRestMillis(restMillis));
        long startMillis = region.nowMillis + 100_000;
        region.dispatchEvent(region.createSpec("running", 97, 50).setEndMillis(startMillis));
        region.dispatchEvent(region.createSpec("emergency", 170, 95).setStartMillis(startMillis));
        runRounds(6, 200);
        region.nowMillis = startMillis + 30_000;
        region.planner = new RoundPlanner(region.readObservations(), DispatchSettings.DEFAULT);

        assertThat(runRounds(6, 200)).containsOnly(expectedCount);
        assertThat(getLastMeasurement("emergency").getShortfallWatts())
                .isEqualTo((170.0 - expectedCount) * RATED_WATTS);
    }

    @Test
    void rotatesNoDeviceEarlyAfterARaisedDurationLimitAndAChangeOfLeader() {
        enrollDevices(1000);
        putProgram(Program.newBuilder().setMaxEventDurationMillis(1_200_000));
        region.dispatchEvent(region.createSpec("E1", 200, 50));
        runRounds(60, 1000);
        putProgram(Program.newBuilder().setMaxEventDurationMillis(DAY_MILLIS));
        region.planner = new RoundPlanner(region.readObservations(), DispatchSettings.DEFAULT);

        runRounds(3, 1000);

        assertThat(region.getEvent("E1").selectedDevices().getCardinality()).isEqualTo(200);
    }

    @Test
    void returnsShareToARegionWhoseFirstRoundPrecededItsReportsOnceAnotherRegionIsShort() {
        region.enrollDevices(200, 1);
        EventSpec.Builder spec = region.createSpec("E1", 50, 50);
        region.dispatchEvent(spec);
        assertThat(rebalanceShare(50, 50, 200)).isZero();
        region.dispatchEvent(spec.setRevision(2).setTargetWatts(0));
        runRounds(2, 200);

        long shareWatts = rebalanceShare(0, 100, 60);

        assertThat(shareWatts).isGreaterThanOrEqualTo(40L * RATED_WATTS);
        region.dispatchEvent(spec.setRevision(3).setTargetWatts(shareWatts));
        assertThat(countCurtailedDevices()).isGreaterThanOrEqualTo(40);
    }

    @Test
    void handsOverAlthoughTheIdleDevicesThatTheEmergencySelectedAreOffline() {
        enrollDevices(200);
        region.dispatchEvent(region.createSpec("running", 97, 50));
        runRounds(2, 200);
        long startMillis = region.nowMillis + 185_000;
        region.dispatchEvent(region.createSpec("emergency", 90, 95).setStartMillis(startMillis));
        RoaringBitmap offline = region.getEvent("emergency").assignedDevices();
        assertThat(offline.getCardinality()).isBetween(1, 10);

        for (int round = 0; round < 18; round++) {
            region.advanceRound(0);
            IntStream.range(0, 200)
                    .filter(deviceIndex -> !offline.contains(deviceIndex))
                    .forEach(deviceIndex ->
                            region.reportPower(deviceIndex, region.isCurtailed(deviceIndex) ? 0 : RATED_WATTS));
            runDueRounds();
        }
        assertThat(getLastMeasurement("emergency").hasShedWatts()).isFalse();
        assertThat(getLastMeasurement("emergency").getShortfallWatts()).isLessThan(10.0 * RATED_WATTS);
        region.nowMillis = startMillis;
        runDueRounds();

        assertThat(region.getEvent("emergency").assignedDevices().getCardinality())
                .isEqualTo(90);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 70, 95})
    void quotesALaterEventWithTheHoldoutOfAnEventThatWillStillRun(int priority) {
        enrollDevices(300);
        region.dispatchEvent(region.createSpec("running", 140, 50));
        runRounds(2, 300);
        EventSpec.Builder later = region.createSpec("later", 70, priority).setStartMillis(region.nowMillis + 325_000);
        double forecastWatts = region.quoteCapacity(later).getCapacityWatts();

        runRounds(3, 300);

        assertThat(forecastWatts).isEqualTo(region.quoteCapacity(later).getCapacityWatts());
    }

    @ParameterizedTest
    @CsvSource({"100, 40, 10", "600, 200, 180", "600, 200, 90", "600, 200, 50", "600, 200, 10", "20000, 8000, 400"})
    void addsNothingAfterADecreaseHasReachedItsTarget(int deviceCount, int firstCount, int lowerCount) {
        enrollDevices(deviceCount);
        EventSpec.Builder spec = region.createSpec("E1", firstCount, 50);
        region.dispatchEvent(spec);
        runRounds(5, deviceCount);

        region.dispatchEvent(spec.setRevision(2).setTargetWatts((long) lowerCount * RATED_WATTS));

        List<Integer> counts = runRounds(30, deviceCount);
        double maximumCount = Math.max(1.1 * lowerCount, lowerCount + 1);
        assertThat(counts.stream().dropWhile(count -> count > maximumCount))
                .hasSizeGreaterThan(20)
                .allMatch(count -> count <= maximumCount && count >= 0.9 * lowerCount);
    }

    @Test
    void replacesDevicesThatLeaveTogetherOnce() {
        enrollDevices(600);
        region.dispatchEvent(region.createSpec("E1", 150, 50));
        runRounds(3, 600);

        region.applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("medical")
                        .addAllDeviceIds(region.getEvent("E1").assignedDevices().stream()
                                .limit(100)
                                .mapToObj(deviceIndex -> "d" + deviceIndex)
                                .toList())));

        assertThat(runRounds(6, 600)).allMatch(count -> count >= 148 && count <= 154);
    }

    @Test
    void keepsCountingDevicesThatConfirmAScheduledBeginAndFallSilent() {
        enrollDevices(600);
        region.dispatchEvent(region.createSpec("E1", 150, 50).setStartMillis(region.nowMillis + 150_000));
        runRounds(1, 600);

        assertThat(runRounds(20, 360).subList(14, 20)).allMatch(count -> count >= 148 && count <= 154);
    }

    @Test
    void releasesTheSilentDevicesThatItReplacesBeforeAScheduledBegin() {
        enrollDevices(600);
        region.dispatchEvent(region.createSpec("E1", 150, 50).setStartMillis(region.nowMillis + 150_000));

        assertThat(runRounds(20, 480).subList(14, 20)).allMatch(count -> count >= 148 && count <= 154);
    }

    @Test
    void replacesNoShedOfAStratumThatFallsSilentWithItsControls() {
        region.enrollDevices(700, 1);
        region.enrollDevices(300, (device, _) -> device.setDeviceType(DeviceType.WATER_HEATER.ordinal()));
        region.advanceRound(1000);
        region.dispatchEvent(region.createSpec("E1", 500, 50));
        runRounds(4, 1000);

        assertThat(runRounds(18, 700)).allMatch(count -> count <= 510);
    }

    @Test
    void selectsNoFurtherDeviceForATargetBetweenTwoCounts() {
        enrollDevices(200);
        region.dispatchEvent(region.createSpec("E1", 20, 50).setTargetWatts((long) (20.3 * RATED_WATTS)));

        assertThat(runRounds(30, 200)).containsOnly(21);
        assertThat(region.getEvent("E1").selectedDevices().getCardinality()).isEqualTo(21);
    }

    @Test
    void reportsAShortfallOnceTheCurtailmentsOfSilentDevicesHaveExpired() {
        enrollDevices(200);
        region.dispatchEvent(region.createSpec("E1", 50, 50));
        runRounds(2, 200);

        runRounds(30, 0);
        assertThat(getLastMeasurement("E1").getCapacityWatts()).isEqualTo(50.0 * RATED_WATTS);
        assertThat(getLastMeasurement("E1").getShortfallWatts()).isZero();

        runRounds(62, 0);
        assertThat(getLastMeasurement("E1").getCapacityWatts()).isZero();
        assertThat(getLastMeasurement("E1").getShortfallWatts()).isEqualTo(50.0 * RATED_WATTS);
    }

    @Test
    void replacesDevicesAheadOfTheDurationLimitThatTheyInherited() {
        enrollDevices(2000);
        putProgram(Program.newBuilder().setMaxEventDurationMillis(600_000));
        EventSpec.Builder first = region.createSpec("E1", 900, 50);
        region.dispatchEvent(first);
        runRounds(20, 2000);
        region.dispatchEvent(region.createSpec("E2", 300, 95));
        region.deliverSpec(first.setRevision(2).setIsCancelled(true));

        runRounds(42, 2000);

        assertThat(region.getEvent("E2").changes())
                .allMatch(change -> change.releasedDevices().getCardinality() <= 45)
                .noneMatch(change -> change.cause() == AssignmentCause.ASSIGNMENT_CAUSE_PROGRAM_LIMIT)
                .anyMatch(change -> !change.releasedDevices().isEmpty());
    }

    @Test
    void quotesALaterEventWithTheDevicesThatWillBeEligibleThen() {
        enrollDevices(200);
        long tomorrowMillis = region.nowMillis + DAY_MILLIS;
        putProgram(Program.newBuilder()
                .setMinRestMillis(DAY_MILLIS / 2)
                .setMaxEventsPerSeason(1)
                .setSeasonStartMillis(tomorrowMillis - DAY_MILLIS / 4));
        EventSpec.Builder tomorrow = region.createSpec("tomorrow", 90, 50)
                .setStartMillis(tomorrowMillis)
                .setEndMillis(tomorrowMillis + 600_000);
        double capacityWatts = region.quoteCapacity(tomorrow).getCapacityWatts();
        EventSpec.Builder today = region.createSpec("today", 180, 95);

        region.dispatchEvent(today);
        assertThat(region.quoteCapacity(tomorrow).getCapacityWatts()).isEqualTo(capacityWatts);
        region.deliverSpec(today.setRevision(2).setIsCancelled(true));
        assertThat(region.quoteCapacity(tomorrow).getCapacityWatts()).isEqualTo(capacityWatts);
        assertThat(region.quoteCapacity(region.createSpec("now", 90, 50)).getCapacityWatts())
                .isLessThan(capacityWatts / 5);

        region.dispatchEvent(tomorrow);
        assertThat(getLastMeasurement("tomorrow").getShortfallWatts()).isZero();
    }

    @Test
    void releasesReachableDevicesForALowerTargetWhileTheShedIsUnknown() {
        enrollDevices(1000);
        EventSpec.Builder spec = region.createSpec("E1", 400, 50);
        region.dispatchEvent(spec);
        runRounds(2, 1000);
        runRounds(8, 200);
        assertThat(getLastMeasurement("E1").hasShedWatts()).isFalse();

        region.dispatchEvent(spec.setRevision(2).setTargetWatts(360L * RATED_WATTS));

        assertThat(runRounds(3, 200)).containsOnly(360);
    }

    @Test
    void addsNoDeviceInTheLastSecondsOfAnEvent() {
        enrollDevices(200);
        region.dispatchEvent(region.createSpec("E1", 50, 50).setEndMillis(region.nowMillis + 10_500));
        region.applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("medical")
                        .addDeviceIds(
                                "d" + region.getEvent("E1").assignedDevices().first())));

        runRounds(1, 200);

        assertThat(region.getEvent("E1").selectedDevices().getCardinality()).isEqualTo(50);
    }

    @Test
    void takesDevicesThatALowerPriorityHasReleasedAndAddedAgainUnderAProgramWithARest() {
        putProgram(Program.newBuilder().setMinRestMillis(DAY_MILLIS));
        enrollDevices(100);
        region.dispatchEvent(region.createSpec("E1", 50, 10));
        RoaringBitmap devices = region.getEvent("E1").assignedDevices();
        changeAssignment(new RoaringBitmap(), devices);
        changeAssignment(devices, new RoaringBitmap());

        assertThat(region.dispatchEvent(region.createSpec("E2", 80, 100))).isGreaterThanOrEqualTo(80);
    }

    @Test
    void countsAStartThatEndedBeforeTheOriginalStartOfAnAdvancedEvent() {
        enrollDevices(100);
        EventSpec.Builder spec = region.createSpec("E1", 50, 50).setStartMillis(region.nowMillis + 290_000);
        region.dispatchEvent(spec);
        RoaringBitmap devices = region.getEvent("E1").assignedDevices();
        assertThat(devices).isNotEmpty().noneMatch(region::isCurtailed);
        region.deliverSpec(spec.setRevision(2).setStartMillis(region.nowMillis));
        changeAssignment(new RoaringBitmap(), devices);
        for (int startCount = 1; startCount < 3; startCount++) {
            changeAssignment(devices, new RoaringBitmap());
            changeAssignment(new RoaringBitmap(), devices);
        }

        runRounds(120, 100);

        assertThat(devices).noneMatch(region::isCurtailed);
    }

    @Test
    void holdsThePreviewedCapacityOfAnEventAsLongAsTheDurationLimit() {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(900_000));
        enrollChargers();

        assertPreviewHolds(region.createSpec("E1", 1, 50)
                .setEndMillis(region.nowMillis + 900_000)
                .setRestoreWindowMillis(120_000));
    }

    @Test
    void holdsThePreviewedCapacityOfAnEmergencyThatInheritsDurationLimits() {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(1_800_000));
        enrollChargers();
        region.dispatchEvent(region.createSpec("E1", 45, 50).setEndMillis(region.nowMillis + 1_600_000));
        runRounds(110, 100);

        assertPreviewHolds(region.createSpec("E2", 1, 95).setEndMillis(region.nowMillis + 1_300_000));
    }

    @Test
    void spreadsTheReturnsAtADurationLimitInsideTheRestoreWindow() {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(1_000_000));
        enrollChargers();
        long limitEndMillis = region.nowMillis + 1_000_000;
        region.dispatchEvent(region.createSpec("E1", 45, 50)
                .setEndMillis(region.nowMillis + 800_000)
                .setRestoreWindowMillis(500_000));
        runRounds(80, 100);
        while (region.nowMillis < limitEndMillis - 10_000) {
            region.advanceRound(100);
            RoundEntry entry = region.planner.measureRebound(region.getEvent("E1"), region.nowMillis);
            assertThat(Bitmaps.decodeBitmap(entry.getReleasedDevices())).hasSizeLessThan(12);
            region.applyRound(entry);
        }

        assertThat(region.getEvent("E1").assignedDevices())
                .filteredOn(
                        deviceIndex -> region.state.getShadows().getCurtailmentEndMillis(deviceIndex) == limitEndMillis)
                .hasSizeLessThan(12);
    }

    @Test
    void showsNoShortfallFromTodaysEventForAnEventThatWasPostponedAfterItsSelection() {
        enrollChargers();
        EventSpec.Builder spec = region.createSpec("E1", 40, 50).setStartMillis(region.nowMillis + 200_000);
        region.dispatchEvent(spec);
        region.dispatchEvent(spec.setRevision(2)
                .setStartMillis(region.nowMillis + DAY_MILLIS)
                .setEndMillis(region.nowMillis + DAY_MILLIS + 3_600_000));
        runRounds(2, 100);
        region.commitConfirmations();
        region.dispatchEvent(region.createSpec("E2", 45, 50));
        runRounds(2, 100);

        region.dispatchEvent(spec.setRevision(3).setTargetWatts(42L * RATED_WATTS));

        assertThat(getLastMeasurement("E1").getShortfallWatts()).isZero();
    }

    /** Applies a round of E1 with these changes, one round interval later, in a fleet of 100 devices. */
    private void changeAssignment(RoaringBitmap added, RoaringBitmap released) {
        region.advanceRound(100);
        region.applyRound(region.planRound("E1").toBuilder()
                .setAddedDevices(Bitmaps.encodeBitmap(added))
                .setReleasedDevices(Bitmaps.encodeBitmap(released))
                .build());
    }

    /** Enrolls 100 devices of a type whose expected shed does not decay. */
    private void enrollChargers() {
        region.enrollDevices(
                100, (device, _) -> device.setProgram("summer").setDeviceType(DeviceType.EV_CHARGER.ordinal()));
        region.advanceRound(100);
    }

    /** Runs {@code spec} at 90% of its previewed capacity, of which 85% must be curtailed in every round. */
    private void assertPreviewHolds(EventSpec.Builder spec) {
        long targetCount =
                (long) (0.9 * region.quoteCapacity(spec).getPlan().getSustainedCapacityWatts() / RATED_WATTS);
        region.dispatchEvent(spec.setTargetWatts(targetCount * RATED_WATTS));
        int roundCount = (int) ((spec.getEndMillis() - region.nowMillis)
                / DispatchSettings.DEFAULT.roundInterval().toMillis());

        assertThat(Collections.min(runRounds(roundCount - 1, 100))).isGreaterThanOrEqualTo((int) (0.85 * targetCount));
    }

    /** Returns this region's new share of E1 beside one other region. The arguments are device counts. */
    private long rebalanceShare(long shareCount, long otherShareCount, double otherCapacityCount) {
        var load = new CellShares.RegionLoad(
                shareCount * RATED_WATTS,
                getLastMeasurement("E1").getCapacityWatts(),
                getLastMeasurement("E1").getCapacityWatts(),
                0,
                true);
        var other = new CellShares.RegionLoad(
                otherShareCount * RATED_WATTS,
                otherCapacityCount * RATED_WATTS,
                otherCapacityCount * RATED_WATTS,
                0,
                true);
        return CellShares.rebalanceShares(Map.of("north", load, "south", other))
                .orElseThrow()
                .get("north");
    }

    private void putProgram(Program.Builder program) {
        region.applyChange(RegistryChange.newBuilder().setPutProgram(program.setName("summer")));
    }

    private void enrollDevices(int deviceCount) {
        region.enrollDevices(deviceCount, (device, _) -> device.setProgram("summer"));
        region.advanceRound(deviceCount);
    }

    /** Returns the number of curtailed devices after each round interval. */
    private List<Integer> runRounds(int roundCount, int reportingCount) {
        List<Integer> counts = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            region.advanceRound(reportingCount);
            runDueRounds();
            counts.add(countCurtailedDevices());
        }
        return counts;
    }

    private void runDueRounds() {
        for (CellEvent event : region.state.getEvents()) {
            if (RoundSchedule.isRoundDue(event, region.nowMillis, DispatchSettings.DEFAULT)) {
                region.runRound(event.getEventId());
            }
        }
    }

    private int countCurtailedDevices() {
        return (int) IntStream.range(0, region.state.getRegistry().getDeviceCount())
                .filter(region::isCurtailed)
                .count();
    }

    private RoundMeasurement getLastMeasurement(String eventId) {
        return region.getEvent(eventId).rounds().getLast().measurement();
    }
}
