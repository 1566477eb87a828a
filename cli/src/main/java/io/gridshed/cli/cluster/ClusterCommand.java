package io.gridshed.cli.cluster;

import picocli.CommandLine.Command;

/** The {@code cluster} command group. */
@Command(
        name = "cluster",
        description = "Create a cluster, and start, inspect or stop its processes on this machine.",
        subcommands = {
            InitCommand.class,
            UpCommand.class,
            StatusCommand.class,
            RestartCommand.class,
            DownCommand.class,
            BundleCommand.class,
            AddNodeCommand.class,
            RemoveNodeCommand.class,
            ApplyCommand.class,
            UpgradeCommand.class,
            TopologyCommand.class
        })
public final class ClusterCommand {}
