package io.gridshed.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridshed.files.csv.CsvWriter;
import io.gridshed.settlement.results.IntervalSeries;
import io.gridshed.settlement.results.RegionalFigures;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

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

    private IntervalTable() {}

    static String formatCsv(List<? extends RegionalFigures> regions) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (CsvWriter csv = new CsvWriter(output, COLUMNS)) {
            for (RegionalFigures region : regions) {
                writeRegion(csv, region);
            }
        }
        return output.toString(UTF_8);
    }

    private static void writeRegion(CsvWriter csv, RegionalFigures region) throws IOException {
        VerificationParameters parameters = region.parameters();
        IntervalSeries series = region.intervals();
        for (int index = 0; series != null && index < series.shedWh().size(); index++) {
            int offset = parameters.computeIntervalOffset(series.start()) + index;
            csv.addText(region.region())
                    .addText(parameters.resolveSettlementMethod().toString())
                    .addText(ResultText.formatLocalTime(parameters.computeIntervalStart(offset), region))
                    .addNumber(parameters.intervalSeconds())
                    .addText(parameters.findPeriod(offset).toString());
            if (series.deviceCounts().get(index) == 0) {
                csv.addText("").addText("").addText("");
            } else {
                csv.addNumber(series.baselineWh().get(index))
                        .addNumber(series.loadWh().get(index))
                        .addNumber(series.shedWh().get(index));
            }
            csv.addNumber(series.deviceCounts().get(index))
                    .addNumber(region.totals().treatedCount())
                    .endRow();
        }
    }
}
