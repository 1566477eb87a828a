package io.gridshed.cli.history;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.simulator.history.HistoryExporter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Write a binary history as CSV and JSON Lines files, into the same directory.")
final class ExportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "DIR", description = "The output directory of `scenario run`.")
    private Path historyDirectory;

    @Override
    public Integer call() throws IOException {
        command.commandLine()
                .getOut()
                .println(
                        HistoryExporter.exportHistory(historyDirectory)
                                ? "Wrote the text files to " + historyDirectory
                                : historyDirectory + " already has the text files");
        return ExitStatus.SUCCESS;
    }
}
