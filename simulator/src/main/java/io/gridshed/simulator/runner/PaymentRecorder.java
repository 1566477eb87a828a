package io.gridshed.simulator.runner;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.payments.EnergyPool;
import io.gridshed.client.payments.PaymentItem;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.client.payments.PaymentRunRequest;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.PaymentRunRecord;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.scenario.OperatorStep;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;

/** Runs and approves payments, and afterwards compares their lines with the signed results. Thread-safe. */
final class PaymentRecorder {
    private static final Duration RUN_TIMEOUT = Duration.ofMinutes(30);

    private final OperatorClient center;
    private final HistoryWriter history;
    private final RunLog log;
    private final List<PaymentRun> approvedRuns = new CopyOnWriteArrayList<>();

    /** The lines of one event in one run. */
    private static final class LineSums {
        final LongSet homeHashes = new LongOpenHashSet();
        long lineCount;
        long measuredWh;
        long energyCents;
    }

    PaymentRecorder(OperatorClient center, HistoryWriter history, RunLog log) {
        this.center = center;
        this.history = history;
        this.log = log;
    }

    void runPayments(OperatorStep.RunPayments step, double atSeconds) {
        try {
            Instant from = Instant.ofEpochMilli(log.getStartMicros() / 1000).minus(Duration.ofHours(1));
            sendChange(
                    ApiRequest.createRequest("POST", ProgramRate.PATH)
                            .withJson(new ProgramRate(
                                    ProgramRate.DEFAULT_PROGRAM,
                                    from,
                                    step.usdPerKwh(),
                                    step.usdPerEvent(),
                                    null,
                                    null,
                                    null)),
                    JsonNode.class);
            long requestedMicros = ReferenceClock.getMicros();
            long runNumber = sendChange(
                            ApiRequest.createRequest("POST", PaymentRun.LIST_PATH)
                                    .withJson(new PaymentRunRequest(null, null)),
                            PaymentRun.class)
                    .run();
            Polling.waitUntil(RUN_TIMEOUT, () -> readRun(runNumber).state() != PaymentRun.State.RUNNING);
            double durationSeconds = (ReferenceClock.getMicros() - requestedMicros) / 1e6;
            sendChange(ApiRequest.createRequest("POST", PaymentRun.APPROVAL_PATH, runNumber), JsonNode.class);
            PaymentRun run = readRun(runNumber);
            approvedRuns.add(run);
            history.appendRecord(
                    HistoryFile.PAYMENT_RUNS,
                    new PaymentRunRecord(
                            atSeconds,
                            runNumber,
                            durationSeconds,
                            run.lineCount(),
                            run.amountCents(),
                            run.omissions()));
            log.printProgress(String.format(
                    Locale.ROOT,
                    "payment run %d: %,d lines for %s after %.1f s; omissions=%s",
                    runNumber,
                    run.lineCount(),
                    PaymentRun.formatCents(run.amountCents()),
                    durationSeconds,
                    run.omissions()));
        } catch (ProblemException e) {
            log.addViolation("run_payments at_s=" + atSeconds + " failed: " + e.getMessage());
        }
    }

    /** Checks each event in the first run that books it, whose lines are whole amounts. Call it after the timeline. */
    void checkRuns() throws IOException {
        Set<String> bookedEventIds = new HashSet<>();
        for (PaymentRun run : approvedRuns) {
            Map<String, LineSums> sumsByEventId = sumLines(run);
            for (PaymentItem item : center.listAll(
                    ApiRequest.createRequest("GET", PaymentRun.ITEMS_PATH, run.run()), PaymentItem.class)) {
                String eventId = item.eventId();
                if (eventId != null && bookedEventIds.add(eventId)) {
                    checkEvent(eventId, item.pools(), sumsByEventId.getOrDefault(eventId, new LineSums()));
                }
            }
        }
        if (!approvedRuns.isEmpty() && bookedEventIds.isEmpty()) {
            log.addViolation("No payment run has paid an event: "
                    + approvedRuns.getLast().omissions());
        }
    }

    /** A scenario's fleet has one program, so an event has one pool, and a home one line. */
    private void checkEvent(String eventId, List<EnergyPool> pools, LineSums sums) {
        compareValues(
                "the lines of event_id=" + eventId + ", against its homes", sums.lineCount, sums.homeHashes.size());
        for (EnergyPool pool : pools) {
            long shedWh = new ResultsClient(center)
                    .listVersions(eventId).stream()
                            .filter(version -> version.event().hash().equals(pool.resultHash()))
                            .mapToLong(version ->
                                    version.event().manifest().totals().shedWh())
                            .sum();
            compareValues("measured_wh of event_id=" + eventId + ", against its result", sums.measuredWh, shedWh);
            compareValues(
                    "energy_cents of event_id=" + eventId + ", against its result and rate",
                    sums.energyCents,
                    requireNonNull(pool.rate().usdPerKwh())
                            .multiply(BigDecimal.valueOf(Math.max(0, shedWh), 1))
                            .setScale(0, RoundingMode.HALF_UP)
                            .longValueExact());
        }
    }

    private Map<String, LineSums> sumLines(PaymentRun run) throws IOException {
        Map<String, LineSums> sumsByEventId = new HashMap<>();
        long amountCents = 0;
        try (CsvReader reader = CsvReader.openReader(
                center.openResponse(ApiRequest.createRequest("GET", PaymentRun.LINES_PATH, run.run())),
                "lines",
                List.of("home_id"))) {
            Column eventId = reader.getColumn("event_id");
            Column homeId = reader.getColumn("home_id");
            Column measuredWh = reader.getColumn("measured_wh");
            Column energyCents = reader.getColumn("energy_cents");
            Column lineCents = reader.getColumn("amount_cents");
            while (reader.nextRow()) {
                LineSums sums = sumsByEventId.computeIfAbsent(eventId.getOptionalText(), _ -> new LineSums());
                sums.homeHashes.add(Hashing.farmHashFingerprint64()
                        .hashUnencodedChars(homeId.getText())
                        .asLong());
                sums.lineCount++;
                sums.measuredWh += measuredWh.getLong();
                sums.energyCents += energyCents.getLong();
                amountCents += lineCents.getLong();
            }
        }
        compareValues(
                "amount_cents of the lines of run=" + run.run() + ", against the run", amountCents, run.amountCents());
        return sumsByEventId;
    }

    private void compareValues(String description, long actual, long expected) {
        if (actual != expected) {
            log.addViolation("Payments: %s: %d instead of %d".formatted(description, actual, expected));
        }
    }

    private PaymentRun readRun(long runNumber) {
        return center.sendRequest(ApiRequest.createRequest("GET", PaymentRun.PATH, runNumber), PaymentRun.class);
    }

    private <T> T sendChange(ApiRequest request, Class<T> responseType) {
        return center.sendRequest(request.withIdempotencyKey(UUID.randomUUID().toString()), responseType);
    }
}
