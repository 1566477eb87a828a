package io.gridshed.cli.payments;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.OutputFiles;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.files.format.Checks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed payment reconcile}. The same files give the same output, so it can be repeated. */
@Command(
        name = "reconcile",
        description = "Approve the first run after a restore, and write for billing only what lost runs have not paid.")
final class ReconcileCommand extends OperatorCommand {

    @Parameters(index = "0", paramLabel = "RUN")
    private long runNumber;

    @Parameters(
            index = "1..*",
            paramLabel = "FILE",
            description = "Every export that billing has received since the backup. Earlier ones do no harm.")
    private List<Path> exportFiles = List.of();

    @Option(names = "--no-exports", description = "Billing has received nothing since the backup.")
    private boolean hasNoExports;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "A new CSV file for billing.")
    private Path outputFile;

    @Option(
            names = "--overpayments",
            paramLabel = "keep|reclaim",
            description =
                    "What becomes of billed amounts that the run does not explain, such as those for lost events.")
    private @Nullable String overpayments;

    @Option(
            names = "--billed-to",
            paramLabel = "TIME",
            description =
                    "The latest --to of any lost run; a run without --to ends at the time of its start. Later events explain no billed amount.")
    private @Nullable String billedTo;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        Checks.checkInput(exportFiles.isEmpty() == hasNoExports, "Name billing's exports, or pass --no-exports");
        Checks.checkInput(
                overpayments == null || List.of("keep", "reclaim").contains(overpayments),
                "--overpayments=" + overpayments + " must be keep or reclaim");
        PaymentRun run = PaymentCommand.RunCommand.readRun(client, runNumber);
        var difference = new BillingDifference(runNumber, findLastApprovedNumber(client));
        for (Path file : exportFiles) {
            difference.readBillingExport(file);
        }
        List<Long> lostRuns = difference.listLostRuns();
        Instant billedEnd = lostRuns.isEmpty() ? null : subtractLostRuns(client, run, difference, lostRuns);
        OutputFiles.writeNewFile(outputFile, output -> {
            if (billedEnd != null && run.state() == PaymentRun.State.READY) {
                sendKeptOverpayments(client, difference, billedEnd);
            }
            client.sendRequest(
                    ApiRequest.createRequest("POST", PaymentRun.APPROVAL_PATH, runNumber)
                            .withQuery("lost_runs", lostRuns.isEmpty() ? "none" : "offset")
                            .withIdempotencyKey(UUID.randomUUID().toString()),
                    PaymentRun.class);
            if (lostRuns.isEmpty()) {
                try (var export =
                        client.openResponse(ApiRequest.createRequest("GET", PaymentRun.BILLING_PATH, runNumber))) {
                    export.transferTo(output);
                }
            } else {
                difference.writeBilling(output, "keep".equals(overpayments));
            }
        });
        getErr().println("Approved run=%d, less the lost runs=%s. Give billing %s."
                .formatted(runNumber, lostRuns, outputFile));
        return ExitStatus.SUCCESS;
    }

    private void sendKeptOverpayments(OperatorClient client, BillingDifference difference, Instant billedEnd)
            throws IOException {
        Path file = Files.createTempFile("gridshed-overpayments", ".csv");
        try {
            difference.writeKeptOverpayments(Files.newOutputStream(file), "keep".equals(overpayments));
            client.sendRequest(
                    ApiRequest.createRequest("POST", PaymentRun.OVERPAYMENTS_PATH, runNumber)
                            .withQuery("billed_to", billedEnd)
                            .withFile(MediaTypes.CSV, file),
                    PaymentRun.class);
        } finally {
            Files.delete(file);
        }
    }

    /** Returns the end of the lost runs' period. Throws if the amounts for billing depend on something that the operator has not stated. */
    private Instant subtractLostRuns(
            OperatorClient client, PaymentRun run, BillingDifference difference, List<Long> lostRuns)
            throws IOException {
        Instant restoreTime = findRestoreTime(client, run, lostRuns.getLast());
        Instant statedEnd = getTimes().parseDateOrTime("--billed-to", billedTo);
        Instant billedEnd = statedEnd == null ? restoreTime : Comparators.min(statedEnd, restoreTime);
        var unbilled = new UnbilledSubjects(
                billedEnd,
                readEventStarts(client),
                ImmutableList.copyOf(
                        client.listAll(ApiRequest.createRequest("GET", ProgramRate.PATH), ProgramRate.class)));
        try (var lines = client.openResponse(ApiRequest.createRequest("GET", PaymentRun.LINES_PATH, runNumber))) {
            difference.readRunLines(lines, unbilled);
        }
        if ("reclaim".equals(overpayments)) {
            return billedEnd;
        }
        Checks.checkInput(
                !run.to().isBefore(billedEnd),
                "run=%d ends at to=%s, and the lost runs may have paid events until %s, which a later run would pay again. Start a run without --to."
                        .formatted(runNumber, run.to(), billedEnd));
        Checks.checkInput(
                statedEnd != null || !difference.dependsOnBilledPeriod(),
                "The exports do not show which events of run=%d the lost runs=%s paid. Pass --billed-to with the latest --to of any of them; a run without --to ends at the time of its start."
                        .formatted(runNumber, lostRuns));
        printAmbiguousPayees(difference.describeAmbiguousPayees());
        Checks.checkInput(
                overpayments != null || difference.sumOverpaymentCents() == 0,
                "The lost runs=%s paid %s more than run=%d books for the events before %s. It has omission_count=%d. Repeat the lost imports, rates and corrections, and start another run. If only lost events remain, pass --overpayments keep, or else reclaim."
                        .formatted(
                                lostRuns,
                                PaymentRun.formatCents(difference.sumOverpaymentCents()),
                                runNumber,
                                billedEnd,
                                run.omissionCount()));
        return billedEnd;
    }

    private void printAmbiguousPayees(List<String> descriptions) {
        if (!descriptions.isEmpty()) {
            descriptions.forEach(getErr()::println);
            getErr().println(
                            "Warning: the exports do not show whether the lost runs billed the corrections of these payees (payee_count=%d). Unless overpayments are reclaimed, billing gets amount_cents, and between min_cents and max_cents is due. Check them, and settle any difference in billing."
                                    .formatted(descriptions.size()));
        }
    }

    /** A restore adds an empty run, which is the ledger's first one with a number above {@code lastLostNumber}. */
    private static Instant findRestoreTime(OperatorClient client, PaymentRun reconciledRun, long lastLostNumber) {
        PaymentRun firstRun = reconciledRun;
        for (PaymentRun run : client.listAll(ApiRequest.createRequest("GET", PaymentRun.LIST_PATH), PaymentRun.class)) {
            if (run.run() > lastLostNumber && run.run() < firstRun.run()) {
                firstRun = run;
            }
        }
        return firstRun.requestedAt();
    }

    private static Map<String, Instant> readEventStarts(OperatorClient client) {
        Map<String, Instant> startsByEventId = new HashMap<>();
        for (EventSummary event : client.listAll(ApiRequest.createRequest("GET", "/v1/events"), EventSummary.class)) {
            startsByEventId.put(event.eventId(), event.start());
        }
        return startsByEventId;
    }

    private long findLastApprovedNumber(OperatorClient client) {
        for (PaymentRun run : client.listAll(ApiRequest.createRequest("GET", PaymentRun.LIST_PATH), PaymentRun.class)) {
            if (run.run() < runNumber && run.state() == PaymentRun.State.APPROVED) {
                return run.run();
            }
        }
        return 0;
    }
}
