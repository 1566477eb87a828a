package io.gridshed.cli.payments;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.OutputFiles;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.Checks;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.payments.PaymentRun;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
        Set<String> postRestoreEventIds = lostRuns.isEmpty()
                ? Set.of()
                : listEventIdsSince(client, findRestoreTime(client, run, lostRuns.getLast()));
        difference.readRunLines(
                client.openResponse(ApiRequest.createRequest("GET", PaymentRun.LINES_PATH, runNumber)),
                postRestoreEventIds);
        Checks.checkInput(
                overpayments != null || difference.sumOverpaymentCents() == 0,
                "The lost runs=%s paid %s more than run=%d books for the events before the restore. It has omission_count=%d. Repeat the lost imports, rates and corrections, and start another run. If only lost events remain, pass --overpayments keep, or else reclaim."
                        .formatted(
                                lostRuns,
                                PaymentRun.formatCents(difference.sumOverpaymentCents()),
                                runNumber,
                                run.omissionCount()));
        OutputFiles.writeNewFile(outputFile, output -> {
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

    private static Set<String> listEventIdsSince(OperatorClient client, Instant minStart) {
        Set<String> eventIds = new HashSet<>();
        for (EventSummary event : client.listAll(ApiRequest.createRequest("GET", "/v1/events"), EventSummary.class)) {
            if (!event.start().isBefore(minStart)) {
                eventIds.add(event.eventId());
            }
        }
        return eventIds;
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
