package io.gridshed.simulator.runner;

import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.check.CheckReport;
import io.gridshed.simulator.check.HistoryChecker;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.report.Report;
import io.gridshed.simulator.report.ReportBuilder;
import io.gridshed.simulator.report.ReportText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;

/**
 * The evaluation of a complete history.
 *
 * @param violations one description per unexpected response or crashed node
 */
public record RunResult(Report report, CheckReport check, List<String> violations) {
    /** The file in which a run lists the violations that only it could observe, one per line. */
    static final String VIOLATIONS_FILE = "run-violations.txt";

    /** Checks the history in {@code directory}, and writes {@code check.txt}, {@code report.txt} and {@code report.json} there. */
    public static RunResult evaluateHistory(Path directory, Consumer<String> progressListener) throws IOException {
        progressListener.accept("Checking the history");
        var history = new HistoryReader(directory);
        var reportBuilder =
                ForkJoinTask.adapt(() -> ReportBuilder.readHistory(history)).fork();
        CheckReport check = HistoryChecker.checkHistory(history, ScenarioRunner.throttleProgress(progressListener));
        Files.writeString(directory.resolve("check.txt"), check.formatSummary());
        List<String> violations = Files.readAllLines(directory.resolve(VIOLATIONS_FILE));
        Report report = reportBuilder.join().assembleReport(check.getViolationCount() + violations.size());
        Mappers.JSON
                .writerWithDefaultPrettyPrinter()
                .writeValue(directory.resolve("report.json").toFile(), report);
        Files.write(directory.resolve("report.txt"), ReportText.formatReport(report));
        return new RunResult(report, check, violations);
    }
}
