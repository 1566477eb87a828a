package io.gridshed.simulator.runner;

import io.gridshed.files.format.InvalidInputException;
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
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The evaluation of a complete history.
 *
 * @param violations one description per unexpected response or crashed node
 */
public record RunResult(Report report, CheckReport check, List<String> violations) {
    /** The file in which a run lists the violations that only it could observe, one per line. */
    static final String VIOLATIONS_FILE = "run-violations.txt";

    /**
     * Checks and measures the devices of one shard, and returns the file of the summary that {@link #evaluateHistory} uses in place of their rows.
     *
     * @param directory has the binary files of that shard alone, and the JSON Lines files of the operator
     */
    public static Path summarizeShard(Path directory, int shardIndex) throws IOException {
        var history = new HistoryReader(directory);
        return DeviceSummary.summarizePartitions(
                        history.listPresentPartitions(), new HistoryChecker(history), new ReportBuilder(history))
                .writeFile(directory, shardIndex);
    }

    /** Checks the history in {@code directory}, and writes {@code check.txt}, {@code report.txt} and {@code report.json} there. */
    public static RunResult evaluateHistory(Path directory, Consumer<String> progressListener) throws IOException {
        progressListener.accept("Checking the history");
        var history = new HistoryReader(directory);
        var checker = new HistoryChecker(history);
        var reportBuilder = new ReportBuilder(history);
        Optional<DeviceSummary> shardSummaries = DeviceSummary.readSummaries(directory);
        DeviceSummary summary = shardSummaries.orElseGet(
                () -> DeviceSummary.summarizePartitions(history.listPartitions(), checker, reportBuilder));
        int deviceCount = history.readRun().deviceCount();
        if (shardSummaries.isPresent() && summary.measures().getDeviceCount() != deviceCount) {
            throw new InvalidInputException(
                    "%s: the files summary-shard*.json cover %d of device_count=%d. Copy every shard's summary into it."
                            .formatted(directory, summary.measures().getDeviceCount(), deviceCount));
        }
        CheckReport check = checker.finishCheck(summary.findings());
        Files.writeString(directory.resolve("check.txt"), check.formatSummary());
        List<String> violations = Files.readAllLines(directory.resolve(VIOLATIONS_FILE));
        Report report = reportBuilder.assembleReport(summary.measures(), check.getViolationCount() + violations.size());
        Mappers.JSON
                .writerWithDefaultPrettyPrinter()
                .writeValue(directory.resolve("report.json").toFile(), report);
        Files.write(directory.resolve("report.txt"), ReportText.formatReport(report));
        return new RunResult(report, check, violations);
    }
}
