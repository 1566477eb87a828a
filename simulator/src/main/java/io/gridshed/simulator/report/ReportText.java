package io.gridshed.simulator.report;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.FormatMethod;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.simulator.history.SimulatorRecord;
import io.gridshed.simulator.history.StartupRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Formats the times and costs of a {@link Report} for a terminal. A figure without a sample prints as NaN. */
public final class ReportText {
    private static final double MINUTES_PER_MONTH = 30 * 24 * 60;

    private final List<String> lines = new ArrayList<>();

    private ReportText() {}

    public static List<String> formatReport(Report report) {
        var text = new ReportText();
        text.lines.add("step               selected first_s  p50_s  p95_s  p99_s worst_p95_s worst_p99_s cores_before"
                + " us_per_command simulator_us confirmed_60_s");
        report.steps().forEach(text::addStep);
        report.events().forEach(text::addResult);
        report.paymentRuns()
                .forEach(run -> text.addLine(
                        "Payment run %d: %,d lines for %s in %.1f s",
                        run.run(), run.lineCount(), PaymentRun.formatCents(run.amountCents()), run.durationSeconds()));
        text.addRecoveries(report);
        report.statusLatency()
                .forEach((subject, latency) -> text.addLine(
                        "%s status: %d requests, %d failed, p50 %.0f ms, p99 %.0f ms",
                        subject,
                        latency.requestCount(),
                        latency.failedCount(),
                        1e3 * latency.p50Seconds(),
                        1e3 * latency.p99Seconds()));
        text.addCosts(report);
        return text.lines;
    }

    private void addStep(Report.Step step) {
        addLine(
                "%-17s %,9d %7.2f %6.2f %6.2f %6.2f %11.2f %11.2f %12.1f %14.1f %12.1f %13.2f%%",
                step.action() + " " + step.eventId(),
                step.selectedCount(),
                toNumber(step.worstRegionFirstAppliedSeconds()),
                toNumber(step.reachP50Seconds()),
                toNumber(step.reachP95Seconds()),
                toNumber(step.reachP99Seconds()),
                toNumber(step.worstRegionReachP95Seconds()),
                toNumber(step.worstRegionReachP99Seconds()),
                toNumber(step.cost().serverCoresBefore()),
                toNumber(step.cost().serverMicrosPerCommand()),
                toNumber(step.cost().simulatorMicrosPerCommand()),
                100 * toNumber(step.confirmedFractionAt60Seconds()));
        for (Map<String, Report.Reach> groups :
                Iterables.filter(List.of(step.cells(), step.linkClasses(), step.transports()), map -> map.size() > 1)) {
            groups.forEach((name, reach) -> addLine(
                    "  %-15s %,9d %14.2f %6.2f %6.2f %78.2f%%",
                    name,
                    reach.selectedCount(),
                    toNumber(reach.p50Seconds()),
                    toNumber(reach.p95Seconds()),
                    toNumber(reach.p99Seconds()),
                    100 * toNumber(reach.confirmedFractionAt60Seconds())));
        }
        Report.PowerReturn power = step.fromPowerReturn();
        if (power != null) {
            addLine(
                    "  from the return of power at %.1f s: worst region p95 %.2f s, p99 %.2f s",
                    power.atSeconds(), power.worstRegionReachP95Seconds(), power.worstRegionReachP99Seconds());
        }
    }

    private void addResult(Report.Event event) {
        Double verified = event.verifiedShedKilowattHours();
        if (verified != null) {
            addLine(
                    "result %s: error %+.2f%%%s, published after %.1f s",
                    event.eventId(),
                    100 * (verified / event.trueShedKilowattHours() - 1),
                    event.describeCoverage(),
                    toNumber(event.resultsLatencySeconds()));
        }
        Double premisesVerified = event.premisesVerifiedShedKilowattHours();
        if (premisesVerified != null) {
            addLine(
                    "premises result %s: error %+.2f%%",
                    event.eventId(), 100 * (premisesVerified / toNumber(event.premisesTrueShedKilowattHours()) - 1));
        }
    }

