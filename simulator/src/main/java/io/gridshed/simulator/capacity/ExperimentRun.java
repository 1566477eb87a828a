package io.gridshed.simulator.capacity;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.roaringbitmap.RoaringBitmap;

/** The steps that experiments consist of, and the figures that they measure. Counts are those of the full size. */
final class ExperimentRun {
    /** From the operator's request until the nodes have applied its entry. */
    static final double ROUND_COMMIT_SECONDS = 0.3;

    static final double CANCEL_COMMIT_SECONDS = 0.11;

    private static final long PRESENCE_TIMEOUT_MILLIS = 60_000;

    final ModelCell cell;
    final Map<String, Double> figures = new LinkedHashMap<>();

    private final RoaringBitmap curtailedIndexes = new RoaringBitmap();

    ExperimentRun(ModelCell cell) {
        this.cell = cell;
    }

    /** Passes a line with the rates of each simulated second to {@code output}. */
    void startTrace(Consumer<String> output) {
        Map<String, LongSupplier> counters = new LinkedHashMap<>();
        counters.put("device_datagrams", () -> cell.deviceDatagramCount);
        counters.put("completed_syncs", () -> cell.completedSyncCount);
        counters.put("handshakes", () -> cell.handshakeCount);
        counters.put("uploads", () -> cell.uploadCount);
        counters.put("pushes", this::countPushes);
        counters.put("inbound_drops", () -> cell.sumOverNodes(node -> node.link.inbound.getDroppedCount()));
        counters.put("outbound_drops", () -> cell.sumOverNodes(node -> node.link.outbound.getDroppedCount()));
        counters.put("socket_drops", () -> cell.sumOverNodes(node -> node.getGateway().deviceThread.droppedCount));
        traceRates(counters, new LinkedHashMap<>(), output);
    }

    /** Curtails {@code fraction} of the free devices that were heard recently, and runs for {@code seconds}. */
    void measureRound(String name, double fraction, double commitSeconds, double seconds) {
        List<ModelHome> candidates = cell.homes.stream()
                .filter(home -> cell.getNowMillis() - home.contactMillis < PRESENCE_TIMEOUT_MILLIS
                        && !curtailedIndexes.contains(home.deviceIndex))
                .toList();
        var added = new RoaringBitmap();
        cell.sampleHomes(candidates, fraction).forEach(home -> added.add(home.deviceIndex));
        curtailedIndexes.or(added);
        measureCommand(name, added, () -> cell.log.curtailDevices(added), commitSeconds, seconds);
    }

    boolean wasCurtailed(ModelHome home) {
        return curtailedIndexes.contains(home.deviceIndex);
    }

    /** Frees the devices of a cancelled event for the next one. */
    void clearCurtailedDevices() {
        curtailedIndexes.clear();
    }

    void measureCancel(double commitSeconds, double seconds) {
        measureCommand("cancel", curtailedIndexes, cell.log::cancelEvent, commitSeconds, seconds);
    }

    /** Returns the homes' links within 30 s, and {@code burstFraction} of them within {@code burstSeconds}. */
    void scheduleReconnects(List<ModelHome> homes, double burstFraction, double burstSeconds) {
        for (ModelHome home : homes) {
            double spreadSeconds = cell.random.nextDouble() < burstFraction ? burstSeconds : 30;
            cell.scheduleAction(cell.random.nextDouble(spreadSeconds), home::reconnectLink);
        }
    }

    void recordReconnects(List<ModelHome> homes, long startMillis, long previousHandshakeCount) {
        recordDelays("return_to_state", homes, home -> home.linkUpMillis, home -> home.syncedMillis);
        recordDelays("return_to_durable", homes, home -> home.linkUpMillis, home -> home.drainedMillis);
        recordDelays("backlog_durable", homes, _ -> startMillis, home -> home.drainedMillis);
        figures.put(
                "handshake_count", (double) (cell.handshakeCount - previousHandshakeCount) * cell.parameters.scale());
    }

    void recordDelays(
            String name, List<ModelHome> homes, ToLongFunction<ModelHome> start, ToLongFunction<ModelHome> end) {
        double[] seconds = homes.stream()
                .mapToDouble(home -> end.applyAsLong(home) == ModelHome.NEVER
                        ? Double.POSITIVE_INFINITY
                        : (end.applyAsLong(home) - start.applyAsLong(home)) / 1000.0)
                .sorted()
                .toArray();
        if (seconds.length > 0) {
            figures.put(name + "_p95_s", seconds[(int) (0.95 * seconds.length)]);
            figures.put(name + "_p99_s", seconds[(int) (0.99 * seconds.length)]);
            figures.put(name + "_max_s", seconds[seconds.length - 1]);
        }
    }

    /** Runs for {@code seconds}, and records the rates of the devices' datagrams and of their completed syncs. */
    void measureRates(String name, double seconds) {
        long datagramCount = cell.deviceDatagramCount;
        long nodeDatagramCount = cell.nodeDatagramCount;
        long syncCount = cell.completedSyncCount;
        cell.runFor(seconds);
        double factor = cell.parameters.scale() / seconds;
        figures.put(name + "_datagrams_per_s", factor * (cell.deviceDatagramCount - datagramCount));
        figures.put(name + "_node_datagrams_per_s", factor * (cell.nodeDatagramCount - nodeDatagramCount));
        figures.put(name + "_syncs_per_s", factor * (cell.completedSyncCount - syncCount));
    }

    private long countPushes() {
        return cell.sumOverNodes(node -> node.getGateway().getPushCount());
    }

    private void measureCommand(
            String name, RoaringBitmap deviceIndexes, Runnable commit, double commitSeconds, double seconds) {
        long startMillis = cell.getNowMillis();
        List<ModelHome> onlineHomes = new ArrayList<>();
        deviceIndexes.forEach((int deviceIndex) -> onlineHomes.add(cell.homes.get(deviceIndex)));
        onlineHomes.removeIf(home -> !home.isLinkUp());
        cell.runFor(commitSeconds);
        long pushCount = countPushes();
        commit.run();
        onlineHomes.forEach(home -> home.awaitConfirmation(cell.log.state.getAppliedIndex()));
        cell.runFor(seconds - commitSeconds);
        double commandCount = deviceIndexes.getCardinality();
        figures.put(name + "_device_count", commandCount * cell.parameters.scale());
        recordDelays(name, onlineHomes, _ -> startMillis, home -> home.confirmedMillis);
        figures.put(name + "_pushes_per_command", (countPushes() - pushCount) / commandCount);
    }

    private void traceRates(
            Map<String, LongSupplier> counters, Map<String, Long> previousCounts, Consumer<String> output) {
        var line = new StringBuilder(String.format(Locale.ROOT, "time_s=%-4d", cell.getNowMillis() / 1000));
        counters.forEach((name, counter) -> {
            long count = counter.getAsLong();
            long rate = Math.max(0, count - previousCounts.getOrDefault(name, 0L)) * cell.parameters.scale();
            previousCounts.put(name, count);
            line.append(String.format(Locale.ROOT, " %s=%-7d", name, rate));
        });
        output.accept(line.toString().stripTrailing());
        cell.scheduleAction(1, () -> traceRates(counters, previousCounts, output));
    }
}
