package io.gridshed.cli.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.check.CheckReport;
import io.gridshed.simulator.check.HistoryChecker;
import io.gridshed.simulator.history.HistoryReader;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "check",
        description = "Check a recorded history against the promises. Exits with 1 unless all are kept.")
final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "DIR", description = "The output directory of `scenario run`.")
    private Path historyDirectory;

    @Option(names = "--json", description = "Print JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws JsonProcessingException {
        CheckReport report = HistoryChecker.checkHistory(new HistoryReader(historyDirectory));
        PrintWriter output = command.commandLine().getOut();
        if (isJson) {
            output.println(Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(report));
        } else {
            output.print(report.formatSummary());
            output.println("Violations: " + report.getViolationCount());
        }
        return report.hasPassed() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }
}
