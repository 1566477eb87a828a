package io.gridshed.cli.scenario;

import picocli.CommandLine.Command;

/** The {@code scenario} command group. */
@Command(
        name = "scenario",
        description = "Run scenario files.",
        subcommands = {RunCommand.class, ReportCommand.class})
public final class ScenarioCommand {}
