package io.gridshed.cli.cluster;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.simulator.runner.ScenarioSettings;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Write a new cluster's configuration, secrets and empty logs.")
final class InitCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private LayoutOptions layout;

    @Mixin
    private ArchiveOptions archive;

    @Option(
            names = "--scenario",
            paramLabel = "FILE",
            description =
                    "Take the reading interval and the settings from this scenario, for 'scenario run --data-dir'.")
    private @Nullable Path scenarioFile;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        ClusterConfig config = layout.createConfig();
        if (scenarioFile == null) {
            layout.checkTimeZoneIsKnown();
        } else {
            var overrides = new ScenarioFiles.Overrides(null, null, Map.of());
            config = ScenarioSettings.applySettings(
                    ScenarioFiles.readScenario(scenarioFile, overrides).scenario(), config);
        }
        archive.initializeCluster(directory, config, command.commandLine().getErr());
        command.commandLine().getOut().println("Wrote " + directory.configFile());
        for (String site : config.getSiteNames()) {
            command.commandLine()
                    .getOut()
                    .println(FaultTolerance.computeTolerance(config.getVoters(site), _ -> true)
                            .formatSummary(site));
        }
        return ExitStatus.SUCCESS;
    }
}
