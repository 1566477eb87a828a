package io.gridshed.cli.bench;

import com.google.common.math.Quantiles;
import io.gridshed.cli.operator.TextTable;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The figures of {@code bench overload}.
 *
 * @param publicationTime from the cancel of the feeder events until each request for a result was answered
 * @param finalUsageByNodeId after the results
 */
record OverloadReport(
        List<String> nodeIds,
        Phase quiet,
        Phase loaded,
        Map<String, NodeUsage> finalUsageByNodeId,
        List<RequestStream.Summary> streams,
        int feederEventCount,
        Duration publicationTime,
        List<String> feederEventFailures) {
    /** @param usageByNodeId at the end of the phase */
    record Phase(Probes.Samples samples, Map<String, NodeUsage> usageByNodeId) {
        private @Nullable Double findPercentile(String name, int percentile) {
            List<Double> seconds = samples.secondsByName().get(name);
            return seconds.isEmpty()
                    ? null
                    : Quantiles.percentiles().index(percentile).compute(seconds);
        }
    }

    List<String> listFailures() {
        List<String> failures = new ArrayList<>(feederEventFailures);
        failures.addAll(quiet.samples().failures());
        failures.addAll(loaded.samples().failures());
        for (String nodeId : nodeIds) {
            NodeUsage before = quiet.usageByNodeId().get(nodeId);
            NodeUsage after = finalUsageByNodeId.get(nodeId);
            if (before == null || after == null || before.startSeconds() != after.startSeconds()) {
                failures.add("node=" + nodeId + " has restarted or does not answer");
            }
        }
        return failures;
    }

    void printReport(PrintWriter out) {
        for (TextTable table : List.of(createProbeTable(), createLoadTable(), createNodeTable())) {
            table.printTable(out);
            out.println();
        }
        out.printf(
                Locale.ROOT,
                "Results of %d feeder events: %.1f s%n",
                feederEventCount,
                publicationTime.toMillis() / 1e3);
        out.println("Failures: " + listFailures().size());
        listFailures().forEach(out::println);
    }

    private TextTable createProbeTable() {
        var table = new TextTable(List.of("probe", "quiet_p50_s", "quiet_max_s", "loaded_p50_s", "loaded_max_s"));
        for (String name : quiet.samples().secondsByName().keySet()) {
            table.addRow(
                    name,
                    quiet.findPercentile(name, 50),
                    quiet.findPercentile(name, 100),
                    loaded.findPercentile(name, 50),
                    loaded.findPercentile(name, 100));
        }
        return table;
    }

    private TextTable createLoadTable() {
        var table = new TextTable(List.of("load", "p50_s", "p99_s", "outcomes"));
        streams.forEach(stream -> table.addRow(
                stream.name(),
                stream.medianSeconds(),
                stream.p99Seconds(),
                stream.outcomes().entrySet()));
        return table;
    }

    private TextTable createNodeTable() {
        var table = new TextTable(List.of(
                "node",
                "loaded_cores",
                "quiet_old_heap_mb",
                "loaded_old_heap_mb",
                "quiet_resident_mb",
                "loaded_resident_mb",
                "max_pause_s",
                "loaded_files",
                "added_log_lines"));
        quiet.usageByNodeId().forEach((nodeId, before) -> {
            NodeUsage after = loaded.usageByNodeId().get(nodeId);
            if (after != null) {
                table.addRow(
                        nodeId,
                        (after.cpuSeconds() - before.cpuSeconds()) / (after.uptimeSeconds() - before.uptimeSeconds()),
                        Math.round(before.oldHeapBytes() / 1e6),
                        Math.round(after.oldHeapBytes() / 1e6),
                        Math.round(before.residentBytes() / 1e6),
                        Math.round(after.residentBytes() / 1e6),
                        after.maxPauseSeconds(),
                        Math.round(after.openFileCount()),
                        Math.round(after.logLineCount() - before.logLineCount()));
            }
        });
        return table;
    }
}
