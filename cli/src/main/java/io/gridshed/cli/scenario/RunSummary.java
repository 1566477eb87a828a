package io.gridshed.cli.scenario;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.simulator.report.Report;
import io.gridshed.simulator.report.ReportText;
import io.gridshed.simulator.runner.RunResult;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints the main figures of a finished run. */
public final class RunSummary {
    private RunSummary() {}

    /** Prints all figures and then the summary. Returns the run's exit status. */
    public static int printReport(RunResult result, PrintWriter output) {
        output.println();
        ReportText.formatReport(result.report()).forEach(output::println);
        return printSummary(result, output);
    }

    /** Returns the run's exit status. */
    static int printSummary(RunResult result, PrintWriter output) {
        Report report = result.report();
        output.println();
        for (Report.Step step : report.steps()) {
            if (step.reachP95Seconds() != null) {
                output.printf(
                        Locale.ROOT,
                        "%-12s %s: %,d devices, reach time p95 %.2f s, p99 %.2f s (worst region p95 %.2f s)%n",
                        step.action(),
                        step.eventId(),
                        step.selectedCount(),
                        step.reachP95Seconds(),
                        step.reachP99Seconds(),
                        step.worstRegionReachP95Seconds());
            }
        }
        for (Report.Event event : report.events()) {
            Double verified = event.verifiedShedKilowattHours();
            if (verified != null) {
                output.printf(
                        Locale.ROOT,
                        "result       %s: verified %,.1f kWh, simulator's truth %,.1f kWh (%+.1f%%)%s%n",
                        event.eventId(),
                        verified,
                        event.trueShedKilowattHours(),
                        100 * (verified / event.trueShedKilowattHours() - 1),
                        event.describeCoverage());
            }
        }
        if (!result.check().hasPassed()) {
            output.print(result.check().formatSummary());
        }
        result.violations().forEach(violation -> output.println("VIOLATION: " + violation));
        output.printf(Locale.ROOT, "history      %,d violations%n", report.violationCount());
        return report.violationCount() == 0 && result.check().hasPassed() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }
}