    private void addRecoveries(Report report) {
        Report.Backlog backlog = report.backlog();
        if (backlog.deviceCount() > 0) {
            addLine(
                    "backlog: %,d readings of %,d devices, durable after %.1f s, current state p95 %.2f s",
                    backlog.readingCount(),
                    backlog.deviceCount(),
                    backlog.drainSeconds(),
                    backlog.linkUpToCurrentStateP95Seconds());
        }
        addRecovery("reconnect to connected", backlog.connect());
        addRecovery("reconnect to durable", backlog.durable());
        addRecovery("outage end to reachable", report.outageReturns().reachable());
        addRecovery("outage end to connected", report.outageReturns().connect());
        addRecovery("outage end to durable", report.outageReturns().durable());
        if (report.outageReturns().cutShortCount() > 0) {
            addLine(
                    "outage ends cut short by the end of the run: %,d",
                    report.outageReturns().cutShortCount());
        }
        StartupRecord startup = report.startup();
        if (startup != null) {
            addLine(
                    "boot to connected: slowest %.1f s, %,d unfinished at time 0, %,d at the end",
                    startup.slowestConnectSeconds(), startup.unconnectedAtStartCount(), startup.neverConnectedCount());
            addLine(
                    "boot to durable: slowest %.1f s, %,d unfinished at time 0, %,d at the end",
                    startup.slowestHistorySeconds(),
                    startup.historyPendingAtStartCount(),
                    startup.historyNeverUploadedCount());
        }
    }

    private void addRecovery(String name, Report.Recovery recovery) {
        if (recovery.finishedCount() + recovery.unfinishedCount() + recovery.interruptedCount() > 0) {
            addLine(
                    "%s: p95 %.1f s; %,d finished, slowest %.1f s; %,d unfinished and %,d interrupted, after up to %.1f s",
                    name,
                    toNumber(recovery.p95Seconds()),
                    recovery.finishedCount(),
                    recovery.slowestFinishedSeconds(),
                    recovery.unfinishedCount(),
                    recovery.interruptedCount(),
                    recovery.longestUnfinishedSeconds());
        }
    }

    private void addCosts(Report report) {
        Cost.Idle idle = report.idle();
        if (idle != null) {
            addLine(
                    "idle from %.0f to %.0f s: servers %.2f cores, simulator %.2f cores; per device and minute %.2f"
                            + " datagrams and %.0f bytes (%.1f MB in 30 days)",
                    idle.startSeconds(),
                    idle.endSeconds(),
                    toNumber(idle.serverCores()),
                    toNumber(idle.simulatorCores()),
                    toNumber(idle.datagramsPerDeviceMinute()),
                    toNumber(idle.bytesPerDeviceMinute()),
                    toNumber(idle.bytesPerDeviceMinute()) * MINUTES_PER_MONTH / 1e6);
        }
        report.nodes()
                .forEach((nodeId, node) -> addLine(
                        "node %s: idle %.2f cores, resident %.2f GB at most, %.2f GB at the end",
                        nodeId,
                        toNumber(node.idleCores()),
                        toNumber(node.peakResidentBytes()) / 1e9,
                        toNumber(node.finalResidentBytes()) / 1e9));
        for (SimulatorRecord simulator : report.simulators()) {
            addLine(
                    "simulator: %.1f cores, lag p50 %.0f ms, p99 %.0f ms, max %.0f ms, %d comfort violations, %d comfort crossings",
                    simulator.cpuSeconds() / simulator.elapsedSeconds(),
                    simulator.lagP50Millis(),
                    simulator.lagP99Millis(),
                    simulator.lagMaxMillis(),
                    simulator.comfortViolationCount(),
                    simulator.comfortCrossingCount());
        }
    }

    @FormatMethod
    private void addLine(String format, Object... arguments) {
        lines.add(String.format(Locale.ROOT, format, arguments));
    }

    private static double toNumber(@Nullable Number value) {
        return value == null ? Double.NaN : value.doubleValue();
    }
}
