package io.gridshed.settlement.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.InMemoryResult;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An event from 16:50 to 17:10, on a grid of 300 s. Device 0 sheds 50 Wh per interval, and device 1 is its control. */
class LongRowTest {
    private static final VerificationParameters PARAMETERS = new VerificationParameters(
            BaselineMethod.CONTROL_GROUP,
            Instant.parse("2026-08-14T16:50:00Z"),
            Instant.parse("2026-08-14T17:10:00Z"),
            300,
            ZoneOffset.UTC,
            List.of(),
            List.of(),
            0,
            1);

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "6, 1", "12, 1", "3, 3", "6, 6", "12, 3", "12, 12"})
    void verifiesAllOfTheShedOnTheDevicesOwnGrid(int treatedIntervalCount, int controlIntervalCount) {
        InMemoryResult result =
                verifyDevices(createReadings(0, treatedIntervalCount, 7), createReadings(1, controlIntervalCount, 7));

        ResultRow row = result.rows().getFirst();
        assertThat(row.shedWh()).isEqualTo(200);
        assertThat(row.flags().contains(ResultFlag.EXTENDED_WINDOW)).isEqualTo(treatedIntervalCount > 1);
        assertThat(Objects.requireNonNull(result.summary().computeTotals().coverage())
                        .measuredIntervalCount())
                .isEqualTo(4);
        assertThat(Objects.requireNonNull(result.summary().summarizeIntervals()).shedWh())
                .startsWith(50L, 50L, 50L, 50L, 0L);
    }

    @Test
    void comparesADeviceWithoutControlsAndHistoryWithTheRowsBeforeTheEvent() {
        ResultRow row = verifyDevices(createReadings(0, 6, 0)).rows().getFirst();

        assertThat(row.shedWh()).isEqualTo(200);
        assertThat(row.flags()).contains(ResultFlag.METER_BEFORE);
    }

    /** Device 0 has hourly rows, and is off from 16:00 to 18:00. Its baseline is 300 Wh per interval. */
    @Test
    @ExpectedToFail(value = "A long row counts whole if it overlaps the window", withExceptions = AssertionError.class)
    void verifiesNoMoreShedThanTheBaselineOfTheWindow() {
        var readings = new DeviceReadings.Builder();
        for (int start = -22; start < 26; start += 12) {
            int wattHours = start == -10 || start == 2 ? 0 : 12 * 300;
            readings.acceptReading(start, wattHours, ReadingFlags.addIntervalCount(ReadingFlags.PRESENT, 12));
        }

        ResultRow row = verifyDevices(readings.buildReadings(0), createReadings(1, 12, 0))
                .rows()
                .getFirst();

        assertThat(row.shedWh()).isLessThanOrEqualTo(4 * 300);
    }

    /** Device 0 has rows of 4 intervals. It sheds in the window and its overrun, and takes 20 Wh more in each later interval. */
    @ParameterizedTest
    @CsvSource({"1, 200", "2, 260", "4, 400", "5, 400"})
    void settlesARowAfterTheWindowOnlyIfAnOverrunCoversHalfOfIt(int overrunCount, long expectedShedWh) {
        var readings = new DeviceReadings.Builder();
        for (int start = -20; start < 24; start += 4) {
            int wattHours = IntStream.range(start, start + 4)
                    .map(offset -> offset < 0 ? 300 : offset < 4 + overrunCount ? 250 : 320)
                    .sum();
            readings.acceptReading(start, wattHours, ReadingFlags.addIntervalCount(ReadingFlags.PRESENT, 4));
        }
        var overrun = new IntervalShare(4, 4 + overrunCount, 1, 1, IntervalShare.CURTAILED_WINDOW_PRECEDENCE);
        var treated = new Participant(
                "d0",
                0,
                "",
                "",
                "thermostat",
                0,
                true,
                "",
                List.of(),
                "metered",
                0,
                List.of(overrun),
                List.of(),
                null,
                "",
                List.of(),
                /* ineligible= */ null);

        InMemoryResult result = InMemoryResult.computeResult(
                PARAMETERS,
                List.of(treated, Participant.createUnregistered("d1", 1, "thermostat", 0, false)),
                new InMemoryReadings(List.of(readings.buildReadings(0), createReadings(1, 1, 0))));

        assertThat(result.rows().getFirst().shedWh()).isEqualTo(expectedShedWh);
    }

    private static InMemoryResult verifyDevices(DeviceReadings... devices) {
        return InMemoryResult.computeResult(
                PARAMETERS,
                Stream.of(devices)
                        .map(DeviceReadings::deviceIndex)
                        .map(index -> Participant.createUnregistered("d" + index, index, "thermostat", 0, index == 0))
                        .toList(),
                new InMemoryReadings(List.of(devices)));
    }

    /** Returns rows from 15:00 to 19:00 of a load that rises by {@code slopeWh} per interval. */
    private static DeviceReadings createReadings(int deviceIndex, int intervalCount, int slopeWh) {
        var readings = new DeviceReadings.Builder();
        for (int start = -22; start < 26; start += intervalCount) {
            int wattHours = IntStream.range(start, start + intervalCount)
                    .map(offset -> 300 + slopeWh * offset - (deviceIndex == 0 && offset >= 0 && offset < 4 ? 50 : 0))
                    .sum();
            readings.acceptReading(
                    start, wattHours, ReadingFlags.addIntervalCount(ReadingFlags.PRESENT, intervalCount));
        }
        return readings.buildReadings(deviceIndex);
    }
}
