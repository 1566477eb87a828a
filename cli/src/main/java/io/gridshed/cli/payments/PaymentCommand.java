package io.gridshed.cli.payments;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.DownloadCommand;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.payments.EnergyPool;
import io.gridshed.client.payments.HomeEarnings;
import io.gridshed.client.payments.PaymentItem;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.client.payments.PaymentRunRequest;
import io.gridshed.client.payments.ProgramRate;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed payment}. */
@Command(
        name = "payment",
        description = "Compute, approve and export the customers' payments.",
        subcommands = {
            PaymentCommand.StartRun.class,
            PaymentCommand.ShowRun.class,
            PaymentCommand.ListRuns.class,
            PaymentCommand.ApproveRun.class,
            ReconcileCommand.class,
            PaymentCommand.ExportRun.class,
            PaymentCommand.ShowEarnings.class,
            PaymentCommand.ListRates.class
        })
public final class PaymentCommand {
    /** Prints a run with its items. */
    abstract static class RunCommand extends OperatorCommand {
        abstract PaymentRun fetchRun(OperatorClient client);

        static PaymentRun readRun(OperatorClient client, long runNumber) {
            return client.sendRequest(ApiRequest.createRequest("GET", PaymentRun.PATH, runNumber), PaymentRun.class);
        }

        @Override
        protected final int runCommand(OperatorClient client) throws IOException {
            PaymentRun run = fetchRun(client);
            printResult(run, out -> {
                TextTable.ofFields()
                        .addField("Run", run.run())
                        .addField("State", run.state())
                        .addField("Events before", run.to())
                        .addField("Requested by", run.requestedBy())
                        .addField("Approved by", run.approvedBy())
                        .addField("Lines", run.lineCount())
                        .addField("Amount", PaymentRun.formatCents(run.amountCents()))
                        .addField(
                                "Without account",
                                run.noAccountCents() == 0 ? null : PaymentRun.formatCents(run.noAccountCents()))
                        .addField("Omissions", run.omissionCount() == 0 ? null : run.omissionCount())
                        .printTable(out, getTimes());
                if (run.itemCount() > 0) {
                    out.println();
                    tabulateItems(client, run).printTable(out);
                }
                run.omissions().forEach(omission -> out.println("OMITTED: " + omission));
            });
            return switch (run.state()) {
                case READY, APPROVED -> ExitStatus.SUCCESS;
                case RUNNING -> ExitStatus.PENDING;
                case SUPERSEDED -> ExitStatus.FAILURE;
            };
        }

        private static TextTable tabulateItems(OperatorClient client, PaymentRun run) {
            var table = new TextTable(List.of("EVENT", "SEASON", "RESULT", "VERIFIED_KWH", "LINES", "AMOUNT"));
            for (PaymentItem item : client.listAll(
                    ApiRequest.createRequest("GET", PaymentRun.ITEMS_PATH, run.run()), PaymentItem.class)) {
                table.addRow(
                        item.eventId(),
                        item.season(),
                        item.pools().stream()
                                .map(EnergyPool::resultStage)
                                .filter(Objects::nonNull)
                                .distinct()
                                .toList(),
                        item.pools().isEmpty()
                                ? null
                                : BigDecimal.valueOf(
                                        item.pools().stream()
                                                .mapToLong(EnergyPool::verifiedWh)
                                                .sum(),
                                        3),
                        item.lineCount(),
                        PaymentRun.formatCents(item.amountCents()));
            }
            return table;
        }
    }

    @Command(
            name = "run",
            description =
                    "Compute what is owed and not yet approved, with adjustments. It supersedes an unapproved run.")
    static final class StartRun extends RunCommand {
        private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

        @Option(
                names = "--to",
                paramLabel = "TIME",
                description = "Cover the events that start before this time (default: now).")
        private @Nullable String to;

        @Option(
                names = "--recheck-from",
                paramLabel = "TIME",
                description =
                        "Look up the accounts of paid events again from this time on (default: 366 days before --to).")
        private @Nullable String recheckFrom;

        @Override
        PaymentRun fetchRun(OperatorClient client) {
            var request = new PaymentRunRequest(
                    getTimes().parseDateOrTime("--to", to), getTimes().parseDateOrTime("--recheck-from", recheckFrom));
            PaymentRun run = client.sendRequest(
                    ApiRequest.createRequest("POST", PaymentRun.LIST_PATH)
                            .withJson(request)
                            .withIdempotencyKey(UUID.randomUUID().toString()),
                    PaymentRun.class);
            int reportedItemCount = -1;
            while (run.state() == PaymentRun.State.RUNNING) {
                if (run.itemCount() > reportedItemCount) {
                    reportedItemCount = run.itemCount();
                    getErr().printf("Computing run %d: %d lines so far...%n", run.run(), run.lineCount())
                            .flush();
                }
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                run = readRun(client, run.run());
            }
            return run;
        }
    }

