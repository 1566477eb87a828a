package io.gridshed.cli.scenario;

import io.gridshed.simulator.runner.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "report",
        description = "Check a run's history and write its report.json. Exits with 1 on any violation.")
final class ReportCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "DIR", description = "The output of 'scenario run', from all shards.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        RunResult result =
                RunResult.evaluateHistory(directory, command.commandLine().getErr()::println);
        return RunSummary.printReport(result, command.commandLine().getOut());
    }
}
