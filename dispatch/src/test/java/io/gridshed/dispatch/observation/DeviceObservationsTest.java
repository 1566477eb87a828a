package io.gridshed.dispatch.observation;

import static io.gridshed.dispatch.observation.PowerMeasurement.packMeasurement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeviceObservationsTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    private final DeviceObservations observations = new DeviceObservations();

    @Test
    void distinguishesUnknownPowerFromZeroWatts() {
        observations.recordMeasurement(1, packMeasurement(0, 0, false), 0);

        assertThat(PowerMeasurement.getPowerWatts(observations.getMeasurement(1)))
                .isZero();
        assertThat(observations.getMeasurement(2)).isEqualTo(PowerMeasurement.UNKNOWN);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> PowerMeasurement.getPowerWatts(observations.getMeasurement(2)));
    }

    @Test
    void ignoresReorderedUpdates() {
        int deviceIndex = 4_999_999;
        long newest = packMeasurement(NOW_MILLIS, 100, true);
        observations.recordContact(deviceIndex, NOW_MILLIS);
        observations.recordConfirmation(deviceIndex, 9);
        observations.recordMeasurement(deviceIndex, newest, 9);

        observations.recordContact(deviceIndex, NOW_MILLIS - 1);
        observations.recordConfirmation(deviceIndex, 8);
        observations.recordMeasurement(deviceIndex, packMeasurement(NOW_MILLIS - 10, 5000, true), 9);
        observations.recordMeasurement(deviceIndex, packMeasurement(NOW_MILLIS + 500, 5000, false), 8);

        assertThat(observations.getLastHeardMillis(deviceIndex)).isEqualTo(NOW_MILLIS);
        assertThat(observations.getConfirmedIndex(deviceIndex)).isEqualTo(9);
        assertThat(observations.getMeasuredIndex(deviceIndex)).isEqualTo(9);
        assertThat(observations.getMeasurement(deviceIndex)).isEqualTo(newest);
    }

    /** A node that resumes from a pause dates an old report after the newer one that a digest then delivers. */
    @Test
    void replacesAMeasurementThatWasReceivedLaterUnderAnEarlierState() {
        long newest = packMeasurement(NOW_MILLIS, 100, true);

        observations.recordMeasurement(0, packMeasurement(NOW_MILLIS + 500, 5000, false), 8);
        observations.recordMeasurement(0, newest, 9);

        assertThat(observations.getMeasuredIndex(0)).isEqualTo(9);
        assertThat(observations.getMeasurement(0)).isEqualTo(newest);
    }

    @ParameterizedTest
    @CsvSource({"-5000,-5000,true", "7200,7200,false", "2147483647,2097151,false", "-2147483648,-2097151,true"})
    void packsTimePowerAndState(int powerWatts, int expectedWatts, boolean isCurtailed) {
        long measurement = packMeasurement(NOW_MILLIS + 19, powerWatts, isCurtailed);

        assertThat(PowerMeasurement.getTimeMillis(measurement)).isEqualTo(NOW_MILLIS + 10);
        assertThat(PowerMeasurement.getPowerWatts(measurement)).isEqualTo(expectedWatts);
        assertThat(PowerMeasurement.isCurtailed(measurement)).isEqualTo(isCurtailed);
    }

    @Test
    void rejectsNegativeDeviceIndex() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> observations.getConfirmedIndex(-1))
                .withMessageContaining("deviceIndex=-1");
    }
}
