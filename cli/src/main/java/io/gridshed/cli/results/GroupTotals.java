package io.gridshed.cli.results;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.SortedSetMultimap;
import com.google.common.collect.TreeMultimap;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RowSums;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums rows overall and by region, device type and feeder, and lists the homes whose revenue meter no total includes. */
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
    private static final List<String> COVERAGE_COLUMNS = List.of("expected_interval_count", "measured_interval_count");
    private static final List<String> LEVELS = List.of("event", "region", "device_type", "feeder");

    private record Group(String level, String region, String name) {}

    private static final class Sums {
        final RowSums rows = new RowSums();
        long expectedIntervalCount;
        long measuredIntervalCount;
    }

    private final boolean hasCoverage;
    private final List<String> incompleteRegions;
    private final SortedSetMultimap<String, String> sitesBySplitHome = TreeMultimap.create();
    private final Map<Group, Sums> summaries =
            new TreeMap<>(Comparator.comparingInt((Group group) -> LEVELS.indexOf(group.level))
                    .thenComparing(Group::region)
                    .thenComparing(Group::name));

    /** A result of method version 1 has no coverage. */
    GroupTotals(EventManifest manifest) {
        hasCoverage = manifest.totals().coverage() != null;
        incompleteRegions = manifest.missingRegions();
    }

    void addRow(RegionalManifest manifest, ResultRow row) {
        if (!row.participant().treated()) {
            return;
        }
        if (row.flags().contains(ResultFlag.SEVERAL_REGIONS)) {
            sitesBySplitHome.put(row.participant().homeId(), manifest.formatQualifiedName());
        }
        String region = manifest.getGroupName(incompleteRegions);
        for (Group group : List.of(
                new Group("event", "", ""),
                new Group("region", region, ""),
                new Group("device_type", "", row.participant().deviceType()),
                new Group("feeder", region, row.participant().feeder()))) {
            Sums sums = summaries.computeIfAbsent(group, _ -> new Sums());
            sums.rows.addRow(row);
            sums.expectedIntervalCount += row.countExpectedIntervals(manifest.parameters());
            sums.measuredIntervalCount += row.countMeasuredIntervals(manifest.parameters());
        }
    }

    String formatCsv() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        List<String> columns =
                hasCoverage ? ImmutableList.copyOf(Iterables.concat(COLUMNS, COVERAGE_COLUMNS)) : COLUMNS;
        try (CsvWriter csv = new CsvWriter(output, columns)) {
            for (Map.Entry<Group, Sums> entry : summaries.entrySet()) {
                RowSums totals = entry.getValue().rows;
                csv.addText(entry.getKey().level)
                        .addText(entry.getKey().region)
                        .addText(entry.getKey().name)
                        .addNumber(totals.getTreatedCount())
                        .addNumber(totals.getShedWh())
                        .addNumber(totals.getReboundWh())
                        .addNumber(totals.getGrossDischargeWh())
                        .addNumber(totals.getMissingIntervalCount());
                if (hasCoverage) {
                    csv.addNumber(entry.getValue().expectedIntervalCount)
                            .addNumber(entry.getValue().measuredIntervalCount);
                }
                csv.endRow();
            }
        }
        return output.toString(StandardCharsets.UTF_8);
    }

    boolean hasSplitHomes() {
        return !sitesBySplitHome.isEmpty();
    }

    String formatSplitHomes() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (CsvWriter csv = new CsvWriter(output, List.of("home_id", "treated_in"))) {
            for (String homeId : sitesBySplitHome.keySet()) {
                csv.addText(homeId)
                        .addText(ResultText.joinWords(sitesBySplitHome.get(homeId)))
                        .endRow();
            }
        }
        return output.toString(StandardCharsets.UTF_8);
    }
}
