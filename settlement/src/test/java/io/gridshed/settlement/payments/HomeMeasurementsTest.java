package io.gridshed.settlement.payments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.ProgramPool;
import io.gridshed.proto.payments.Rate;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HomeMeasurementsTest {
    private static final String HOME_ID = "h1";
    private static final String PROGRAM = "default";

    @ParameterizedTest
    @CsvSource({
        "premises, premises, 2200",
        "premises_in_several_regions, premises, 700",
        "premises_in_several_regions, premises_in_several_regions, 700"
    })
    void paysAHomeWithASharedMeterFromItsDeviceRows(String firstMetering, String secondMetering, long expectedWh) {
        var measurements = new HomeMeasurements(
                List.of(Rate.newBuilder()
                        .setProgram(PROGRAM)
                        .setIsPremisesSource(true)
                        .build()),
                PROGRAM);
        for (ResultRow row :
                List.of(createRow("north-1", firstMetering, 1000), createRow("south-1", secondMetering, 1200))) {
            measurements
                    .createAttributor()
                    .addDeviceRow(
                            createRow(row.participant().deviceId(), "metered", 350), PROGRAM, /* isMeasured= */ true);
            measurements.createAttributor().addPremisesRow(row, PROGRAM, /* isMeasured= */ true);
        }

        var entitlements = new EventEntitlements(measurements);

        assertThat(entitlements.listLines(PaymentLedger.computeBucket(HOME_ID)))
                .extracting(LedgerLine::getMeasuredWh)
                .containsExactly(expectedWh);
        assertThat(entitlements.getPools())
                .extracting(ProgramPool::getVerifiedWh)
                .containsExactly(expectedWh);
    }

    /** A premises row of format version 3 can have the program of a device that was not curtailed. */
    @ParameterizedTest
    @CsvSource({"true, water, 2000", "true, battery, 2000", "false, water, 350"})
    void assignsNoEnergyToAProgramWithoutACurtailedDevice(
            boolean isWaterPremisesSource, String premisesRowProgram, long expectedWaterWh) {
        var measurements = new HomeMeasurements(
                List.of(
                        Rate.newBuilder()
                                .setProgram("battery")
                                .setIsPremisesSource(true)
                                .build(),
                        Rate.newBuilder()
                                .setProgram("water")
                                .setIsPremisesSource(isWaterPremisesSource)
                                .build()),
                PROGRAM);
        List<OtherHome> otherHomes =
                List.of(new OtherHome(HOME_ID, "battery", /* treated= */ false, new IntervalRange(0, 0), 0));
        measurements
                .createAttributor()
                .addDeviceRow(createRow("w1", "metered", 350, otherHomes), "water", /* isMeasured= */ true);
        measurements
                .createAttributor()
                .addPremisesRow(
                        createRow("w1", "premises", 2000, /* otherHomes= */ null),
                        premisesRowProgram,
                        /* isMeasured= */ true);

        assertThat(new EventEntitlements(measurements).listLines(PaymentLedger.computeBucket(HOME_ID)))
                .extracting(LedgerLine::getProgram, LedgerLine::getMeasuredWh)
                .containsExactly(tuple("battery", 0L), tuple("water", expectedWaterWh));
    }

    /** Without {@code waterDeviceWh}, the device rows are of an occurrence before the one that curtailed the water heater. */
    @ParameterizedTest
    @CsvSource({
        "1000, 100, 300, 250, 750",
        "-1000, 100, 300, -250, -750",
        "1000, -5, 0, 500, 500",
        "1000, 100, , 500, 500"
    })
    void dividesThePremisesShedAmongTheTreatedPrograms(
            long premisesWh,
            long batteryDeviceWh,
            @Nullable Long waterDeviceWh,
            long expectedBatteryWh,
            long expectedWaterWh) {
        var measurements = new HomeMeasurements(
                Stream.of("battery", "water")
                        .map(program -> Rate.newBuilder()
                                .setProgram(program)
                                .setIsPremisesSource(true)
                                .build())
                        .toList(),
                PROGRAM);
        measurements
                .createAttributor()
                .addDeviceRow(createRow("b1", "metered", batteryDeviceWh), "battery", /* isMeasured= */ true);
        if (waterDeviceWh != null) {
            measurements
                    .createAttributor()
                    .addDeviceRow(createRow("w1", "metered", waterDeviceWh), "water", /* isMeasured= */ true);
        }
        var water = new OtherHome(HOME_ID, "water", /* treated= */ true, new IntervalRange(0, 0), 0);
        measurements
                .createAttributor()
                .addPremisesRow(
                        createRow("b1", "premises", premisesWh, List.of(water)), "battery", /* isMeasured= */ true);

        assertThat(new EventEntitlements(measurements).listLines(PaymentLedger.computeBucket(HOME_ID)))
                .extracting(LedgerLine::getProgram, LedgerLine::getMeasuredWh)
                .containsExactly(tuple("battery", expectedBatteryWh), tuple("water", expectedWaterWh));
    }

    private static ResultRow createRow(String deviceId, String metering, long shedWh) {
        return createRow(deviceId, metering, shedWh, List.of());
    }

    private static ResultRow createRow(
            String deviceId, String metering, long shedWh, @Nullable List<OtherHome> otherHomes) {
        var home = new Participant(
                deviceId,
                0,
                HOME_ID,
                "",
                Participant.HOME_TYPE,
                0,
                /* treated= */ true,
                "",
                List.of(),
                metering,
                0,
                List.of(),
                List.of(),
                /* unit= */ null,
                PROGRAM,
                otherHomes,
                /* ineligible= */ null);
        return new ResultRow(
                home,
                BaselineMethod.CONTROL_GROUP,
                shedWh,
                0,
                0,
                0,
                0,
                List.of(),
                "",
                Set.of(),
                0,
                "",
                /* ramps= */ null,
                /* missedRelease= */ null);
    }
}
