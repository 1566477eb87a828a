package io.gridshed.cli.payments;

import com.google.common.collect.Range;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.files.format.Checks;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a run books, less what billing has received from the runs that a restore has lost. */
final class BillingDifference {
    private static final Pattern PAYMENT_ID = Pattern.compile("R(\\d{1,10})-([1-9]\\d{0,8})");
    private static final List<String> BILLING_COLUMNS =
            List.of("payment_id", "run", "account_id", "home_id", "program", "amount_cents");

    private final long runNumber;
    private final Range<Long> lostRunNumbers;
    private final Map<Long, BitSet> rowIndexesByRun = new TreeMap<>();
    private final Map<Payee, Amounts> amountsByPayee = new TreeMap<>(
            Comparator.comparing(Payee::homeId).thenComparing(Payee::accountId).thenComparing(Payee::program));

    private record Payee(String accountId, String homeId, String program) {}

    /** The sums of one payee. */
    private static final class Amounts {
        /** What the run books for {@link UnbilledSubjects}. */
        long unbilledCents;

        /** What it books for the other events and seasons. */
        long coveredCents;

        /** The part of {@code coveredCents} that adjusts no earlier line. */
        long firstBookingCents;

        /** The part of {@code coveredCents} that lowers earlier lines, which is at most 0. */
        long negativeAdjustmentCents;

        long billedCents;
        boolean hasBilledRow;

        /** Returns the part of the billed amount that the run does not explain, such as the pay for a lost event. Either may be negative. */
        long computeOverpaymentCents() {
            return hasBilledRow ? Math.max(0, billedCents - coveredCents) : 0;
        }

        long computePaymentCents(boolean keepsOverpayments) {
            return unbilledCents + coveredCents - billedCents + (keepsOverpayments ? computeOverpaymentCents() : 0);
        }

        /** Returns the bounds of the payment that keeps overpayments, over all that the lost runs can have billed of the run's lines. */
        Range<Long> computePaymentRange() {
            long positiveAdjustmentCents = coveredCents - firstBookingCents - negativeAdjustmentCents;
            if (hasBilledRow && firstBookingCents > 0 && billedCents != coveredCents) {
                // The lost runs can have billed a first booking at an earlier amount, or not at all.
                return Range.closed(
                        unbilledCents + coveredCents - billedCents,
                        unbilledCents
                                + Math.max(positiveAdjustmentCents + firstBookingCents, coveredCents - billedCents));
            }
            return Range.closed(
                    unbilledCents + Math.max(negativeAdjustmentCents, coveredCents - billedCents),
                    unbilledCents + Math.max(positiveAdjustmentCents, coveredCents - billedCents));
        }
    }

    private record PayeeColumns(Column account, Column home, Column program, Column amount) {
        PayeeColumns(CsvReader reader) {
            this(
                    reader.getColumn("account_id"),
                    reader.getColumn("home_id"),
                    reader.getColumn("program"),
                    reader.getColumn("amount_cents"));
        }

        Payee readPayee() {
            return new Payee(account.getOptionalText(), home.getText(), program.getOptionalText());
        }
    }

    /** @param lastApprovedNumber of the runs before {@code runNumber} that the ledger has, or 0 */
    BillingDifference(long runNumber, long lastApprovedNumber) {
        this.runNumber = runNumber;
        lostRunNumbers = Range.open(lastApprovedNumber, runNumber);
    }

    /** Skips the rows of runs that the ledger has, and those that an earlier file had. */
    void readBillingExport(Path file) throws IOException {
        try (CsvReader reader = CsvReader.openReader(file, BILLING_COLUMNS)) {
            Column paymentId = reader.getColumn("payment_id");
            var columns = new PayeeColumns(reader);
            while (reader.nextRow()) {
                Matcher matcher = PAYMENT_ID.matcher(paymentId.getText());
                if (!matcher.matches()) {
                    throw paymentId.createError("is not that of 'gridshed payment export', such as R1-1");
                }
                long lostNumber = Long.parseLong(matcher.group(1));
                int rowIndex = Integer.parseInt(matcher.group(2)) - 1;
                if (lostRunNumbers.contains(lostNumber)) {
                    BitSet rowIndexes = rowIndexesByRun.computeIfAbsent(lostNumber, _ -> new BitSet());
                    if (!rowIndexes.get(rowIndex)) {
                        rowIndexes.set(rowIndex);
                        Amounts amounts = amountsByPayee.computeIfAbsent(columns.readPayee(), _ -> new Amounts());
                        amounts.billedCents += columns.amount.getLong();
                        amounts.hasBilledRow = true;
                    }
                }
            }
        }
    }

