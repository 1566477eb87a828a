package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FeederLimits;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.plan.FeederExcess;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The region has five equal feeders. The limit of {@code f0} is so low that its excess is nearly its rebound. */
class FeederShareTest {
    private static final int DEVICE_COUNT = 5000;
    private static final long HOUR_MILLIS = 3_600_000;

    private final PlannerFixture region = new PlannerFixture();

    @BeforeEach
    void enrollDevices() {
        region.enrollDevices(DEVICE_COUNT, 5);
        region.advanceRound(DEVICE_COUNT);
        putLimit(1);
    }

    @Test
    void plansTheWholeReboundForTheOnlyFeederOfAnAmendedScope() {
        EventSpec.Builder spec = region.createSpec("E1", 200, 50);
        region.dispatchEvent(spec);
        region.advanceRound(DEVICE_COUNT);

        spec.setRevision(2).getScopeBuilder().addFeeders("f0");
        region.dispatchEvent(spec);

        ReturnForecast forecast = region.getEvent("E1").controllerState().getReturnForecast();
        assertThat(getExcessWatts(forecast)).isGreaterThan(forecast.getPeakReboundWatts() * 9 / 10);
    }

    @Test
    void plansMoreOfTheReboundForTheLeastUsedFeeder() {
        long uniformWatts = quoteExcessWatts(region.createSpec("E2", 200, 50));
        EventSpec.Builder earlier = region.createSpec("E1", 3400, 95)
                .setEndMillis(region.nowMillis + 20_000)
                .setRestoreWindowMillis(0);
        earlier.getScopeBuilder()
                .addFeeders("f1")
                .addFeeders("f2")
                .addFeeders("f3")
                .addFeeders("f4");
        region.dispatchEvent(earlier);
        for (int round = 0; round < 30; round++) {
            region.advanceRound(DEVICE_COUNT);
            region.commitConfirmations();
        }

        assertThat(quoteExcessWatts(region.createSpec("E2", 200, 50))).isGreaterThan(2 * uniformWatts);
    }

    @Test
    void comparesTheReboundWithTheRegionsPartOfALimit() {
        EventSpec.Builder spec = region.createSpec("E1", 200, 50);
        putLimit(quoteExcessWatts(spec) * 3 / 2);
        assertThat(quoteExcessWatts(spec)).isZero();

        spec.getFeederFractionsBuilder().putFractions("f0", 0.5);

        assertThat(quoteExcessWatts(spec)).isPositive();
    }

