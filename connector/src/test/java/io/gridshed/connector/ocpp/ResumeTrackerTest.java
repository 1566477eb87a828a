package io.gridshed.connector.ocpp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResumeTrackerTest {
    @ParameterizedTest
    @CsvSource({"1020, 7200, false", "1010, 7200, true", "1020, 20, true"})
    void skipsAnAttemptOnlyWhileThePowerAndTheRegisterShowCharging(
            long lastEnergyWattHours, int lastPowerWatts, boolean isExpectedDue) {
        ResumeTracker tracker = createSuspendedTracker();

        tracker.recordSample(new MeterSample(5000, 1000, 7200, List.of()), 5000);
        tracker.recordSample(new MeterSample(10_000, 1010, 7200, List.of()), 10_000);
        tracker.recordSample(new MeterSample(15_000, lastEnergyWattHours, lastPowerWatts, List.of()), 15_000);

        assertThat(tracker.isAttemptDue(15_000)).isEqualTo(isExpectedDue);
    }

    @Test
    @ExpectedToFail(value = "Only a measured power contradicts a delayed state", withExceptions = AssertionError.class)
    void skipsAnAttemptWhileTheRegisterOfAChargerWithoutAMeasuredPowerRises() {
        ResumeTracker tracker = createSuspendedTracker();

        // 10 Wh in 5 s are 7,200 W.
        for (int index = 1; index <= 12; index++) {
            long timeMillis = index * 5000L;
            tracker.recordSample(
                    new MeterSample(timeMillis, 1000 + 10L * index, MeterSample.UNKNOWN, List.of()), timeMillis);
        }

        assertThat(tracker.isAttemptDue(60_000)).isFalse();
    }

    private static ResumeTracker createSuspendedTracker() {
        var outlet = new OutletMeter();
        outlet.recordReport(
                new ChargerReport(
                        1,
                        ChargerReport.OutletState.SUSPENDED_BY_CHARGER,
                        List.of(),
                        null,
                        /* endsTransaction= */ false),
                0);
        return new ResumeTracker(outlet, 0);
    }
}