    void readRunLines(InputStream lines, UnbilledSubjects unbilled) throws IOException {
        try (CsvReader reader = CsvReader.openReader(lines, "run=" + runNumber, List.of("event_id", "amount_cents"))) {
            Column eventId = reader.getColumn("event_id");
            Column season = reader.getColumn("season");
            Column energy = reader.getColumn("energy_cents");
            Column credit = reader.getColumn("credit_cents");
            var columns = new PayeeColumns(reader);
            while (reader.nextRow()) {
                Payee payee = columns.readPayee();
                long cents = columns.amount.getLong();
                boolean isAdjustment = cents != energy.getLong() + credit.getLong();
                Amounts amounts = amountsByPayee.computeIfAbsent(payee, _ -> new Amounts());
                if (unbilled.containsSubject(
                        eventId.getOptionalText(), season.getOptionalText(), payee.program, isAdjustment)) {
                    amounts.unbilledCents += cents;
                } else {
                    amounts.coveredCents += cents;
                    if (isAdjustment) {
                        amounts.negativeAdjustmentCents += Math.min(0, cents);
                    } else {
                        amounts.firstBookingCents += cents;
                    }
                }
            }
        }
    }

    /** Throws if the export of such a run lacks a row before its last one. */
    List<Long> listLostRuns() {
        rowIndexesByRun.forEach((number, rowIndexes) -> Checks.checkInput(
                rowIndexes.cardinality() == rowIndexes.length(),
                "The exports lack payment_id=R%d-%d".formatted(number, rowIndexes.nextClearBit(0) + 1)));
        return List.copyOf(rowIndexesByRun.keySet());
    }

    /** Returns whether an overpayment would be larger if the lost runs had not covered an event that the ledger has never paid. */
    boolean dependsOnBilledPeriod() {
        return amountsByPayee.values().stream()
                .anyMatch(amounts -> amounts.firstBookingCents > 0
                        && amounts.billedCents > amounts.coveredCents - amounts.firstBookingCents);
    }

    /**
     * Returns a line for each payee whose payment, with overpayments kept, depends on which adjustments the lost runs billed. That
     * includes a payee without a billed row, since an export omits one whose lines sum to 0.
     */
    List<String> describeAmbiguousPayees() {
        List<String> descriptions = new ArrayList<>();
        amountsByPayee.forEach((payee, amounts) -> {
            Range<Long> range = amounts.computePaymentRange();
            if (range.lowerEndpoint() < range.upperEndpoint()) {
                descriptions.add("account_id=%s home_id=%s program=%s amount_cents=%d min_cents=%d max_cents=%d"
                        .formatted(
                                payee.accountId,
                                payee.homeId,
                                payee.program,
                                amounts.computePaymentCents(/* keepsOverpayments= */ true),
                                range.lowerEndpoint(),
                                range.upperEndpoint()));
            }
        });
        return descriptions;
    }

    long sumOverpaymentCents() {
        return amountsByPayee.values().stream()
                .mapToLong(Amounts::computeOverpaymentCents)
                .sum();
    }

    /** Writes the overpayments that stay with their payees, which are none unless {@code keepsOverpayments}. */
    void writeKeptOverpayments(OutputStream output, boolean keepsOverpayments) throws IOException {
        try (var csv = new CsvWriter(output, PaymentRun.OVERPAYMENT_COLUMNS)) {
            for (var entry : amountsByPayee.entrySet()) {
                long cents = entry.getValue().computeOverpaymentCents();
                if (keepsOverpayments && cents > 0) {
                    Payee payee = entry.getKey();
                    csv.addText(payee.accountId)
                            .addText(payee.homeId)
                            .addText(payee.program)
                            .addNumber(cents)
                            .endRow();
                }
            }
        }
    }

    /** Writes the format of a billing export. */
    void writeBilling(OutputStream output, boolean keepsOverpayments) throws IOException {
        long rowCount = 0;
        try (var csv = new CsvWriter(output, BILLING_COLUMNS)) {
            for (var entry : amountsByPayee.entrySet()) {
                long cents = entry.getValue().computePaymentCents(keepsOverpayments);
                if (cents != 0) {
                    Payee payee = entry.getKey();
                    csv.addText("R" + runNumber + "-" + ++rowCount)
                            .addNumber(runNumber)
                            .addText(payee.accountId)
                            .addText(payee.homeId)
                            .addText(payee.program)
                            .addNumber(cents)
                            .endRow();
                }
            }
        }
    }
}
