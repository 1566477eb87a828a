package io.gridshed.cli.cluster;

import io.gridshed.api.cluster.ClusterInitializer;
import io.gridshed.api.config.ClusterDirectory;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Write a new cluster's configuration, secrets and empty logs.")
final class InitCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private LayoutOptions layout;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        ClusterInitializer.initializeCluster(directory, layout.createConfig());
        command.commandLine().getOut().println("Wrote " + directory.configFile());
        return ExitStatus.SUCCESS;
    }
}
