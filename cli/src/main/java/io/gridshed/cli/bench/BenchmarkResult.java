package io.gridshed.cli.bench;

import io.gridshed.simulator.report.Report;
import io.gridshed.simulator.report.ReportText;
import java.util.Locale;

/**
 * The figures of one run.
 *
 * @param heapBytesPerDevice the live heap of a region node, fixed costs included, per device of its region
 */
record BenchmarkResult(Report report, double heapBytesPerDevice) {
    String formatTable(String name) {
        return String.format(
                Locale.ROOT,
                "%s: %,d devices, %d violations%n%s%nlive heap: %.0f bytes per device and node",
                name,
                report.deviceCount(),
                report.violationCount(),
                String.join(System.lineSeparator(), ReportText.formatReport(report)),
                heapBytesPerDevice);
    }
}
