package io.gridshed.center.payments;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.settlement.results.ResultStage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An event pays $1 and the season $25. */
class IneligibleRowTest {
    private final LedgerFixture center = new LedgerFixture();

    @BeforeEach
    void createEvent() {
        center.setRate("default", 0, "0", "1", "25");
        center.createEvent("E1", 1);
    }

    @Test
    void paysAHomeWithAnyOtherRow() throws IOException {
        center.publishResult(
                "E1", "a1 a ineligible", "b1 b ineligible", "b2 b 0", "c1 c ineligible", "south1 c control");

        assertThat(payRun()).containsExactlyInAnyOrder(",b,default,2600", ",c,default,2600");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void adjustsTheCreditsToARestatement(int usdPerEvent) throws IOException {
        center.setRate("default", 0, "0", String.valueOf(usdPerEvent), "25");
        center.publishResult("E1", "a1 a missing", "b1 b ineligible");
        payRun();
        center.publishResult("E1", "a1 a ineligible", "b1 b 0");

        int cents = 2500 + 100 * usdPerEvent;
        assertThat(payRun()).containsExactlyInAnyOrder(",a,default," + -cents, ",b,default," + cents);
        assertThat(payRun()).isEmpty();
    }

    @Test
    void paysNoCreditForThePremisesRowOfAnIneligibleHome() throws IOException {
        center.publishResult("E1", "a1 a ineligible", "b1 b ineligible");
        center.publishPremisesResult("E1", "a1 a 0", "b1 b 0", "south1 b 0", "c1 c 0");

        assertThat(payRun()).containsExactlyInAnyOrder(",b,default,2600", ",c,default,2600");
    }

    @Test
    void paysForAPremisesRowThatCanHaveALaterOccurrence() throws IOException {
        center.stage = ResultStage.PROVISIONAL;
        center.publishResult("E1", "a1 a ineligible");
        center.publishPremisesResult("E1", "a1 a 0");

        assertThat(payRun()).containsExactly(",a,default,2600");

        center.publishResult("E1", "a1 a ineligible");

        assertThat(payRun()).containsExactly(",a,default,-2600");
    }

    private List<String> payRun() throws IOException {
        return center.readBilling(center.completeAndApproveRun(10));
    }
}
