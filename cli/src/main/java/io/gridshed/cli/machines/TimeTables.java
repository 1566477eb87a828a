package io.gridshed.cli.machines;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.errorprone.annotations.FormatMethod;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.report.Report;
import io.gridshed.simulator.scenario.Timeline;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Formats, in Markdown, how long a run's steps took beside their limits, and what the machines did meanwhile. */
final class TimeTables {
    /** From journal/reports/device-path.md: the round trips of a command on lossy links, and the control path with the links' delay. */
    private static final double ROUND_TRIPS_PER_COMMAND = 1.22;

    private static final double FIXED_SECONDS = 0.35;
    private static final int LAST_MACHINE_COUNT = 3;
    private static final int BUSIEST_GROUP_COUNT = 5;
    private static final long SAMPLE_MARGIN_MICROS = 2_000_000;

    /** A fault counts as a cause in the steps that begin within this time of it. */
    private static final long FAULT_EFFECT_MICROS = 30_000_000;

    private final Report report;
    private final ClusterConfig config;
    private final List<ServerFaultRecord> faults;
    private final List<Phase> phases;
    private final List<MachineSeries> servers;
    private final List<MachineSeries> fleet;
    private final Map<String, Double> serverRates = new HashMap<>();
    private final Map<String, Double> fleetRates = new HashMap<>();
    private final Map<Phase, StepProgress> progressByPhase = new LinkedHashMap<>();
    private final StringBuilder text = new StringBuilder();

    /** @param ratesByFleetHost the results of {@link LinkProbe#measureRates} */
    TimeTables(
            MachinePlan plan,
            ClusterConfig config,
            Path historyDirectory,
            Report report,
            Map<String, double[]> ratesByFleetHost) {
        this.report = report;
        this.config = config;
        var history = new HistoryReader(historyDirectory);
        faults = history.readRecords(HistoryFile.SERVER_FAULTS);
        phases = Phase.listPhases(history, report);
        RangeSet<Long> periods = ImmutableRangeSet.unionOf(Lists.transform(
                phases,
                phase -> Range.closed(
                        phase.startMicros() - SAMPLE_MARGIN_MICROS, phase.endMicros() + SAMPLE_MARGIN_MICROS)));
        servers = plan.serverHosts().parallelStream()
                .map(host -> MachineSeries.readFile(historyDirectory, host, periods))
                .toList();
        fleet = plan.fleetHosts().parallelStream()
                .map(host -> MachineSeries.readFile(historyDirectory, host, periods))
                .toList();
        ratesByFleetHost.forEach((fleetHost, rates) -> {
            fleetRates.put(fleetHost, DoubleStream.of(rates).sum());
            for (int index = 0; index < rates.length; index++) {
                serverRates.merge(plan.serverHosts().get(index), rates[index], Double::sum);
            }
        });
        phases.stream()
                .filter(phase -> phase.step() != null)
                .forEach(phase -> progressByPhase.put(phase, StepProgress.measureStep(phase, servers, serverRates)));
    }

    String formatTables() {
        text.setLength(0);
        addLinks();
        addJob();
        addResources();
        addLastMachines();
        addTable("Single requests", "Latencies in ms.", "Request | Count | Failed | Typical | Slowest 1%");
        report.statusLatency()
                .forEach((subject, latency) -> addRow(
                        "%s status | %,d | %,d | %.0f | %.0f",
                        subject,
                        latency.requestCount(),
                        latency.failedCount(),
                        1e3 * latency.p50Seconds(),
                        1e3 * latency.p99Seconds()));
        return text.toString();
    }

    private void addLinks() {
        addTable(
                "Links",
                "Round trips a second of a program that only echoes, on all machines at once. The weaker side limits both.",
                "Machines | Count | Slowest | Median | Fastest | Total");
        ImmutableMap.of("Servers", serverRates, "Fleet", fleetRates).forEach((name, ratesByHost) -> {
            List<Double> rates = ratesByHost.values().stream().sorted().toList();
            addRow(
                    "%s | %d | %,.0f | %,.0f | %,.0f | %,.0f",
                    name,
                    rates.size(),
                    rates.getFirst(),
                    rates.get(rates.size() / 2),
                    rates.getLast(),
                    rates.stream().reduce(0.0, Double::sum));
        });
    }

    private void addJob() {
        addTable(
                "The job",
                "Seconds, in the worst region. The limit of p95 is %s s, plus %s round trips per command on the links of the machines that took part. A machine has finished when it has 95%% of its confirmations."
                        .formatted(FIXED_SECONDS, ROUND_TRIPS_PER_COMMAND),
                "Step | Commands | Limit | First command | p95 | p99 | Machines | Finished: half; 90%; last | Pushes per command");
        progressByPhase.forEach((phase, progress) -> {
            Report.Step step = requireNonNull(phase.step());
            double linkRate = progress.machines().stream()
                    .mapToDouble(StepProgress.Machine::linkRate)
                    .sum();
            addRow(
                    "%s | %,d | %.2f | %.2f | %.2f | %.2f | %d | %.2f; %.2f; %.2f | %.2f",
                    phase.name(),
                    step.selectedCount(),
                    FIXED_SECONDS + ROUND_TRIPS_PER_COMMAND * step.selectedCount() / linkRate,
                    requireNonNullElse(step.worstRegionFirstAppliedSeconds(), Double.NaN),
                    requireNonNullElse(step.worstRegionReachP95Seconds(), Double.NaN),
                    requireNonNullElse(step.worstRegionReachP99Seconds(), Double.NaN),
                    progress.machines().size(),
                    progress.findQuantile(0.5, StepProgress.Machine::finishSeconds),
                    progress.findQuantile(0.9, StepProgress.Machine::finishSeconds),
                    progress.findQuantile(1, StepProgress.Machine::finishSeconds),
                    progress.pushCount() / step.selectedCount());
        });
    }

