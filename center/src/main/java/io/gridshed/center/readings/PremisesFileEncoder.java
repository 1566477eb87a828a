package io.gridshed.center.readings;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.readings.MeterValueSink;
import io.gridshed.registry.device.MeterRegistry;
import io.gridshed.server.node.Futures;
import io.gridshed.server.readings.proto.PremisesBatchReply;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.PartRevision;
import io.gridshed.settlement.premises.PremisesGrid;
import io.gridshed.settlement.premises.ValueStatus;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Groups the values of one file by meter, checks them against the grid, and adds them to the batches of regions. Other threads encode each group while the next is read. */
final class PremisesFileEncoder implements MeterValueSink, AutoCloseable {
    /** A file that is sorted by time has one short run per meter whenever this much is held. */
    private static final long MAX_HELD_BYTES = 16 << 20;

    private static final int METER_OVERHEAD_BYTES = 300;
    private static final double MAX_WATT_HOURS = 1e8;

    private static final int KEYS_PER_TASK = 500;

    /** The one thread that writes the batches keeps about this many busy. */
    private static final int MAX_ENCODER_COUNT = 4;

    private final String fileName;
    private final ReadingGrid grid;
    private final MeterRegistry registry;
    private final HomeRegions homeRegions;
    private final PremisesBatches batches;
    private final ShortValueFile shortValues;
    private final SkippedRows skippedRows;
    private final boolean isCorrection;
    private final ExecutorService writingThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("premises-writer").factory());
    private final ExecutorService encodingThreads = Executors.newFixedThreadPool(
            Math.min(Runtime.getRuntime().availableProcessors(), MAX_ENCODER_COUNT),
            Thread.ofPlatform().name("premises-encoder-", 0).factory());
    private final PremisesFileTotals fileTotals = new PremisesFileTotals();
    private Map<MeterKey, List<HeldSeries>> heldSeries = new LinkedHashMap<>();
    private CompletableFuture<PremisesFileTotals> encoding =
            CompletableFuture.completedFuture(new PremisesFileTotals());
    private MeterKey selectedKey = new MeterKey("", "");
    private int selectedCode;

    /** Null until the selected series has a value of the grid. */
    private @Nullable HeldSeries selectedSeries;

    private long selectedRevision;
    private long heldBytes;
    private boolean hasWithdrawal;

    PremisesFileEncoder(
            String fileName,
            ReadingGrid grid,
            MeterRegistry registry,
            HomeRegions homeRegions,
            PremisesBatches batches,
            ShortValueFile shortValues,
            boolean isCorrection) {
        this.isCorrection = isCorrection;
        skippedRows = new SkippedRows(fileName);
        this.shortValues = shortValues;
        this.fileName = fileName;
        this.grid = grid;
        this.registry = registry;
        this.homeRegions = homeRegions;
        this.batches = batches;
    }

    @Override
    public boolean isCorrection() {
        return isCorrection;
    }

    @Override
    public void selectSeries(MeterKey meter, int seriesCode, long revision) {
        if (heldBytes > (meter.equals(selectedKey) ? 2 : 1) * MAX_HELD_BYTES) {
            Map<MeterKey, List<HeldSeries>> group = takeHeldSeries();
            encoding = CompletableFuture.supplyAsync(() -> encodeGroup(group), writingThread);
        }
        selectedKey = meter;
        selectedRevision = revision;
        selectedCode = seriesCode;
        selectedSeries = null;
    }

    @Override
    public void addValue(long lineNumber, long startSeconds, int seconds, double wattHours, int quality) {
        if (seconds >= SkippedRows.MIN_DAILY_SECONDS) {
            skippedRows.addDailyValue(selectedKey, lineNumber, seconds);
            return;
        }
        int gridSeconds = grid.getIntervalSeconds();
        int maxSeconds = PremisesGrid.getMaxIntervalCount(grid) * gridSeconds;
        if (seconds < 1
                || seconds > maxSeconds
                || Math.max(seconds, gridSeconds) % Math.min(seconds, gridSeconds) != 0) {
            throw createError(
                    lineNumber,
                    "the interval has %d s. It must divide %d s, or be a multiple of that of at most %d s"
                            .formatted(seconds, gridSeconds, maxSeconds));
        }
        if (startSeconds < 0 || startSeconds > Checks.MAX_TIME.getEpochSecond()) {
            throw createError(
                    lineNumber, "the start of the interval, %d s after 1970, is out of range".formatted(startSeconds));
        }
        if (startSeconds % Math.min(seconds, gridSeconds) != 0) {
            throw createError(
                    lineNumber,
                    "the interval starts at %s, which is not a multiple of %d s"
                            .formatted(Instant.ofEpochSecond(startSeconds), Math.min(seconds, gridSeconds)));
        }
        double value = quality == ValueStatus.MISSING ? 0 : wattHours;
        if (!(Math.abs(value) <= MAX_WATT_HOURS)) {
            throw createError(lineNumber, "the energy of %.0f Wh is out of range".formatted(value));
        }
        boolean isExport = selectedCode % Channel.COUNT == Channel.EXPORT.getSeriesCode(0);
        // Rounding to mWh first keeps the binary error of a product from deciding a tie.
        long milliwattHours = Math.round(1000 * (isExport ? Math.abs(value) : value));
        // A correction need not repeat the values that it leaves as they are, and a wide row cannot omit their cells.
        long revision = isCorrection && quality == ValueStatus.MISSING && Double.isNaN(wattHours)
                ? HeldSeries.NO_REVISION
                : selectedRevision;
        hasWithdrawal |= quality == ValueStatus.MISSING && revision >= (isCorrection ? 0 : 1);
        // A region checks the directions of a correction together, so they are grouped by meter as short values are.
        if (seconds >= gridSeconds && !isCorrection) {
            holdValue(lineNumber, startSeconds, seconds, milliwattHours, quality, revision, List.of());
            return;
        }
        try {
            shortValues.addValue(
                    selectedKey,
                    selectedCode,
                    new ShortValue(lineNumber, startSeconds, seconds, milliwattHours, quality, revision));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void skipRow() {
        skippedRows.countRow();
    }

    @Override
    public void skipRecord(String description) {
        skippedRows.addRow(() -> description);
    }

    @Override
    public void rejectValue(String problem) {
        fileTotals.rejectedCount++;
        fileTotals.addProblem(() -> problem);
    }

    /** Call it after the last value. */
    void finishFile() throws IOException {
        var summer = new ShortValueSummer(fileName, grid.getIntervalSeconds(), fileTotals);
        for (int index = 0; index < ShortValueFile.PARTITION_COUNT; index++) {
            // The series of one meter are adjacent, and so in one group.
            Multimaps.index(
                            shortValues.readPartition(index).entrySet(),
                            entry -> entry.getKey().meter())
                    .values()
                    .forEach(entry -> holdSeries(entry.getKey(), entry.getValue(), summer));
        }
        fileTotals.addTotals(encodeGroup(takeHeldSeries()));
        batches.mergeSeparatedChannels();
        skippedRows.reportDailyMeters(fileTotals);
        if (countReadings() == 0 && !hasWithdrawal) {
            throw new InvalidInputException(fileName
                    + ": the file has no reading of active electric energy, apart from missing and skipped ones"
                    + skippedRows.listDescriptions().stream()
                            .findFirst()
                            .map(". "::concat)
                            .orElse(""));
        }
    }

    ReadingFileReport createReport(
            @Nullable Outcome outcome,
            @Nullable String detail,
            PremisesDelivery delivery,
            List<String> ignoredColumns) {
        PremisesBatchReply totals = delivery.getTotals();
        return new ReadingFileReport(
                outcome,
                detail,
                countReadings(),
                delivery.getStoredCount(),
                totals.getCountedCount(),
                fileTotals.repeatedCount + totals.getRepeatedCount(),
                fileTotals.conflictCount + totals.getConflictCount(),
                /* impossibleCount= */ 0,
                fileTotals.unownedCount,
                Stream.concat(
                                fileTotals.problems.stream(),
                                delivery.listProblems().stream().map((fileName + ", ")::concat))
                        .limit(ReadingFileReport.MAX_PROBLEM_COUNT)
                        .toList(),
                delivery.getReadingCounts(),
                fileTotals.countByQuality[ValueStatus.ESTIMATED],
                fileTotals.countByQuality[ValueStatus.MISSING],
                skippedRows.getRowCount(),
                ignoredColumns,
                new ReadingFileReport.PremisesTotals(
                        totals.getRevisedCount(),
                        fileTotals.rejectedCount + totals.getRejectedCount(),
                        fileTotals.wattHoursByChannel[Channel.IMPORT.getSeriesCode(0)],
                        fileTotals.wattHoursByChannel[Channel.EXPORT.getSeriesCode(0)],
                        fileTotals.wattHoursByChannel[Channel.NET.getSeriesCode(0)],
                        skippedRows.listDescriptions()));
    }

    @Override
    public void close() {
        writingThread.close();
        encodingThreads.close();
    }

    private long countReadings() {
        return fileTotals.countByQuality[ValueStatus.ACTUAL]
                + fileTotals.countByQuality[ValueStatus.ESTIMATED]
                + fileTotals.rejectedCount
                + fileTotals.repeatedCount
                + fileTotals.conflictCount;
    }

    private void holdSeries(ShortValueFile.SeriesKey series, List<ShortValue> values, ShortValueSummer summer) {
        BiConsumer<ShortValue, List<PartRevision>> holder = (value, parts) -> {
            selectSeries(series.meter(), series.seriesCode(), value.revision());
            holdValue(
                    value.lineNumber(),
                    value.startSeconds(),
                    value.seconds(),
                    value.milliwattHours(),
                    value.quality(),
                    value.revision(),
                    parts);
        };
        Predicate<ShortValue> isWhole = value -> value.seconds() >= grid.getIntervalSeconds();
        values.stream().filter(isWhole).forEach(value -> holder.accept(value, List.of()));
        values.removeIf(isWhole);
        if (!values.isEmpty()) {
            summer.sumValues(
                    values,
                    (sum, parts) -> holder.accept(sum, isCorrection ? List.of() : summer.listRevisions(sum, parts)));
        }
    }

    private void holdValue(
            long lineNumber,
            long startSeconds,
            int seconds,
            long milliwattHours,
            int quality,
            long revision,
            List<PartRevision> parts) {
        if (selectedSeries == null) {
            selectedSeries = getHeldSeries();
        }
        heldBytes +=
                selectedSeries.addValue(lineNumber, startSeconds, seconds, milliwattHours, quality, revision, parts);
    }

    private HeldSeries getHeldSeries() {
        List<HeldSeries> meterSeries = heldSeries.computeIfAbsent(selectedKey, _ -> new ArrayList<>(2));
        for (HeldSeries series : meterSeries) {
            if (series.seriesCode == selectedCode) {
                return series;
            }
        }
        skippedRows.recordIntervalMeter(selectedKey);
        meterSeries.add(new HeldSeries(selectedCode));
        heldBytes += METER_OVERHEAD_BYTES + selectedKey.id().length();
        return meterSeries.getLast();
    }

    /** Waits for the previous group, and throws its failure. */
    private Map<MeterKey, List<HeldSeries>> takeHeldSeries() {
        fileTotals.addTotals(Futures.awaitResult(encoding));
        Map<MeterKey, List<HeldSeries>> group = heldSeries;
        heldSeries = new LinkedHashMap<>();
        heldBytes = 0;
        return group;
    }

    private PremisesFileTotals encodeGroup(Map<MeterKey, List<HeldSeries>> group) {
        Deque<CompletableFuture<MeterEncoder>> tasks = new ArrayDeque<>();
        for (var part : Iterables.partition(group.entrySet(), KEYS_PER_TASK)) {
            tasks.add(CompletableFuture.supplyAsync(
                    () -> {
                        var encoder = new MeterEncoder(fileName, grid, registry, homeRegions);
                        part.forEach(held -> encoder.encodeKey(held.getKey(), held.getValue()));
                        return encoder;
                    },
                    encodingThreads));
        }
        var totals = new PremisesFileTotals();
        while (!tasks.isEmpty()) {
            MeterEncoder encoder = Futures.awaitResult(tasks.remove());
            totals.addTotals(encoder.totals);
            try {
                for (MeterEncoder.RoutedMeter meter : encoder.routedMeters) {
                    batches.addMeter(meter.readings(), List.of(meter.region()));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return totals;
    }

    private InvalidInputException createError(long lineNumber, String message) {
        return new InvalidInputException("%s, line %d: %s".formatted(fileName, lineNumber, message));
    }
}