    @Command(name = "show", description = "Show a run, with its totals by event and season.")
    static final class ShowRun extends RunCommand {
        @Parameters(paramLabel = "RUN")
        private long runNumber;

        @Override
        PaymentRun fetchRun(OperatorClient client) {
            return readRun(client, runNumber);
        }
    }

    @Command(
            name = "approve",
            description = "Add a run to the ledger. Only a later run's adjustments can change its amounts.")
    static final class ApproveRun extends RunCommand {
        @Parameters(paramLabel = "RUN")
        private long runNumber;

        @Override
        PaymentRun fetchRun(OperatorClient client) {
            return client.sendRequest(
                    ApiRequest.createRequest("POST", PaymentRun.APPROVAL_PATH, runNumber)
                            .withIdempotencyKey(UUID.randomUUID().toString()),
                    PaymentRun.class);
        }
    }

    @Command(name = "list", description = "List the runs, newest first.")
    static final class ListRuns extends ListCommand<PaymentRun> {
        ListRuns() {
            super(
                    PaymentRun.LIST_PATH,
                    PaymentRun.class,
                    "RUN",
                    "STATE",
                    "EVENTS_BEFORE",
                    "LINES",
                    "AMOUNT",
                    "APPROVED_BY");
        }

        @Override
        protected void addRow(TextTable table, PaymentRun run) {
            table.addRow(
                    run.run(),
                    run.state(),
                    run.to(),
                    run.lineCount(),
                    PaymentRun.formatCents(run.amountCents()),
                    run.approvedBy());
        }
    }

    @Command(
            name = "export",
            description = "Write an approved run's amounts per account, home and program, for billing.")
    static final class ExportRun extends DownloadCommand {
        @Parameters(paramLabel = "RUN")
        private long runNumber;

        @Option(
                names = "--lines",
                description = "Write a row per home and event or season instead. This works before the approval too.")
        private boolean shouldExportLines;

        @Override
        protected ApiRequest createRequest() {
            return ApiRequest.createRequest(
                    "GET", shouldExportLines ? PaymentRun.LINES_PATH : PaymentRun.BILLING_PATH, runNumber);
        }
    }

    @Command(name = "earnings", description = "Show what a home has earned, and why.")
    static final class ShowEarnings extends OperatorCommand {
        @Parameters(paramLabel = "HOME_ID")
        private String homeId = "";

        @Option(names = "--account", paramLabel = "ID", description = "Only the lines of this occupant.")
        private @Nullable String accountId;

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            HomeEarnings earnings = client.sendRequest(
                    ApiRequest.createRequest("GET", HomeEarnings.PATH, homeId).withQuery("account_id", accountId),
                    HomeEarnings.class);
            printResult(earnings, out -> {
                out.printf(
                        "Home %s has earned %s.%n", earnings.homeId(), PaymentRun.formatCents(earnings.totalCents()));
                var table =
                        new TextTable(List.of("RUN", "ACCOUNT", "PROGRAM", "EVENT", "SEASON", "AMOUNT", "EXPLANATION"));
                earnings.lines()
                        .forEach(line -> table.addRow(
                                line.run(),
                                line.accountId(),
                                line.program(),
                                line.eventId(),
                                line.season(),
                                PaymentRun.formatCents(line.amountCents()),
                                line.explanation()));
                table.printTable(out);
            });
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "rates", description = "List the programs' dated rates, which 'program set' changes.")
    static final class ListRates extends ListCommand<ProgramRate> {
        ListRates() {
            super(
                    ProgramRate.PATH,
                    ProgramRate.class,
                    "PROGRAM",
                    "FROM",
                    "USD_PER_KWH",
                    "USD_PER_EVENT",
                    "USD_PER_SEASON",
                    "SEASON",
                    "SOURCE");
        }

        @Override
        protected void addRow(TextTable table, ProgramRate rate) {
            table.addRow(
                    rate.program(),
                    rate.from(),
                    rate.usdPerKwh(),
                    rate.usdPerEvent(),
                    rate.usdPerSeason(),
                    rate.season(),
                    rate.source());
        }
    }
}
