package io.gridshed.center.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.centerstate.CenterRecovery;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.proto.payments.LostRuns;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An event pays $1 and the season $25. The backup has one event with home a, and the lost runs end on day 5. */
class KeptSeasonCreditsTest {
    private static final int END_DAY = 400;

    private final LedgerFixture center = new LedgerFixture();

    @BeforeEach
    void createHistory() {
        center.setRate("default", 0, "0", "1", "25");
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 0");
    }

    @Test
    void paysAKeptCreditNeitherAgainNorBack() throws IOException {
        PaymentRun reconciled = reconcileRun(",a,default,2600\n,b,default,2600\n,c,default,100\n,e,default,2600\n");

        assertThat(reconciled.amountCents()).isEqualTo(2600);
        assertThat(payEvent("E2", 10))
                .containsExactlyInAnyOrder(",a,default,100", ",b,default,100", ",c,default,2600", ",d,default,2600");
        assertThat(payEvent("next-year", 365)).contains(",b,default,2600");
        assertThat(center.payments.getEarnings("e", null).lines())
                .singleElement()
                .satisfies(line -> assertThat(line.explanation()).endsWith("A run that a restore lost has paid it."));
    }

    @Test
    void adjustsAKeptCreditToABackdatedRate() throws IOException {
        reconcileRun(",b,default,2600\n,e,default,2600\n");
        payEvent("E2", 10);
        center.setRate("default", 0, "0", "1", "40");

        assertThat(payRun()).contains(",a,default,1500", ",b,default,1500", ",e,default,1500");
        assertThat(payRun()).isEmpty();

        center.setRate("default", 0, "0", "1", "0");

        assertThat(payRun()).contains(",a,default,-4000", ",b,default,-4000", ",e,default,-4000");
    }

    @Test
    void adjustsAKeptCreditIfTheBackdatedRateCoversOnlyLostEvents() throws IOException {
        center.setRate("default", 2, "0", "1", "25");
        reconcileRun(",b,default,2600\n");
        center.setRate("default", 2, "0", "1", "40");

        assertThat(payRun()).containsExactly(",b,default,1500");
    }

    /** The lost event was on day 2. */
    @Test
    @ExpectedToFail(value = "The export does not say when a lost event started", withExceptions = AssertionError.class)
    void appliesNoRateThatStartsAfterTheLostEventToAKeptCredit() throws IOException {
        reconcileRun(",b,default,2600\n");
        center.setRate("default", 4, "0", "1", "40");

        assertThat(payRun()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A kept credit stays in the season in which it was booked",
            withExceptions = AssertionError.class)
    void movesAKeptCreditToABackdatedSeason() throws IOException {
        reconcileRun(",b,default,2600\n");
        center.payments.putRate(
                LedgerFixture.createCaller(),
                new ProgramRate("default", LedgerFixture.getDay(0), null, null, null, "renamed", null));

        assertThat(payEvent("E2", 10)).contains(",a,default,100", ",b,default,100");
    }

    @Test
    void appliesNoRateThatStartsAfterTheLostRunsToAKeptCredit() throws IOException {
        reconcileRun(",b,default,2600\n");
        center.setRate("default", 8, "0", "1", "40");

        assertThat(payEvent("E2", 10)).contains(",b,default,100", ",c,default,4100");
    }

    @Test
    void paysANewSeasonAfterALostEventOfTheOldOne() throws IOException {
        assertThat(payEventAfterChangeOfSeason()).contains(",b,default,2600");
    }

    @Test
    @ExpectedToFail(
            value = "The export equals that of a lost event in the old season",
            withExceptions = AssertionError.class)
    void paysANewSeasonOnceAfterALostEventOfIt() throws IOException {
        assertThat(payEventAfterChangeOfSeason()).contains(",b,default,100");
    }

    @Test
    void refusesToChangeARunTwiceOrAfterItsApproval() throws IOException {
        long runNumber = startRunAfterRestore();
        keepOverpayments(runNumber, ",b,default,2600\n");

        assertThatThrownBy(() -> keepOverpayments(runNumber, "")).hasMessageContaining("Start another run");

        PaymentRun reclaimed = reconcileRun("");

        assertThatThrownBy(() -> keepOverpayments(reclaimed.run(), "")).hasMessageContaining("not a ready run");
        assertThat(payEvent("E2", 10)).contains(",b,default,2600");
    }

    /** The season changes on day 3, and the lost event of home b can precede or follow that. */
    private List<String> payEventAfterChangeOfSeason() throws IOException {
        center.payments.putRate(
                LedgerFixture.createCaller(),
                new ProgramRate("default", LedgerFixture.getDay(3), null, null, null, "late", null));
        reconcileRun(",b,default,2600\n");
        return payEvent("E2", 10);
    }

    private long startRunAfterRestore() {
        center.replica.readState(state -> {
            state.recoverFromCells(new CenterRecovery.Inputs(
                    Map.of(), Set.of("center"), LedgerFixture.getDay(6).toEpochMilli(), /* isBackup= */ true));
            return state;
        });
        long runNumber = center.startRun(END_DAY);
        center.processRuns();
        return runNumber;
    }

    private PaymentRun reconcileRun(String overpayments) throws IOException {
        long runNumber = startRunAfterRestore();
        keepOverpayments(runNumber, overpayments);
        return center.payments.approveRun(LedgerFixture.createCaller(), runNumber, LostRuns.LOST_RUNS_OFFSET);
    }

    private void keepOverpayments(long runNumber, String rows) throws IOException {
        center.payments.keepOverpayments(
                runNumber,
                LedgerFixture.getDay(5),
                new ByteArrayInputStream(("account_id,home_id,program,amount_cents\n" + rows).getBytes(UTF_8)));
    }

    private List<String> payEvent(String eventId, int day) throws IOException {
        center.createEvent(eventId, day);
        center.publishResult(eventId, "a1 a 0", "b1 b 0", "c1 c 0", "d1 d 0");
        return payRun();
    }

    private List<String> payRun() throws IOException {
        return center.readBilling(center.completeAndApproveRun(END_DAY));
    }
}
