package io.gridshed.center.payments;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.payments.LedgerItem;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.Participation;
import io.gridshed.proto.payments.Rate;
import io.gridshed.proto.payments.RunRecord;
import io.gridshed.proto.payments.RunState;
import io.gridshed.settlement.payments.BookedEntitlements;
import io.gridshed.settlement.payments.Entitlements;
import io.gridshed.settlement.payments.SeasonEntitlements;
import io.gridshed.settlement.payments.StoredEntitlements;
import io.gridshed.settlement.results.ParallelMapper;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Books the season credits that lost runs have paid for lost events, with an amount of 0, so that no later event earns them again.
 * The first event of a season earns its credit, so an overpayment includes the credit if the ledger lacks it.
 */
record KeptSeasonCredits(CenterReplica replica) {
    private record Credit(String season, long cents) {}

    /**
     * @param billedTo the lost runs cover only events that start before this time
     * @param overpayments CSV with {@link PaymentRun#OVERPAYMENT_COLUMNS}
     */
    void bookCredits(long runNumber, Instant billedTo, InputStream overpayments) throws IOException {
        PaymentLedger ledger = replica.readCurrentState(CenterState::getLedger);
        Map<String, StoredEntitlements> creditsBySeason =
                readCredits(overpayments, findCredits(ledger, billedTo.toEpochMilli()));
        RunRecord run = ledger.findRun(runNumber)
                .filter(found -> found.getState() == RunState.RUN_STATE_READY && found.getFollowsLostRuns())
                .orElseThrow(() -> ProblemType.REFUSED.createException(
                        "run=%d is not a ready run that follows lost runs".formatted(runNumber)));
        try {
            var writer = new RunWriter(replica, run, ParallelMapper.SEQUENTIAL);
            if (ledger.listRunItems(runNumber).stream().anyMatch(LedgerItem::getIsKept)) {
                throw ProblemType.REFUSED.createException(
                        "An interrupted reconciliation has changed run=%d. Start another run.".formatted(runNumber));
            }
            creditsBySeason.forEach((season, credits) -> {
                LedgerItem item = LedgerItem.newBuilder()
                        .setSeason(season)
                        .setIsKept(true)
                        .setKeptRateMillis(Math.min(billedTo.toEpochMilli(), run.getRequestedMillis()) - 1)
                        .build();
                var booked = new BookedEntitlements(ledger, ledger.listSubjectItems(item, runNumber));
                var owed = new SeasonEntitlements();
                owed.addCredits(booked);
                owed.addCredits(credits);
                writer.writeItem(item, booked, owed);
            });
        } catch (RunWriter.FencedException e) {
            throw ProblemType.REFUSED.createException(e.toString());
        }
    }

    /**
     * Returns the credits of {@code kept} at the rates that are now in force at its {@code kept_rate_millis}. A credit has its booked
     * amount if that rate belongs to another season.
     */
    static Entitlements repriceCredits(PaymentLedger ledger, LedgerItem kept, List<Rate> rates) {
        Map<String, Rate> ratesByProgram = new HashMap<>();
        rates.stream()
                .filter(rate -> rate.getStartMillis() <= kept.getKeptRateMillis())
                .forEach(rate -> ratesByProgram.put(rate.getProgram(), rate));
        ratesByProgram
                .values()
                .removeIf(rate -> !RunAttempt.resolveSeason(rate, kept.getKeptRateMillis(), ZoneOffset.UTC)
                        .equals(kept.getSeason()));
        var booked = new BookedEntitlements(ledger, List.of(kept));
        var credits = new StoredEntitlements();
        for (int bucket : booked.getBuckets()) {
            for (LedgerLine line : booked.listLines(bucket)) {
                Rate rate = ratesByProgram.get(line.getProgram());
                long cents = rate == null ? line.getCreditCents() : rate.getSeasonCents();
                if (cents > 0) {
                    credits.addLine(line.toBuilder().setCreditCents(cents).build());
                }
            }
        }
        return credits;
    }

    /** Returns the credit of each program that had only one in the time in which a lost event can have started. */
    private Map<String, Credit> findCredits(PaymentLedger ledger, long billedToMillis) {
        // The restored log has these requests, so a lost event was created after them.
        long fromMillis = LongStream.concat(
                        ledger.streamRuns(Long.MAX_VALUE).mapToLong(RunRecord::getRequestedMillis),
                        RunAttempt.streamEvents(replica).mapToLong(EventRecord::getRevisedMillis))
                .filter(timeMillis -> timeMillis < billedToMillis)
                .max()
                .orElse(0);
        Map<String, Set<Credit>> creditsByProgram = new HashMap<>();
        List<Rate> rates = ledger.listRates();
        for (int index = 0; index < rates.size(); index++) {
            Rate rate = rates.get(index);
            boolean isLast = index + 1 == rates.size()
                    || !rates.get(index + 1).getProgram().equals(rate.getProgram());
            long startMillis = Math.max(fromMillis, rate.getStartMillis());
            long endMillis = isLast
                    ? billedToMillis
                    : Math.min(billedToMillis, rates.get(index + 1).getStartMillis());
            if (startMillis < endMillis) {
                Set<Credit> credits = creditsByProgram.computeIfAbsent(rate.getProgram(), _ -> new HashSet<>());
                LongStream.of(startMillis, endMillis - 1)
                        .forEach(timeMillis -> credits.add(new Credit(
                                RunAttempt.resolveSeason(rate, timeMillis, ZoneOffset.UTC), rate.getSeasonCents())));
            }
        }
        Map<String, Credit> certainCredits = new HashMap<>();
        creditsByProgram.forEach((program, credits) -> credits.stream()
                .filter(credit -> credits.size() == 1 && credit.cents > 0)
                .forEach(credit -> certainCredits.put(program, credit)));
        return certainCredits;
    }

    private static Map<String, StoredEntitlements> readCredits(
            InputStream overpayments, Map<String, Credit> creditsByProgram) throws IOException {
        Map<String, StoredEntitlements> creditsBySeason = new TreeMap<>();
        try (CsvReader reader = CsvReader.openReader(overpayments, "overpayments", PaymentRun.OVERPAYMENT_COLUMNS)) {
            Column account = reader.getColumn("account_id");
            Column home = reader.getColumn("home_id");
            Column program = reader.getColumn("program");
            Column amount = reader.getColumn("amount_cents");
            while (reader.nextRow()) {
                Credit credit = creditsByProgram.get(program.getOptionalText());
                if (credit != null && amount.getLong() >= credit.cents) {
                    creditsBySeason
                            .computeIfAbsent(credit.season, _ -> new StoredEntitlements())
                            .addLine(LedgerLine.newBuilder()
                                    .setAccountId(account.getOptionalText())
                                    .setHomeId(home.getText())
                                    .setProgram(program.getText())
                                    .setParticipation(Participation.PARTICIPATION_SEASON)
                                    .setCreditCents(credit.cents)
                                    .build());
                }
            }
        }
        return creditsBySeason;
    }
}
