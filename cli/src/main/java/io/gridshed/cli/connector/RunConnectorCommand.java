package io.gridshed.cli.connector;

import io.gridshed.cli.cluster.ServerProcess;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.connector.ConnectorProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "run", description = "Run one connector process in the foreground.")
final class RunConnectorCommand implements Callable<Integer> {
    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private ServerProcess server;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The cluster's cluster.yaml (default: the one in --data-dir).")
    private @Nullable Path configFile;

    @Parameters(paramLabel = "PROCESS", description = "The process's identifier in that file.")
    private String processId;

    @Override
    public Integer call() throws IOException, InterruptedException {
        server.installFailureHandlers();
        ClusterDirectory directory =
                configFile == null ? dataDirectory.getClusterDirectory() : new ClusterDirectory(configFile);
        ConnectorProcess process = ConnectorProcess.startProcess(directory, processId);
        return server.runUntilStopped(process, process.getExitReason(), process.getMetrics(), "process=" + processId);
    }
}
