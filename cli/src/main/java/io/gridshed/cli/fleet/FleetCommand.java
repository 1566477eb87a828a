package io.gridshed.cli.fleet;

import picocli.CommandLine.Command;

/** The {@code fleet} command group. */
@Command(name = "fleet", description = "Run simulated devices.", subcommands = RunCommand.class)
public final class FleetCommand {}
