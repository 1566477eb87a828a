package io.gridshed.cli.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.client.payments.ProgramRate;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class BillingDifferenceTest {
    private static final String HEADER = "payment_id,run,account_id,home_id,program,amount_cents\n";
    private static final Instant RESTORE_TIME = Instant.parse("2026-07-01T00:00:00Z");
    private static final UnbilledSubjects UNBILLED = new UnbilledSubjects(
            RESTORE_TIME,
            Map.of("before-restore", RESTORE_TIME.minusSeconds(1), "after-restore", RESTORE_TIME),
            List.of(new ProgramRate("summer", RESTORE_TIME.minusSeconds(1), null, null, BigDecimal.TWO, null, null)));

    @TempDir
    private Path directory;

    private final BillingDifference difference = new BillingDifference(900, 1);

    @Test
    void subtractsEachPaymentOfALostRunOnce() throws IOException {
        String lostRows =
                "R2-1,2,A1,paid,summer,300\nR2-2,2,,partly,summer,100\nR2-3,2,A3,lost-event,summer,50\nR2-4,2,A4,restated,summer,-20\n";
        readExport("R1-1,1,A1,paid,summer,7000\n");
        readExport(lostRows);
        readExport(lostRows);
        difference.readRunLines(new ByteArrayInputStream("""
                account_id,home_id,program,amount_cents,event_id,season,energy_cents,credit_cents
                A1,paid,summer,100,before-restore,,100,0
                A1,paid,summer,200,,2026,0,200
                ,partly,summer,250,before-restore,,250,0
                A5,adjusted,summer,-5,before-restore,,10,0
                '=1,'=home,summer,9,before-restore,,9,0
                """.getBytes(UTF_8)), UNBILLED);

        assertThat(difference.listLostRuns()).containsExactly(2L);
        assertThat(difference.sumOverpaymentCents()).isEqualTo(50);
        assertThat(writeBilling(true))
                .containsExactly(
                        "R900-1,900,'=1,'=home,summer,9",
                        "R900-2,900,A5,adjusted,summer,-5",
                        "R900-3,900,,partly,summer,150",
                        "R900-4,900,A4,restated,summer,20");
        assertThat(writeBilling(false)).hasSize(5).contains("R900-3,900,A3,lost-event,summer,-50");
    }

    @Test
    void explainsNoBilledAmountByAnEventAfterTheRestore() throws IOException {
        readExport("R2-1,2,A1,H1,summer,800\n");
        difference.readRunLines(new ByteArrayInputStream("""
                account_id,home_id,program,amount_cents,event_id,season,energy_cents,credit_cents
                A1,H1,summer,300,before-restore,,300,0
                A1,H1,summer,700,after-restore,,700,0
                """.getBytes(UTF_8)), UNBILLED);

        assertThat(difference.sumOverpaymentCents()).isEqualTo(500);
        assertThat(writeBilling(true)).containsExactly("R900-1,900,A1,H1,summer,700");
        assertThat(writeBilling(false)).containsExactly("R900-1,900,A1,H1,summer,200");
    }

    @Test
    void comparesTheReversalOfARenamedSeasonWithTheBilledAmount() throws IOException {
        readExport("R2-1,2,A1,H1,summer,500\n");
        readRunLines("A1,H1,summer,-2500,,former-name,0,0\nA1,H1,summer,2500,,2026,0,2500\n");

        assertThat(difference.sumOverpaymentCents()).isEqualTo(500);
        assertThat(writeBilling(true)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value =
                    "An export has one sum per payee, so a lost event of 800 equals one of 1100 with a billed correction",
            withExceptions = AssertionError.class)
    void deductsAnUnbilledCorrectionFromAPayeeWithALostEvent() throws IOException {
        readExport("R2-1,2,A1,H1,summer,800\n");
        readRunLines("A1,H1,summer,-300,before-restore,,0,500\n");

        assertThat(writeBilling(true)).containsExactly("R900-1,900,A1,H1,summer,-300");
    }

    @Test
    void writesOnlyTheOverpaymentsThatAreKept() throws IOException {
        readExport("R2-1,2,A1,lost-event,summer,2700\nR2-2,2,A2,explained,summer,100\n");
        readRunLines("A1,lost-event,summer,100,before-restore,,0,100\nA2,explained,summer,100,before-restore,,0,100\n");
        var kept = new ByteArrayOutputStream();
        var reclaimed = new ByteArrayOutputStream();

        difference.writeKeptOverpayments(kept, /* keepsOverpayments= */ true);
        difference.writeKeptOverpayments(reclaimed, /* keepsOverpayments= */ false);

        assertThat(kept.toString(UTF_8).lines().skip(1)).containsExactly("A1,lost-event,summer,2600");
        assertThat(reclaimed.toString(UTF_8).lines().skip(1)).isEmpty();
    }

    /** A lost run billed 800 for a lost event and 800 for one that the ledger never booked, and that was corrected later. */
    @Test
    void listsAPayeeWhoseFirstBookingMayHaveBeenBilledAtAnotherAmount() throws IOException {
        readExport("R2-1,2,A1,raised,summer,1600\nR2-2,2,A2,explained,summer,1100\n");
        readRunLines("A1,raised,summer,1100,before-restore,,0,1100\nA2,explained,summer,1100,before-restore,,0,1100\n");

        assertThat(difference.describeAmbiguousPayees())
                .containsExactly(
                        "account_id=A1 home_id=raised program=summer amount_cents=0 min_cents=-500 max_cents=1100");
    }

    @Test
    void listsEachPayeeWhoseAmountDependsOnWhetherACorrectionWasBilled() throws IOException {
        readExport("""
                R2-1,2,A1,lowered,summer,800
                R2-2,2,A2,raised,summer,800
                R2-3,2,A3,uncorrected,summer,800
                R2-4,2,A4,explained,summer,-300
                """);
        readRunLines("""
                A1,lowered,summer,-300,before-restore,,0,500
                A1,lowered,summer,700,after-restore,,0,700
                A2,raised,summer,300,before-restore,,0,500
                A3,uncorrected,summer,500,before-restore,,0,500
                A4,explained,summer,-300,before-restore,,0,500
                A5,lowered-without-row,summer,-300,before-restore,,0,500
                A6,raised-without-row,summer,300,before-restore,,0,500
                """);

        assertThat(difference.describeAmbiguousPayees())
                .containsExactly(
                        "account_id=A1 home_id=lowered program=summer amount_cents=700 min_cents=400 max_cents=700",
                        "account_id=A5 home_id=lowered-without-row program=summer amount_cents=-300 min_cents=-300 max_cents=0",
                        "account_id=A2 home_id=raised program=summer amount_cents=0 min_cents=0 max_cents=300",
                        "account_id=A3 home_id=uncorrected program=summer amount_cents=0 min_cents=-300 max_cents=500");
    }

    @Test
    void refusesAnIncompleteExport() throws IOException {
        readExport("R2-1,2,A1,H1,summer,300\nR2-3,2,A3,H3,summer,50\n");

        assertThatThrownBy(difference::listLostRuns).hasMessageContaining("payment_id=R2-2");
    }

    private void readExport(String rows) throws IOException {
        difference.readBillingExport(Files.writeString(directory.resolve("billing.csv"), HEADER + rows));
    }

    private void readRunLines(String rows) throws IOException {
        String header = "account_id,home_id,program,amount_cents,event_id,season,energy_cents,credit_cents\n";
        difference.readRunLines(new ByteArrayInputStream((header + rows).getBytes(UTF_8)), UNBILLED);
    }

    private List<String> writeBilling(boolean keepsOverpayments) throws IOException {
        var output = new ByteArrayOutputStream();
        difference.writeBilling(output, keepsOverpayments);
        return output.toString(UTF_8).replace("\"", "").lines().skip(1).toList();
    }
}
