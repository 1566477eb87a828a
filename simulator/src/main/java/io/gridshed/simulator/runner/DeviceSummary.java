package io.gridshed.simulator.runner;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.io.MoreFiles;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.check.DeviceFindings;
import io.gridshed.simulator.check.HistoryChecker;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.report.DeviceMeasures;
import io.gridshed.simulator.report.ReportBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** All that a run's check and report need from the rows of some devices. A shard's summary replaces its rows. */
record DeviceSummary(DeviceFindings findings, DeviceMeasures measures) {

    /** Checks and measures {@code partitions} in parallel. */
    static DeviceSummary summarizePartitions(
            List<HistorySource> partitions, HistoryChecker checker, ReportBuilder reportBuilder) {
        return partitions.parallelStream()
                .map(partition ->
                        new DeviceSummary(checker.checkPartition(partition), reportBuilder.measurePartition(partition)))
                .reduce(DeviceSummary::addSummary)
                .orElseThrow(() -> new InvalidInputException("The history has no devices"));
    }

    /** Returns the sum of the shards' summaries in {@code directory}, if it has any. */
    static Optional<DeviceSummary> readSummaries(Path directory) throws IOException {
        List<DeviceSummary> summaries = new ArrayList<>();
        for (Path file : MoreFiles.listFiles(directory).stream().sorted().toList()) {
            if (file.getFileName().toString().matches("summary-shard[0-9]+\\.json")) {
                try {
                    summaries.add(DeviceMeasures.MAPPER.readValue(file.toFile(), DeviceSummary.class));
                } catch (JsonProcessingException e) {
                    throw new InvalidInputException(file + ": " + Mappers.describeError(e), e);
                }
            }
        }
        return summaries.stream().reduce(DeviceSummary::addSummary);
    }

    Path writeFile(Path directory, int shardIndex) throws IOException {
        return Files.write(
                directory.resolve("summary-shard" + shardIndex + ".json"),
                DeviceMeasures.MAPPER.writeValueAsBytes(this));
    }

    private DeviceSummary addSummary(DeviceSummary other) {
        return new DeviceSummary(findings.addFindings(other.findings), measures.addMeasures(other.measures));
    }
}
