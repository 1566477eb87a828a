package io.gridshed.center.payments;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.gridshed.client.payments.HomeEarnings;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.EventFacts;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The device of "storage" has shed 130 Wh: 10 and 20 Wh in intervals 12 and 13, after the window. The premises row has 400 Wh. */
class UnsettledIntervalsTest {
    private final LedgerFixture center = new LedgerFixture();

    @ParameterizedTest
    @CsvSource({"12..14, 300", "13..15, 290", "'', 270"})
    void subtractsOnlyTheShedThatThePremisesRowHas(String unsettledIntervals, long expectedWh) {
        Map.of("cooling", MeterSource.PREMISES, "storage", MeterSource.DEVICES)
                .forEach((program, source) -> center.payments.putRate(
                        LedgerFixture.createCaller(),
                        new ProgramRate(program, LedgerFixture.FIRST_DAY, BigDecimal.ONE, null, null, null, source)));
        center.createEvent("E1", 0);
        publishRows(
                MeterSource.DEVICES, createRow("cooling", 300, "", ""), createRow("storage", 130, "12:10 13:20", ""));
        publishRows(MeterSource.PREMISES, createRow("cooling", 400, "", unsettledIntervals));

        center.completeAndApproveRun(2);

        assertThat(center.payments.getEarnings("a", null).lines())
                .extracting(HomeEarnings.Earning::measuredWh)
                .containsExactly(expectedWh, 130L);
    }

    private void publishRows(MeterSource source, ResultRow... rows) {
        var parameters = new VerificationParameters(
                BaselineMethod.CONTROL_GROUP,
                center.windowStart,
                center.windowStart.plusSeconds(3600),
                300,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                45,
                1,
                VerificationParameters.METHOD_VERSION,
                EventFacts.NONE,
                source);
        center.publishRows("E1", Map.of("north", new LedgerFixture.RegionalRows(parameters, List.of(rows))));
    }

    private static ResultRow createRow(String program, long shedWh, String intervalSheds, String unsettledIntervals) {
        return RowCodec.parseFields(Splitter.on('|')
                .splitToList("%s|0|a||thermostat|0|treated|||control_group|%d|0|0|0|0||||0||metered|0|0|0||||%s||%s|%s"
                        .formatted(program, shedWh, program, intervalSheds, unsettledIntervals)));
    }
}
