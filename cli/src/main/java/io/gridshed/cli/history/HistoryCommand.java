package io.gridshed.cli.history;

import picocli.CommandLine.Command;

/** The {@code history} command group. */
@Command(
        name = "history",
        description = "Examine the history that a scenario recorded.",
        subcommands = {CheckCommand.class, ExportCommand.class})
public final class HistoryCommand {}
