package io.gridshed.cli.results;

import io.gridshed.api.csv.CsvWriter;
import io.gridshed.core.results.RowSums;
import io.gridshed.core.verification.ResultRow;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums rows overall and by region, device type and feeder. */
final class GroupTotals {
    private static final List<String> COLUMNS = List.of(
            "level",
            "region",
            "name",
            "device_count",
            "shed_wh",
            "rebound_wh",
            "gross_discharge_wh",
            "missing_interval_count");
    private static final List<String> LEVELS = List.of("event", "region", "device_type", "feeder");

    private record Group(String level, String region, String name) {}

    private final Map<Group, RowSums> summaries =
            new TreeMap<>(Comparator.comparingInt((Group group) -> LEVELS.indexOf(group.level))
                    .thenComparing(Group::region)
                    .thenComparing(Group::name));

    void addRow(String region, ResultRow row) {
        if (!row.participant().treated()) {
            return;
        }
        for (Group group : List.of(
                new Group("event", "", ""),
                new Group("region", region, ""),
                new Group("device_type", "", row.participant().deviceType()),
                new Group("feeder", region, row.participant().feeder()))) {
            summaries.computeIfAbsent(group, _ -> new RowSums()).addRow(row);
        }
    }

    String formatCsv() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (CsvWriter csv = new CsvWriter(output, COLUMNS)) {
            for (Map.Entry<Group, RowSums> entry : summaries.entrySet()) {
                RowSums totals = entry.getValue();
                csv.addText(entry.getKey().level)
                        .addText(entry.getKey().region)
                        .addText(entry.getKey().name)
                        .addNumber(totals.getTreatedCount())
                        .addNumber(totals.getShedWh())
                        .addNumber(totals.getReboundWh())
                        .addNumber(totals.getGrossDischargeWh())
                        .addNumber(totals.getMissingIntervalCount())
                        .endRow();
            }
        }
        return output.toString(StandardCharsets.UTF_8);
    }
}
