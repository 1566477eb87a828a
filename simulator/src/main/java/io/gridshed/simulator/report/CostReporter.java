package io.gridshed.simulator.report;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Computes CPU time, traffic and memory from the usage samples of the nodes and of the fleet's shards. */
final class CostReporter {
    private static final long BEFORE_STEP_MICROS = 8_000_000;
    /** Covers a step's pushes and retransmissions, and ends before the event's second round. */
    private static final long AFTER_STEP_MICROS = 9_000_000;

    private final Map<String, CounterSeries> nodeCpu = new TreeMap<>();
    private final Map<String, List<Long>> residentBytesByNode = new HashMap<>();
    private final Map<Integer, CounterSeries> shardCpu = new HashMap<>();
    private final Map<Integer, CounterSeries> datagramCounts = new HashMap<>();
    private final Map<Integer, CounterSeries> datagramBytes = new HashMap<>();
    private final Map<Integer, Integer> deviceCountByShard = new HashMap<>();

    CostReporter(HistoryReader history) {
        history.forEachRecord(HistoryFile.NODE_USAGE, sample -> {
            openSeries(nodeCpu, sample.nodeId()).addSample(sample.timeMicros(), sample.cpuSeconds());
            if (sample.residentBytes() != null) {
                residentBytesByNode
                        .computeIfAbsent(sample.nodeId(), _ -> new ArrayList<>())
                        .add(sample.residentBytes());
            }
        });
        history.forEachRecord(HistoryFile.FLEET_USAGE, sample -> {
            openSeries(shardCpu, sample.shard()).addSample(sample.timeMicros(), sample.cpuSeconds());
            openSeries(datagramCounts, sample.shard()).addSample(sample.timeMicros(), (double) sample.datagramCount());
            openSeries(datagramBytes, sample.shard()).addSample(sample.timeMicros(), (double) sample.datagramBytes());
            deviceCountByShard.put(sample.shard(), sample.udpDeviceCount());
        });
    }

    Cost.Step buildStep(long sentMicros, int commandCount) {
        Range<Long> before = Range.closed(sentMicros - BEFORE_STEP_MICROS, sentMicros);
        Range<Long> whole = Range.closed(before.lowerEndpoint(), sentMicros + AFTER_STEP_MICROS);
        ToDoubleFunction<CounterSeries> getMicrosPerCommand = cpu -> {
            CounterSeries.Increase after = cpu.getIncrease(sentMicros, whole.upperEndpoint());
            return 1e6 * (after.amount() - getRate(cpu, before) * after.seconds()) / commandCount;
        };
        return new Cost.Step(
                sumRates(nodeCpu.values(), before, 1),
                sumSeries(nodeCpu.values(), whole, getMicrosPerCommand),
                sumSeries(shardCpu.values(), whole, getMicrosPerCommand));
    }

    Cost.Idle buildIdle(Range<Long> period, long runStartMicros) {
        double factor = 60.0
                / deviceCountByShard.values().stream()
                        .mapToInt(Integer::intValue)
                        .sum();
        return new Cost.Idle(
                (period.lowerEndpoint() - runStartMicros) / 1e6,
                (period.upperEndpoint() - runStartMicros) / 1e6,
                sumRates(nodeCpu.values(), period, 1),
                sumRates(shardCpu.values(), period, 1),
                sumRates(datagramCounts.values(), period, factor),
                sumRates(datagramBytes.values(), period, factor));
    }

    Map<String, Cost.Node> buildNodes(@Nullable Range<Long> idlePeriod) {
        return new TreeMap<>(Maps.transformEntries(nodeCpu, (nodeId, cpu) -> {
            List<Long> residentBytes = residentBytesByNode.get(nodeId);
            return new Cost.Node(
                    idlePeriod == null ? null : sumRates(List.of(cpu), idlePeriod, 1),
                    residentBytes == null ? null : Collections.max(residentBytes),
                    residentBytes == null ? null : residentBytes.getLast());
        }));
    }

    private static @Nullable Double sumRates(Collection<CounterSeries> processes, Range<Long> period, double factor) {
        return sumSeries(processes, period, series -> factor * getRate(series, period));
    }

    /** Leaves out the processes that were down throughout {@code period}. */
    private static @Nullable Double sumSeries(
            Collection<CounterSeries> processes, Range<Long> period, ToDoubleFunction<CounterSeries> getValue) {
        double sum = processes.stream()
                .filter(series -> series.hasSamples(period.lowerEndpoint(), period.upperEndpoint()))
                .mapToDouble(getValue)
                .reduce(Double::sum)
                .orElse(Double.NaN);
        return Double.isFinite(sum) ? sum : null;
    }

    private static double getRate(CounterSeries series, Range<Long> period) {
        return series.getIncrease(period.lowerEndpoint(), period.upperEndpoint())
                .getRate();
    }

    private static <K> CounterSeries openSeries(Map<K, CounterSeries> seriesByProcess, K process) {
        return seriesByProcess.computeIfAbsent(process, _ -> new CounterSeries());
    }
}
