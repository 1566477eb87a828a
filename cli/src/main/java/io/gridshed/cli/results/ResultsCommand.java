package io.gridshed.cli.results;

import picocli.CommandLine.Command;

/** The {@code results} command group. */
@Command(
        name = "results",
        description = "Read, compare, export and audit the verified results of events.",
        subcommands = {
            ShowCommand.class,
            RequestCommand.class,
            ViewCommand.class,
            ChangeMethodCommand.class,
            DiffCommand.class,
            ExportCommand.class,
            ProofCommand.class,
            StatementCommand.class,
            AuditCommand.class
        })
public final class ResultsCommand {}
