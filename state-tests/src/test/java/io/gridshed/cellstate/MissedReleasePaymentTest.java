package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.Rate;
import io.gridshed.settlement.payments.EventEntitlements;
import io.gridshed.settlement.payments.HomeMeasurements;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.HomeParticipants;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

/**
 * Device 0 is paid from its own meter and misses a release, and device 1 is paid from the revenue meter of the same home. Each sheds
 * 60 Wh in a curtailed minute. An interval is one minute, and the revenue meter's rows have six.
 */
class MissedReleasePaymentTest {
    private static final int ROW_MINUTES = 6;

    private final CellFixture region = CellFixture.createRegion(1, 2);

    /** An amend releases the devices from {@code releaseMinute} on, until the end or for a gap until minute 18. */
    @ParameterizedTest
    @CsvSource({
        "true, 6, 6", "true, 6, 8", "true, 6, 10", "true, 4, 10", "true, 4, 6", "true, 4, 8",
        "false, 6, 6", "false, 6, 8", "false, 6, 10", "false, 4, 10", "false, 4, 6", "false, 4, 8"
    })
    void paysEachProgramItsOwnShed(boolean hasGap, int releaseMinute, int confirmationMinute) {
        runEvent(hasGap, releaseMinute, confirmationMinute);
        IntUnaryOperator storageWh = minute -> computeLoadWh(minute, confirmationMinute, hasGap);
        IntUnaryOperator coolingWh = minute -> computeLoadWh(minute, releaseMinute, hasGap);
        VerificationParameters parameters = region.createParameters("A", BaselineMethod.CONTROL_GROUP, 60);
        InMemoryResult devices = InMemoryResult.computeResult(
                parameters,
                region.listParticipants("A", BaselineMethod.CONTROL_GROUP, 60),
                new InMemoryReadings(List.of(createReadings(0, 1, storageWh), createReadings(1, 1, coolingWh))));
        VerificationParameters homeParameters = createPremisesParameters(parameters);
        InMemoryResult premises = InMemoryResult.computeResult(
                homeParameters,
                new HomeParticipants(
                                region.getEvent("A"),
                                List.of(),
                                region.state.getRegistry(),
                                homeParameters,
                                List.of(),
                                _ -> List.of(),
                                (_, _, _) -> null)
                        .listParticipants(0, List.of()),
                new InMemoryReadings(List.of(createReadings(
                        0, ROW_MINUTES, minute -> storageWh.applyAsInt(minute) + coolingWh.applyAsInt(minute)))));

        var measurements = new HomeMeasurements(
                List.of(
                        Rate.newBuilder().setProgram("storage").build(),
                        Rate.newBuilder()
                                .setProgram("standard")
                                .setIsPremisesSource(true)
                                .build()),
                "default");
        for (ResultRow row : encodeAndDecodeRows(devices)) {
            measurements.createAttributor().addDeviceRow(row, row.participant().program(), /* isMeasured= */ true);
            measurements
                    .createAttributor()
                    .addMissedRelease(row, row.participant().program(), parameters);
        }
        ResultRow home = encodeAndDecodeRows(premises).getFirst();
        measurements.createAttributor().addPremisesRow(home, "storage", /* isMeasured= */ true);
        measurements.createAttributor().addMissedRelease(home, "storage", homeParameters);

        long lastOccurrenceWh = hasGap ? 360 : 0;
        assertThat(new EventEntitlements(measurements).listLines(PaymentLedger.computeBucket("h0")))
                .extracting(LedgerLine::getMeasuredWh)
                .containsExactly(60L * releaseMinute + lastOccurrenceWh, 60L * confirmationMinute + lastOccurrenceWh);
        assertThat(home.flags()).doesNotContain(ResultFlag.MISSING_READINGS);
        assertThat(premises.summary().computeTotals().coverage())
                .extracting("expectedIntervalCount", "measuredIntervalCount")
                .containsOnly((long) home.countMeasuredIntervals(homeParameters));
    }

    private void runEvent(boolean hasGap, int releaseMinute, int confirmationMinute) {
        region.enrollDevices(
                List.of(CellFixture.createDevice(0).setProgram("storage").build()));
        EventSpec.Builder spec =
                CellFixture.createSpec("A", 1).setEndMillis(toMillis(24)).setRestoreWindowMillis(0);
        region.deliverEvent(spec);
        region.applyRound(region.planRound("A", RoaringBitmap.bitmapOf(0, 1), new RoaringBitmap()));
        region.confirmStates(0, 1);
        region.advanceTo(toMillis(1));
        spec.setRevision(2);
        if (hasGap) {
            spec.setTotalTargetWatts(1_000_000)
                    .addSteps(EventSteps.createStep(toMillis(0), toMillis(releaseMinute), 1000))
                    .addSteps(EventSteps.createStep(toMillis(releaseMinute), toMillis(18), 0))
                    .addSteps(EventSteps.createStep(toMillis(18), toMillis(24), 1000));
        } else {
            spec.setEndMillis(toMillis(releaseMinute));
        }
        for (long timeMillis = toMillis(1); timeMillis <= toMillis(25); timeMillis += 10_000) {
            region.advanceTo(timeMillis);
            region.deliverEvent(spec.setConfirmedMillis(timeMillis));
            if (hasGap && timeMillis == toMillis(18)) {
                region.addDevices("A", 0, 1);
            }
            region.confirmStates(
                    timeMillis >= toMillis(confirmationMinute) - 20_000 ? new int[] {0, 1} : new int[] {1});
        }
        region.advanceTo(toMillis(100));
    }

    private static int computeLoadWh(int minute, int returnMinute, boolean hasGap) {
        return (minute >= 0 && minute < returnMinute) || (hasGap && minute >= 18 && minute < 24) ? 0 : 60;
    }

    private static DeviceReadings createReadings(int deviceIndex, int rowMinutes, IntUnaryOperator loadWh) {
        var readings = new DeviceReadings.Builder();
        for (int minute = -60; minute < 60; minute += rowMinutes) {
            readings.acceptReading(
                    minute,
                    IntStream.range(minute, minute + rowMinutes).map(loadWh).sum(),
                    ReadingFlags.addIntervalCount(ReadingFlags.PRESENT, rowMinutes));
        }
        return readings.buildReadings(deviceIndex);
    }

    private static VerificationParameters createPremisesParameters(VerificationParameters devices) {
        return new VerificationParameters(
                devices.method(),
                devices.windowStart(),
                devices.windowEnd(),
                devices.intervalSeconds(),
                devices.timeZone(),
                devices.holidays(),
                devices.eventDays(),
                devices.lookBackDays(),
                devices.minimumControlCount(),
                devices.methodVersion(),
                devices.event(),
                MeterSource.PREMISES);
    }

    private static List<ResultRow> encodeAndDecodeRows(InMemoryResult result) {
        return result.rows().stream()
                .map(row -> RowCodec.encodeFields(RowCodec.formatFields(row)))
                .flatMap(bytes -> RowCodec.decodeRows(bytes, Manifest.FORMAT_VERSION).stream())
                .toList();
    }

    private static long toMillis(int minutes) {
        return START_MILLIS + 60_000L * minutes;
    }
}
