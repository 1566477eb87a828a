package io.gridshed.center.payments;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.payments.HomeEarnings;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.settlement.verification.MeterSource;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The window is from 17:00 to 18:00. Device "first" has measured 100 Wh in 2 of its 12 intervals, and "second" 600 Wh in all. */
class ProgramSplitTest {
    private final LedgerFixture center = new LedgerFixture();

    @ParameterizedTest
    @CsvSource({
        "curtail@16:50 release:undisclosed@17:10, 100",
        "curtail@16:50 release:undisclosed@17:05, 100",
        "curtail@16:50 release:undisclosed@17:12, 120",
        "curtail@17:30, 300",
        "curtail@16:50 release:undisclosed@17:10 curtail@17:40 release:end@18:10, 300",
        "curtail@16:50, 600"
    })
    void scalesADevicesShedOnlyOverItsCurtailment(String commands, long expectedWh) {
        checkSplit(10, commands, expectedWh);
    }

    /** The readings from 17:25 to 17:55 exist, and so only one of the six curtailed intervals. */
    @Test
    @ExpectedToFail(
            value = "A row does not say which of its intervals are missing",
            withExceptions = AssertionError.class)
    void scalesADevicesShedIfItsMeasuredIntervalsAreUncurtailed() {
        checkSplit(6, "curtail@17:00 release:undisclosed@17:30", 600);
    }

    private void checkSplit(int missingCount, String commands, long expectedWh) {
        for (String program : List.of("first", "second")) {
            center.payments.putRate(
                    LedgerFixture.createCaller(),
                    new ProgramRate(
                            program, LedgerFixture.FIRST_DAY, BigDecimal.ONE, null, null, null, MeterSource.PREMISES));
            center.enrollDevice(program, program);
        }
        center.createEvent("E1", 0);
        center.publishResult(
                "E1",
                "first a 100 " + missingCount + " " + commands.replaceAll("@(\\S+)", "@2026-07-01T$1:00Z#1"),
                "second a 600");
        center.publishPremisesResult("E1", "first a " + (expectedWh + 600));

        center.completeAndApproveRun(2);

        assertThat(center.payments.getEarnings("a", null).lines())
                .extracting(HomeEarnings.Earning::measuredWh)
                .containsExactly(expectedWh, 600L);
    }
}
