package io.gridshed.cli.results;

import static java.util.Objects.requireNonNull;

import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultSummary;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.results.RowSums;
import io.gridshed.settlement.verification.ControlSums;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.Verifier;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks the rows of one exported regional version against its authenticated manifest. */
record RegionalAudit(Path directory, RegionalManifest manifest, PrintWriter progressOutput) {
    /** Authenticates the rows and readings, and recomputes every row and total. */
    void recomputeVersion(Consumer<ResultRow> rowListener) throws IOException {
        Verifier verifier = new Verifier(manifest.parameters());
        List<ControlSums> controlSums = sumControls(verifier);
        ResultSummary summary = new ResultSummary(manifest.parameters());
        readPages(
                "Recomputing",
                /* hasReadings= */ true,
                page -> {
                    Verifier.VerifiedPage recomputed = verifier.computeRows(
                            page.listParticipants(), new InMemoryReadings(page.readings()), controlSums);
                    compareRows(page, recomputed.rows());
                    return recomputed;
                },
                recomputed -> {
                    summary.addSummary(ResultSummary.summarizePage(recomputed));
                    recomputed.rows().forEach(rowListener);
                });
        compareField("totals", manifest.totals(), summary.computeTotals());
        compareField("strata", manifest.strata(), summary.summarizeStrata(controlSums));
        compareField("intervals", manifest.intervals(), summary.summarizeIntervals());
    }

    /** Authenticates the rows and checks their sums, which is all that is possible without the readings. */
    void checkRows(Consumer<ResultRow> rowListener) throws IOException {
        RowSums sums = new RowSums();
        readPages(
                "Checking",
                /* hasReadings= */ false,
                ExportedPages.Page::rows,
                rows -> rows.forEach(rowListener.andThen(sums::addRow)));

        compareField("totals.treated_count", manifest.totals().treatedCount(), sums.getTreatedCount());
        compareField("totals.shed_wh", manifest.totals().shedWh(), sums.getShedWh());
        compareField("totals.rebound_wh", manifest.totals().reboundWh(), sums.getReboundWh());
    }

    private List<ControlSums> sumControls(Verifier verifier) throws IOException {
        var sums = new AtomicReference<List<ControlSums>>(List.of());
        readPages(
                "Checking",
                /* hasReadings= */ true,
                page -> verifier.sumControls(page.listParticipants(), new InMemoryReadings(page.readings())),
                pageSums -> sums.accumulateAndGet(pageSums, ControlSums::mergeSums));
        return requireNonNull(sums.get());
    }

    /** See {@link ExportedPages#forEachPage}. */
    private <T> void readPages(
            String activity, boolean hasReadings, Function<ExportedPages.Page, T> mapper, Consumer<T> consumer)
            throws IOException {
        var progress = new PageProgress(progressOutput, activity, manifest);
        try (var pages = new ExportedPages(directory, manifest, hasReadings)) {
            pages.forEachPage(mapper, consumer.andThen(_ -> progress.finishPage()));
        }
    }

    private void compareRows(ExportedPages.Page page, List<ResultRow> recomputedRows) {
        for (int index = 0; index < recomputedRows.size(); index++) {
            ResultRow row = page.rows().get(index);
            if (!row.equals(recomputedRows.get(index))) {
                throw new AuditFinding(
                        directory.resolve(ExportLayout.ROWS_FILE) + ", line "
                                + page.lineNumbers().get(index),
                        "device_id=" + row.participant().deviceId() + " has "
                                + RowCodec.describeDifference(row, recomputedRows.get(index)));
            }
        }
    }

    private void compareField(String name, @Nullable Object stated, @Nullable Object recomputed) {
        if (!Objects.equals(stated, recomputed)) {
            throw new AuditFinding(
                    directory.resolve(ExportLayout.MANIFEST_FILE),
                    "%s is %s, but the rows give %s".formatted(name, stated, recomputed));
        }
    }
}
