package io.gridshed.cli.bench;

import com.google.errorprone.annotations.FormatMethod;
import io.gridshed.simulator.history.SimulatorRecord;
import io.gridshed.simulator.report.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one run.
 *
 * @param startSeconds the timeline's time 0, on the clock of {@code serverCpu}
 * @param heapBytesPerDevice the live heap of a region node, fixed costs included, per device of its region
 */
record BenchmarkResult(Report report, double startSeconds, CpuSeries serverCpu, double heapBytesPerDevice) {
    String formatTable(String name) {
        List<String> lines = new ArrayList<>();
        lines.add(formatText("%s: %,d devices, %d violations", name, report.deviceCount(), report.violationCount()));
        lines.add(
                "step               selected first_s  p50_s  p95_s  p99_s worst_p95_s worst_p99_s cores_before us_per_command");
        report.steps().forEach(step -> lines.add(formatStep(step)));
        for (Report.Event event : report.events()) {
            Double verified = event.verifiedShedKilowattHours();
            if (verified != null) {
                lines.add(formatText(
                        "result %s: error %+.2f%%, published after %.1f s",
                        event.eventId(),
                        100 * (verified / event.trueShedKilowattHours() - 1),
                        toNumber(event.resultsLatencySeconds())));
            }
        }
        Report.Backlog backlog = report.backlog();
        if (backlog.deviceCount() > 0) {
            lines.add(formatText(
                    "backlog: %,d readings of %,d devices, durable after %.1f s, current state p95 %.2f s",
                    backlog.readingCount(),
                    backlog.deviceCount(),
                    backlog.drainSeconds(),
                    backlog.linkUpToCurrentStateP95Seconds()));
        }
        report.statusLatency()
                .forEach((subject, latency) -> lines.add(formatText(
                        "%s status: %d requests, p50 %.0f ms, p99 %.0f ms",
                        subject, latency.requestCount(), 1e3 * latency.p50Seconds(), 1e3 * latency.p99Seconds())));
        lines.add(formatText("live heap: %.0f bytes per device and node", heapBytesPerDevice));
        for (SimulatorRecord simulator : report.simulators()) {
            lines.add(formatText(
                    "simulator: %.1f cores, lag p50 %.0f ms, p99 %.0f ms",
                    simulator.cpuSeconds() / simulator.elapsedSeconds(),
                    simulator.lagP50Millis(),
                    simulator.lagP99Millis()));
        }
        return String.join(System.lineSeparator(), lines);
    }

    private String formatStep(Report.Step step) {
        double stepSeconds = startSeconds + step.atSeconds().doubleValue();
        return formatText(
                "%-17s %,9d %7.2f %6.2f %6.2f %6.2f %11.2f %11.2f %12.1f %14.1f",
                step.action() + " " + step.eventId(),
                step.selectedCount(),
                toNumber(step.worstRegionFirstAppliedSeconds()),
                toNumber(step.reachP50Seconds()),
                toNumber(step.reachP95Seconds()),
                toNumber(step.reachP99Seconds()),
                toNumber(step.worstRegionReachP95Seconds()),
                toNumber(step.worstRegionReachP99Seconds()),
                serverCpu.getCoreCountBefore(stepSeconds),
                1e6 * serverCpu.getAddedCpuSeconds(stepSeconds) / step.onlineCount());
    }

    private static double toNumber(@Nullable Double value) {
        return value == null ? Double.NaN : value;
    }

    @FormatMethod
    private static String formatText(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
