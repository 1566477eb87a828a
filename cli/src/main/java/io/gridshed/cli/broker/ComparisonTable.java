package io.gridshed.cli.broker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import io.gridshed.cli.operator.TextTable;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The repeats of every server, and Gridshed's advantage over the best broker. */
final class ComparisonTable {
    private final Map<String, ListMultimap<Measure, Double>> brokers = new LinkedHashMap<>();
    private final Map<String, ListMultimap<Measure, Double>> gridshedVariants = new LinkedHashMap<>();

    void addRun(String serverName, boolean isBroker, Map<Measure, Double> values) {
        values.forEach((isBroker ? brokers : gridshedVariants)
                .computeIfAbsent(serverName, _ -> ArrayListMultimap.create())::put);
    }

    void printTable(PrintWriter output) {
        var table = new TextTable(List.of("measure", "server", "median", "min", "max", "best_broker_ratio"));
        for (Measure measure : Measure.values()) {
            brokers.forEach((name, runs) -> addRow(table, measure, name, runs.get(measure), null));
            // Gridshed has one mode of delivery, which competes with both of a broker's.
            Measure ownMeasure = measure == Measure.COMMAND_QOS0_US ? Measure.COMMAND_US : measure;
            gridshedVariants.forEach(
                    (name, runs) -> addRow(table, measure, name, runs.get(ownMeasure), findBestBrokerMedian(measure)));
        }
        table.printTable(output);
    }

    private @Nullable Double findBestBrokerMedian(Measure measure) {
        Measure brokerMeasure = switch (measure) {
            case COMMAND_GROSS_US -> Measure.COMMAND_US;
            case RECONNECT_GROSS_US -> Measure.RECONNECT_US;
            default -> measure;
        };
        return brokers.values().stream()
                .filter(runs -> runs.containsKey(brokerMeasure))
                .map(runs -> Quantiles.median().compute(runs.get(brokerMeasure)))
                .min(Double::compare)
                .orElse(null);
    }

    private static void addRow(
            TextTable table, Measure measure, String serverName, List<Double> values, @Nullable Double brokerMedian) {
        if (values.isEmpty()) {
            return;
        }
        double median = Quantiles.median().compute(values);
        table.addRow(
                measure,
                serverName,
                formatNumber(median),
                formatNumber(Collections.min(values)),
                formatNumber(Collections.max(values)),
                brokerMedian == null ? null : formatNumber(brokerMedian / median));
    }

    private static String formatNumber(double value) {
        return String.format(Locale.ROOT, value < 10 ? "%.2f" : value < 100 ? "%.1f" : "%.0f", value);
    }
}
