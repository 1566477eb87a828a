package io.gridshed.cli.backup;

import io.gridshed.archive.LogRestorer;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code gridshed region init-cell}. */
@Command(
        name = "init-cell",
        description = "Create the empty logs of a new cell for a region that has lost its nodes and its archive.")
public final class InitCellCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Parameters(paramLabel = "REGION")
    private String region;

    private record EmptySource(PrintWriter warnings) implements RestoreSource {
        @Override
        public void checkLog(String site, LogKind log, LogRestorer archive) {
            if (archive.getHead().getSequence() > 0) {
                warnings.println(
                        "The new cell lacks the history in %s/%s of the archive, which stays there. To get it back, delete the records after sequence=%d, and run 'gridshed archive restore'."
                                .formatted(
                                        site,
                                        log.getLogName(),
                                        archive.getHead().getSequence()));
            }
        }

        @Override
        public long loadLog(String site, LogKind log, LogRestorer archive, StateMachine stateMachine, Path directory) {
            return archive.getRestoredIndex();
        }

        @Override
        public void detachCell(String region, CellStateMachine state, long logIndex) {}
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterDirectory cluster = dataDirectory.getClusterDirectory();
        PrintWriter progress = command.commandLine().getErr();
        SiteRestorer.restoreSites(
                cluster,
                new EmptySource(progress),
                Set.of(cluster.readConfig().getCellMap().requireCell(region)),
                /* isDrill= */ false,
                progress);
        return ExitStatus.SUCCESS;
    }
}
