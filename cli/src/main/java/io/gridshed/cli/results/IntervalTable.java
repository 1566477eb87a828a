package io.gridshed.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridshed.files.csv.CsvWriter;
import io.gridshed.settlement.results.IntervalSeries;
import io.gridshed.settlement.results.RegionalFigures;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The baseline, load and shed of each interval by region, as CSV in each region's local time. */
final class IntervalTable {
    private static final List<String> COLUMNS = List.of(
            "region",
            "method",
            "interval_start",
            "interval_seconds",
            "period",
            "baseline_wh",
            "load_wh",
            "shed_wh",
            "measured_device_count",
            "treated_device_count");

    /** Cells can differ in their method and window, and then have a row each for an interval. */
    private record Interval(Instant start, String method, String period) {}

    private static final class Sums {
        long baselineWh;
        long loadWh;
        long shedWh;
        long deviceCount;
    }

    private IntervalTable() {}

    /** @param incompleteRegions see {@link RegionalFigures#groupByRegion} */
    static String formatCsv(List<? extends RegionalFigures> parts, List<String> incompleteRegions) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (CsvWriter csv = new CsvWriter(output, COLUMNS)) {
            for (var region :
                    RegionalFigures.groupByRegion(parts, incompleteRegions).entrySet()) {
                writeRegion(csv, region.getKey(), region.getValue());
            }
        }
        return output.toString(UTF_8);
    }

    private static void writeRegion(CsvWriter csv, String name, List<RegionalFigures> cells) throws IOException {
        Map<Interval, Sums> sumsByInterval = new TreeMap<>(Comparator.comparing(Interval::start)
                .thenComparing(Interval::method)
                .thenComparing(Interval::period));
        cells.forEach(cell -> addCell(sumsByInterval, cell));
        long treatedCount =
                cells.stream().mapToLong(cell -> cell.totals().treatedCount()).sum();
        for (var entry : sumsByInterval.entrySet()) {
            Sums sums = entry.getValue();
            csv.addText(name)
                    .addText(entry.getKey().method())
                    .addText(ResultText.formatLocalTime(entry.getKey().start(), cells.getFirst()))
                    .addNumber(cells.getFirst().parameters().intervalSeconds())
                    .addText(entry.getKey().period());
            if (sums.deviceCount == 0) {
                csv.addText("").addText("").addText("");
            } else {
                csv.addNumber(sums.baselineWh).addNumber(sums.loadWh).addNumber(sums.shedWh);
            }
            csv.addNumber(sums.deviceCount).addNumber(treatedCount).endRow();
        }
    }

    private static void addCell(Map<Interval, Sums> sumsByInterval, RegionalFigures cell) {
        VerificationParameters parameters = cell.parameters();
        IntervalSeries series = cell.intervals();
        for (int index = 0; series != null && index < series.shedWh().size(); index++) {
            int offset = parameters.computeIntervalOffset(series.start()) + index;
            Sums sums = sumsByInterval.computeIfAbsent(
                    new Interval(
                            parameters.computeIntervalStart(offset),
                            parameters.resolveSettlementMethod().toString(),
                            parameters.findPeriod(offset).toString()),
                    _ -> new Sums());
            sums.baselineWh += series.baselineWh().get(index);
            sums.loadWh += series.loadWh().get(index);
            sums.shedWh += series.shedWh().get(index);
            sums.deviceCount += series.deviceCounts().get(index);
        }
    }
}