    private void addResources() {
        addTable(
                "Where the time went",
                "Until 90% of the machines had finished, or the result was published. Sending is kernel time, and the host takes time from a virtual machine.",
                "Step | Machines | Seconds | Computing; kernel; disk; host; idle, % | Cores' worth of waiting for a core | Dropped by links; by sockets | Busiest threads, in cores");
        for (Phase phase : phases) {
            StepProgress progress = progressByPhase.get(phase);
            long endMicros = progress == null || progress.machines().isEmpty()
                    ? phase.endMicros()
                    : phase.startMicros()
                            + Timeline.toMicros(progress.findQuantile(0.9, StepProgress.Machine::finishSeconds));
            addResourceRow(phase, "Servers", servers, endMicros);
            addResourceRow(phase, "Fleet", fleet, endMicros);
        }
    }

    private void addResourceRow(Phase phase, String kind, List<MachineSeries> machines, long endMicros) {
        Map<String, Double> totals = new HashMap<>();
        machines.forEach(series -> series.computeIncreases(phase.startMicros(), endMicros)
                .forEach((name, increase) -> totals.merge(name, increase, Double::sum)));
        double millis = (endMicros - phase.startMicros()) / 1e3;
        double tickCount = MachineSample.CPU_STATES.stream()
                .mapToDouble(state -> totals.getOrDefault(state, 0.0))
                .sum();
        addRow(
                "%s | %s | %.2f | %s | %.1f | %,.0f; %,.0f | %s",
                phase.name(),
                kind,
                millis / 1e3,
                MachineSample.CPU_STATES.stream()
                        .map(state -> Long.toString(Math.round(100 * totals.getOrDefault(state, 0.0) / tickCount)))
                        .collect(Collectors.joining("; ")),
                totals.getOrDefault(MachineSample.RUNNABLE_MILLIS, 0.0) / millis,
                totals.getOrDefault(MachineSample.LINK_DROPS, 0.0),
                totals.getOrDefault(MachineSample.SOCKET_DROPS, 0.0),
                totals.entrySet().stream()
                        .filter(total -> total.getKey().startsWith(MachineSample.THREAD_PREFIX))
                        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                        .limit(BUSIEST_GROUP_COUNT)
                        .map(total -> String.format(
                                Locale.ROOT,
                                "%s %.1f",
                                total.getKey().substring(MachineSample.THREAD_PREFIX.length()),
                                total.getValue() / millis))
                        .collect(Collectors.joining(", ")));
    }

    private void addLastMachines() {
        addTable(
                "The last machines",
                "Work and link are multiples of the median machine's confirmations and round trips. The cause is inferred from these figures.",
                "Step | Nodes | Machine | First 1%, s | Finished, s | Work | Link | Cause");
        progressByPhase.forEach((phase, progress) -> progress.machines().reversed().stream()
                .limit(LAST_MACHINE_COUNT)
                .forEach(machine -> {
                    List<NodeConfig> nodes = config.nodes().stream()
                            .filter(node -> node.host().equals(machine.series().getHost()))
                            .toList();
                    addRow(
                            "%s | %s | %s",
                            phase.name(),
                            String.join(", ", Lists.transform(nodes, NodeConfig::id)),
                            progress.explainDelay(machine, hadFault(phase, nodes)));
                }));
    }

    /** Returns whether a fault had recently changed the site of any of {@code nodes}. */
    private boolean hadFault(Phase phase, List<NodeConfig> nodes) {
        return faults.stream()
                .filter(fault -> fault.startedMicros() > phase.startMicros() - FAULT_EFFECT_MICROS
                        && fault.startedMicros() < phase.endMicros())
                .flatMap(fault -> Stream.concat(fault.servers().stream(), fault.peers().stream()))
                .anyMatch(server -> nodes.stream().anyMatch(node -> node.site().equals(server.site())));
    }

    private void addTable(String title, String description, String header) {
        text.append("\n## %s\n\n%s\n\n| %s |\n|%s\n"
                .formatted(
                        title,
                        description,
                        header,
                        "---|".repeat(CharMatcher.is('|').countIn(header) + 1)));
    }

    @FormatMethod
    private void addRow(String format, Object... values) {
        text.append("| ").append(String.format(Locale.ROOT, format, values)).append(" |\n");
    }
}
