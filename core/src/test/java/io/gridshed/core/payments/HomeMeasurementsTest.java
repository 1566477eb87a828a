package io.gridshed.core.payments;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.center.PaymentLedger;
import io.gridshed.core.payments.proto.LedgerLine;
import io.gridshed.core.payments.proto.ProgramPool;
import io.gridshed.core.payments.proto.Rate;
import io.gridshed.core.verification.BaselineMethod;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ResultRow;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HomeMeasurementsTest {
    private static final String HOME_ID = "h1";
    private static final String PROGRAM = "default";

    @ParameterizedTest
    @CsvSource({"1000, 1000, 1000", "1000, 1200, 1000", "0, 1200, 1200", "1000, 0, 1000", "-300, -200, -300"})
    void countsThePremisesMeterOfAHomeInTwoRegionsOnce(long firstShedWh, long secondShedWh, long expectedWh) {
        var measurements = new HomeMeasurements(List.of(
                Rate.newBuilder().setProgram(PROGRAM).setIsPremisesSource(true).build()));
        for (ResultRow row :
                List.of(createPremisesRow("north-1", firstShedWh), createPremisesRow("south-1", secondShedWh))) {
            measurements.addParticipant(row.participant(), PROGRAM, 0);
            measurements.addPremisesRow(row);
        }

        var entitlements = new EventEntitlements(measurements);

        assertThat(entitlements.listLines(PaymentLedger.computeBucket(HOME_ID)))
                .extracting(LedgerLine::getMeasuredWh)
                .containsExactly(expectedWh);
        assertThat(entitlements.getPools())
                .extracting(ProgramPool::getVerifiedWh)
                .containsExactly(expectedWh);
    }

    /** Returns a control row if {@code shedWh} is 0. */
    private static ResultRow createPremisesRow(String deviceId, long shedWh) {
        var home = new Participant(
                deviceId,
                0,
                HOME_ID,
                "",
                Participant.HOME_TYPE,
                0,
                shedWh != 0,
                "",
                List.of(),
                Participant.PREMISES_METERING,
                0,
                List.of(),
                List.of(),
                /* unit= */ null,
                PROGRAM);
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
                /* ramps= */ null);
    }
}