    @Test
    void showsTheExcessOfDevicesThatAllReachTheirDurationLimitBeforeTheEnd() {
        enrollLimitedDevices();
        EventSpec.Builder spec = createLimitedSpec();

        ReturnForecast quoted = region.quoteCapacity(spec).getPlan().getReturnForecast();
        region.dispatchEvent(spec);
        while (region.nowMillis < spec.getEndMillis() - 5 * 60_000) {
            region.advanceRound(DEVICE_COUNT + 500);
            region.commitConfirmations();
            region.runRound("E1");
        }

        assertThat(region.getEvent("E1").assignedDevices().isEmpty()).isTrue();
        assertThat(List.of(quoted, region.getEvent("E1").controllerState().getReturnForecast()))
                .allSatisfy(forecast -> {
                    assertThat(forecast.getPeakReboundWatts()).isGreaterThan(10_000);
                    assertThat(getExcessWatts(forecast)).isGreaterThan(forecast.getPeakReboundWatts() * 9 / 10);
                });
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 0.4})
    void needsNoLongerWindowIfAllDevicesReachTheirDurationLimitBeforeTheEnd(double loadRatio) {
        enrollLimitedDevices();
        reportLoadRatio(loadRatio);
        EventSpec.Builder spec = createLimitedSpec().setRestoreWindowMillis(360_000);

        assertThat(quoteWindowMillis(spec)).isZero();
        assertThat(quoteExcessWatts(spec)).isGreaterThan(10_000);
    }

    @Test
    @ExpectedToFail(
            value = "Feeders divide the rebound by the curtailed devices alone, if there are any",
            withExceptions = AssertionError.class)
    void showsTheExcessOfReleasedDevicesWhileAnotherFeederHasCurtailedDevices() {
        enrollLimitedDevices();
        region.applyChange(
                RegistryChange.newBuilder().setPutProgram(Program.newBuilder().setName("unlimited")));
        region.enrollDevices(
                10,
                (device, _) -> device.setFeeder("f1")
                        .setProgram("unlimited")
                        .setDeviceType(DeviceType.WATER_HEATER.ordinal()));
        region.advanceRound(DEVICE_COUNT + 510);
        EventSpec.Builder spec = createLimitedSpec();
        spec.getScopeBuilder().addPrograms("unlimited");

        ReturnForecast forecast = region.quoteCapacity(spec).getPlan().getReturnForecast();

        assertThat(getExcessWatts(forecast)).isGreaterThan(forecast.getPeakReboundWatts() / 2);
    }

    @Test
    void listsTheExcessOfEveryFeeder() {
        region.enrollDevices(1400, (device, deviceIndex) -> device.setFeeder("g" + deviceIndex % 14));
        region.advanceRound(DEVICE_COUNT + 1400);
        FeederLimits.Builder limits = FeederLimits.newBuilder();
        IntStream.range(0, 14).forEach(index -> limits.putMaxReboundWatts("g" + index, 1));
        region.applyChange(RegistryChange.newBuilder().setPutFeederLimits(limits));

        region.dispatchEvent(region.createSpec("E1", 2000, 50));

        assertThat(region.getEvent("E1").controllerState().getReturnForecast().getFeederExcessesList())
                .extracting(FeederExcess::getFeeder)
                .containsAll(limits.getMaxReboundWattsMap().keySet());
    }

    @Test
    void dividesALimitBetweenScheduledEventsByTheirTargets() {
        EventSpec.Builder spec = createScheduledSpec("E2", 200, 1);
        long limitWatts = putSufficientLimit(spec);
        long slackWatts = limitWatts / 3;

        region.dispatchEvent(createScheduledSpec("E1", 600, 1));

        assertThat(region.getEvent("E1").selectedDevices().isEmpty()).isTrue();
        assertThat(quoteExcessWatts(spec)).isCloseTo(limitWatts * 3 / 4 - slackWatts, withinPercentage(15));
    }

    @Test
    void showsTheExcessThatALaterCreationCausesInAScheduledEvent() {
        EventSpec.Builder spec = createScheduledSpec("E1", 200, 1);
        var _ = putSufficientLimit(spec);
        region.dispatchEvent(spec);

        region.dispatchEvent(createScheduledSpec("E2", 200, 1));
        while (!RoundSchedule.isRoundDue(region.getEvent("E1"), region.nowMillis, DispatchSettings.DEFAULT)) {
            region.advanceRound(DEVICE_COUNT);
        }
        region.runRound("E1");

        assertThat(getExcessWatts(region.getEvent("E1").controllerState().getReturnForecast()))
                .isPositive();
    }

    @Test
    @ExpectedToFail(
            value = "A quote omits the excess that it causes in another event",
            withExceptions = AssertionError.class)
    void quotesTheExcessThatAnEarlierEndCausesInAnotherEvent() {
        EventSpec.Builder other = createScheduledSpec("E1", 200, 1);
        var _ = putSufficientLimit(other);
        region.dispatchEvent(other);

        EventSpec.Builder spec = createScheduledSpec("E2", 200, 1);
        spec.setEndMillis(spec.getEndMillis() - 60_000);

        assertThat(quoteExcessWatts(spec)).isPositive();
    }

    @Test
    void dividesALimitWithAnEventBeforeItsFirstRound() {
        EventSpec.Builder spec = createScheduledSpec("E2", 200, 1);
        var _ = putSufficientLimit(spec);

        region.deliverSpec(createScheduledSpec("E1", 200, 1));

        assertThat(quoteExcessWatts(spec)).isPositive();
    }

    @Test
    void dividesALimitWithALaterOccurrence() {
        EventSpec.Builder spec = createScheduledSpec("E2", 200, 24);
        var _ = putSufficientLimit(spec);

        region.dispatchEvent(createDailySpec("E1"));

        assertThat(quoteExcessWatts(spec)).isPositive();
    }

    @Test
    void givesNoPartOfALimitToAnEventOfAnotherTimeOrFeederOrToACancelledOne() {
        EventSpec.Builder spec = createScheduledSpec("E2", 200, 12);
        var _ = putSufficientLimit(spec);

        region.dispatchEvent(createScheduledSpec("earlier", 600, 1));
        region.dispatchEvent(createScheduledSpec("later", 600, 24));
        EventSpec.Builder elsewhere = createScheduledSpec("elsewhere", 600, 12);
        elsewhere.getScopeBuilder().addFeeders("f1");
        region.dispatchEvent(elsewhere);
        EventSpec.Builder cancelled = createScheduledSpec("cancelled", 600, 12);
        region.dispatchEvent(cancelled);
        region.deliverSpec(cancelled.setRevision(2).setIsCancelled(true));

        assertThat(quoteExcessWatts(spec)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesALimitToAnEventThatEndsAfterTheReboundOfAnotherHasDecayed(boolean hasSelection) {
        reportLoadRatio(0.4);
        EventSpec.Builder spec = createScheduledSpec("E2", 200, 5).setRestoreWindowMillis(360_000);
        putLimitWithoutWindow(spec);

        int startHour = hasSelection ? 0 : 1;
        region.dispatchEvent(createScheduledSpec("E1", 1000, startHour)
                .setEndMillis(region.nowMillis + 2 * HOUR_MILLIS)
                .setRestoreWindowMillis(3 * HOUR_MILLIS / 2));
        reportLoadRatio(0.4);
        region.runRound("E1");

        assertThat(region.getEvent("E1").selectedDevices().isEmpty()).isNotEqualTo(hasSelection);
        assertThat(quoteWindowMillis(spec)).isZero();
        assertThat(quoteExcessWatts(spec)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0.4, 0", "0.4, 20", "0.8, 120"})
    void dividesALimitWithAnEarlierEventThatStillRebounds(double loadRatio, int minutesAfterHardEnd) {
        reportLoadRatio(loadRatio);
        long hardEndMillis = region.nowMillis + 2 * HOUR_MILLIS;
        long endMillis = hardEndMillis + 60_000L * minutesAfterHardEnd;
        EventSpec.Builder spec = region.createSpec("E2", 200, 50)
                .setStartMillis(endMillis - HOUR_MILLIS)
                .setEndMillis(endMillis);
        putLimitWithoutWindow(spec);

        region.dispatchEvent(createScheduledSpec("E1", 600, 1));

        assertThat(quoteWindowMillis(spec)).isPositive();
    }

    @Test
    void doesNotDivideALimitBetweenAnEventAndItsOwnLaterPlan() {
        EventSpec.Builder spec = createDailySpec("E1");
        var _ = putSufficientLimit(spec);

        region.dispatchEvent(spec);
        region.advanceRound(DEVICE_COUNT);
        region.runRound("E1");

        assertThat(getExcessWatts(region.getEvent("E1").controllerState().getReturnForecast()))
                .isZero();
    }

    @Test
    @ExpectedToFail(value = "An event is not planned in a gap", withExceptions = AssertionError.class)
    void showsTheExcessOverALimitThatIsImportedInAGap() {
        EventSpec.Builder spec = createDailySpec("E1");
        var _ = putSufficientLimit(spec);
        region.dispatchEvent(spec);
        region.nowMillis += 6 * HOUR_MILLIS;

        putLimit(1);
        for (int round = 0; round < 60; round++) {
            region.advanceRound(DEVICE_COUNT);
            if (RoundSchedule.isRoundDue(region.getEvent("E1"), region.nowMillis, DispatchSettings.DEFAULT)) {
                region.runRound("E1");
            }
        }

        assertThat(getExcessWatts(region.getEvent("E1").controllerState().getReturnForecast()))
                .isPositive();
    }

    /** Enrolls 500 devices on {@code f0} in the program {@code limited}, whose duration limit is 50 minutes. */
    private void enrollLimitedDevices() {
        region.applyChange(RegistryChange.newBuilder()
                .setPutProgram(Program.newBuilder().setName("limited").setMaxEventDurationMillis(50 * 60_000)));
        region.enrollDevices(500, (device, _) -> device.setFeeder("f0").setProgram("limited"));
        region.advanceRound(DEVICE_COUNT + 500);
    }

    /** Returns an event whose target exceeds the capacity of the program {@code limited}. */
    private EventSpec.Builder createLimitedSpec() {
        EventSpec.Builder spec = region.createSpec("E1", 5000, 50);
        spec.getScopeBuilder().addPrograms("limited");
        return spec;
    }

    private EventSpec.Builder createScheduledSpec(String eventId, int deviceCount, int startHour) {
        return region.createSpec(eventId, deviceCount, 50)
                .setStartMillis(region.nowMillis + startHour * HOUR_MILLIS)
                .setEndMillis(region.nowMillis + (startHour + 1) * HOUR_MILLIS);
    }

    /** Returns an event with an occurrence now, and one in 24 hours. */
    private EventSpec.Builder createDailySpec(String eventId) {
        long secondMillis = region.nowMillis + 24 * HOUR_MILLIS;
        return region.createSpec(eventId, 200, 50)
                .setTotalTargetWatts(1)
                .addSteps(EventSteps.createStep(region.nowMillis, region.nowMillis + HOUR_MILLIS, 1))
                .addSteps(EventSteps.createStep(region.nowMillis + HOUR_MILLIS, secondMillis, 0))
                .addSteps(EventSteps.createStep(secondMillis, secondMillis + HOUR_MILLIS, 1))
                .setEndMillis(secondMillis + HOUR_MILLIS);
    }

    /** Sets the limit of {@code f0} to 1.5 times the rebound of {@code spec}, and returns it. */
    private long putSufficientLimit(EventSpec.Builder spec) {
        long limitWatts = quoteExcessWatts(spec) * 3 / 2;
        putLimit(limitWatts);
        assertThat(quoteExcessWatts(spec)).isZero();
        return limitWatts;
    }

    private void reportLoadRatio(double loadRatio) {
        region.advanceRound(0);
        IntStream.range(0, region.state.getRegistry().getDeviceCount())
                .forEach(index -> region.reportPower(index, (int) (loadRatio * PlannerFixture.RATED_WATTS)));
    }

    /** Sets the limit of {@code f0} to between 1.2 and 1.32 times the lowest that needs no longer window for {@code spec}. */
    private void putLimitWithoutWindow(EventSpec.Builder spec) {
        long limitWatts = quoteExcessWatts(spec) / 2;
        do {
            limitWatts = limitWatts * 11 / 10;
            putLimit(limitWatts);
        } while (quoteWindowMillis(spec) > 0);
        putLimit(limitWatts * 12 / 10);
    }

    private long quoteWindowMillis(EventSpec.Builder spec) {
        return region.quoteCapacity(spec).getPlan().getReturnForecast().getReboundWindowMillis();
    }

    private long quoteExcessWatts(EventSpec.Builder spec) {
        return getExcessWatts(region.quoteCapacity(spec).getPlan().getReturnForecast());
    }

    private static long getExcessWatts(ReturnForecast forecast) {
        return forecast.getFeederExcessesList().stream()
                .mapToLong(FeederExcess::getExcessWatts)
                .sum();
    }

    private void putLimit(long watts) {
        region.applyChange(RegistryChange.newBuilder()
                .setPutFeederLimits(FeederLimits.newBuilder().putMaxReboundWatts("f0", watts)));
    }
}
