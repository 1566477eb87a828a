package io.gridshed.connector.ocpp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResumeTrackerTest {
    @ParameterizedTest
    @CsvSource({"1020, 7200, false", "1010, 7200, true", "1020, 20, true"})
    void skipsAnAttemptOnlyWhileThePowerAndTheRegisterShowCharging(
            long lastEnergyWattHours, int lastPowerWatts, boolean isExpectedDue) {
        var outlet = new OutletMeter();
        outlet.recordReport(
                new ChargerReport(
                        1,
                        ChargerReport.OutletState.SUSPENDED_BY_CHARGER,
                        List.of(),
                        null,
                        /* endsTransaction= */ false),
                0);
        var tracker = new ResumeTracker(outlet, 0);

        tracker.recordSample(new MeterSample(5000, 1000, 7200, List.of()), 5000);
        tracker.recordSample(new MeterSample(10_000, 1010, 7200, List.of()), 10_000);
        tracker.recordSample(new MeterSample(15_000, lastEnergyWattHours, lastPowerWatts, List.of()), 15_000);

        assertThat(tracker.isAttemptDue(15_000)).isEqualTo(isExpectedDue);
    }
}
