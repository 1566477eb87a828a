package io.gridshed.cli.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BillingDifferenceTest {
    private static final String HEADER = "payment_id,run,account_id,home_id,program,amount_cents\n";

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
                account_id,home_id,program,amount_cents,event_id
                A1,paid,summer,100,e1
                A1,paid,summer,200,
                ,partly,summer,250,e1
                A5,adjusted,summer,-5,e1
                '=1,'=home,summer,9,e1
                """.getBytes(UTF_8)), Set.of());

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
                account_id,home_id,program,amount_cents,event_id
                A1,H1,summer,300,before-restore
                A1,H1,summer,700,after-restore
                """.getBytes(UTF_8)), Set.of("after-restore"));

        assertThat(difference.sumOverpaymentCents()).isEqualTo(500);
        assertThat(writeBilling(true)).containsExactly("R900-1,900,A1,H1,summer,700");
        assertThat(writeBilling(false)).containsExactly("R900-1,900,A1,H1,summer,200");
    }

    @Test
    void refusesAnIncompleteExport() throws IOException {
        readExport("R2-1,2,A1,H1,summer,300\nR2-3,2,A3,H3,summer,50\n");

        assertThatThrownBy(difference::listLostRuns).hasMessageContaining("payment_id=R2-2");
    }

    private void readExport(String rows) throws IOException {
        difference.readBillingExport(Files.writeString(directory.resolve("billing.csv"), HEADER + rows));
    }

    private List<String> writeBilling(boolean keepsOverpayments) throws IOException {
        var output = new ByteArrayOutputStream();
        difference.writeBilling(output, keepsOverpayments);
        return output.toString(UTF_8).replace("\"", "").lines().skip(1).toList();
    }
}
