package io.gridshed.cli.baseline;

import picocli.CommandLine.Command;

/** The {@code baseline} command group. */
@Command(
        name = "baseline",
        description = "Compute shed energy from a readings file, without a cluster.",
        subcommands = BaselineComputeCommand.class)
public final class BaselineCommand {}
