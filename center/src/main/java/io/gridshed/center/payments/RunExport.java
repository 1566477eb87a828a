package io.gridshed.center.payments;

import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.proto.payments.LedgerItem;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.RunState;
import io.gridshed.settlement.payments.Entitlements;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes a complete run as CSV, one hash bucket at a time. Every export of a run has the same bytes. */
record RunExport(PaymentLedger ledger, long runNumber) {
    private static final List<String> BILLING_COLUMNS =
            List.of("payment_id", "run", "account_id", "home_id", "program", "amount_cents");
    private static final List<String> LINE_COLUMNS = List.of(
            "run",
            "account_id",
            "home_id",
            "program",
            "event_id",
            "season",
            "participation",
            "measured_wh",
            "credited_wh",
            "energy_cents",
            "credit_cents",
            "amount_cents");

    /** Writes one row for each account, home and program whose sum is not zero. */
    void writeBilling(OutputStream output) throws IOException {
        List<LedgerItem> items = ledger.listRunItems(runNumber);
        long rowCount = 0;
        try (var csv = new CsvWriter(output, BILLING_COLUMNS)) {
            for (int bucket = 0; bucket < PaymentLedger.BUCKET_COUNT; bucket++) {
                Map<LedgerLine, Long> centsByKey = new TreeMap<>(Entitlements.KEY_ORDER);
                ledger.listRunBookings(runNumber, items, bucket)
                        .forEach(booking ->
                                centsByKey.merge(booking.line(), booking.line().getAmountCents(), Long::sum));
                centsByKey.values().removeIf(cents -> cents == 0);
                for (Map.Entry<LedgerLine, Long> payment : centsByKey.entrySet()) {
                    rowCount++;
                    addKey(csv.addText("R" + runNumber + "-" + rowCount), payment.getKey())
                            .addNumber(payment.getValue())
                            .endRow();
                }
            }
        }
    }

    void writeLines(OutputStream output) throws IOException {
        List<LedgerItem> items = ledger.listRunItems(runNumber);
        try (var csv = new CsvWriter(output, LINE_COLUMNS)) {
            for (int bucket = 0; bucket < PaymentLedger.BUCKET_COUNT; bucket++) {
                for (PaymentLedger.Booking booking : ledger.listRunBookings(runNumber, items, bucket)) {
                    LedgerLine line = booking.line();
                    addKey(csv, line)
                            .addText(booking.item().getEventId())
                            .addText(booking.item().getSeason())
                            .addText(PaymentViews.formatParticipation(line))
                            .addNumber(line.getMeasuredWh())
                            .addNumber(line.getCreditedWh())
                            .addNumber(line.getEnergyCents())
                            .addNumber(line.getCreditCents())
                            .addNumber(line.getAmountCents())
                            .endRow();
                }
            }
            if (ledger.getRun(runNumber).getState() == RunState.RUN_STATE_SUPERSEDED) {
                throw ProblemType.REFUSED.createException("run=" + runNumber + " was superseded during the export");
            }
        }
    }

    private CsvWriter addKey(CsvWriter csv, LedgerLine line) throws IOException {
        return csv.addNumber(runNumber)
                .addText(line.getAccountId())
                .addText(line.getHomeId())
                .addText(line.getProgram());
    }
}
