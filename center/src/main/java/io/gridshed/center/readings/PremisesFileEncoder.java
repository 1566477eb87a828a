package io.gridshed.center.readings;

import com.google.common.collect.Iterables;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.operator.Checks;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.MeterValueSink;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.core.premises.Channel;
import io.gridshed.core.premises.MeterRegistry;
import io.gridshed.core.premises.PremisesGrid;
import io.gridshed.core.premises.ValueStatus;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.server.node.Futures;
import io.gridshed.server.readings.proto.PremisesBatchReply;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Groups the values of one file by meter, checks them against the grid, and adds them to the batches of regions. Other threads encode each group while the next is read. */
final class PremisesFileEncoder implements MeterValueSink, AutoCloseable {
    /** A file that is sorted by time has one short run per meter whenever this much is held. */
    private static final long MAX_HELD_BYTES = 16 << 20;

    private static final int METER_OVERHEAD_BYTES = 300;
    private static final double MAX_WATT_HOURS = 1e8;
    /** Of a file that is sorted by time and has intervals shorter than the grid. */
    private static final int MAX_OPEN_SUM_COUNT = 250_000;

    private static final int KEYS_PER_TASK = 500;

    /** The one thread that writes the batches keeps about this many busy. */
    private static final int MAX_ENCODER_COUNT = 4;

    private final String fileName;
    private final ReadingGrid grid;
    private final MeterRegistry registry;
    private final HomeRegions homeRegions;
    private final PremisesBatches batches;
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
    private HeldSeries selectedSeries = new HeldSeries(0);
    private long selectedRevision;
    private long heldBytes;
    private long lastLineNumber;
    private long skippedCount;

    private long rejectedCount;

    PremisesFileEncoder(
            String fileName,
            ReadingGrid grid,
            MeterRegistry registry,
            HomeRegions homeRegions,
            PremisesBatches batches) {
        this.fileName = fileName;
        this.grid = grid;
        this.registry = registry;
        this.homeRegions = homeRegions;
        this.batches = batches;
    }

    @Override
    public void selectSeries(MeterKey meter, int seriesCode, long revision) {
        if (heldBytes > (meter.equals(selectedKey) ? 2 : 1) * MAX_HELD_BYTES) {
            Map<MeterKey, List<HeldSeries>> group = takeHeldSeries();
            retainOpenSums(group);
            encoding = CompletableFuture.supplyAsync(() -> encodeGroup(group), writingThread);
        }
        selectedKey = meter;
        selectedRevision = revision;
        List<HeldSeries> meterSeries = heldSeries.computeIfAbsent(meter, _ -> new ArrayList<>(2));
        for (HeldSeries series : meterSeries) {
            if (series.seriesCode == seriesCode) {
                selectedSeries = series;
                return;
            }
        }
        selectedSeries = new HeldSeries(seriesCode);
        meterSeries.add(selectedSeries);
        heldBytes += METER_OVERHEAD_BYTES + meter.id().length();
    }

    @Override
    public void addValue(long lineNumber, long startSeconds, int seconds, double wattHours, int quality) {
        lastLineNumber = lineNumber;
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
        boolean isExport = selectedSeries.seriesCode % Channel.COUNT == Channel.EXPORT.getSeriesCode(0);
        // Rounding to mWh first keeps the binary error of a product from deciding a tie.
        heldBytes += selectedSeries.addValue(
                lineNumber,
                startSeconds,
                seconds,
                Math.round(1000 * (isExport ? Math.abs(value) : value)),
                quality,
                selectedRevision);
    }

    @Override
    public void skipRow() {
        skippedCount++;
    }

    @Override
    public void rejectValue(String problem) {
        rejectedCount++;
        fileTotals.addProblem(() -> problem);
    }

    /** Call it after the last value. */
    void finishFile() {
        fileTotals.addTotals(encodeGroup(takeHeldSeries()));
        if (countReadings() == 0) {
            throw new InvalidInputException(fileName
                    + ": the file has no reading of active electric energy, apart from missing and skipped ones. Values shorter than "
                    + grid.getIntervalSeconds() + " s count only where they fill such an interval");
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
                totals.getRepeatedCount(),
                totals.getConflictCount(),
                /* impossibleCount= */ 0,
                fileTotals.unownedCount,
                Stream.concat(
                                fileTotals.problems.stream(),
                                totals.getProblemsList().stream().map((fileName + ", ")::concat))
                        .limit(ReadingFileReport.MAX_PROBLEM_COUNT)
                        .toList(),
                delivery.getReadingCounts(),
                fileTotals.countByQuality[ValueStatus.ESTIMATED],
                fileTotals.countByQuality[ValueStatus.MISSING],
                skippedCount,
                ignoredColumns,
                new ReadingFileReport.PremisesTotals(
                        totals.getRevisedCount(),
                        rejectedCount + totals.getRejectedCount(),
                        fileTotals.wattHoursByChannel[Channel.IMPORT.getSeriesCode(0)],
                        fileTotals.wattHoursByChannel[Channel.EXPORT.getSeriesCode(0)],
                        fileTotals.wattHoursByChannel[Channel.NET.getSeriesCode(0)]));
    }

    @Override
    public void close() {
        writingThread.close();
        encodingThreads.close();
    }

    private long countReadings() {
        return fileTotals.countByQuality[ValueStatus.ACTUAL]
                + fileTotals.countByQuality[ValueStatus.ESTIMATED]
                + rejectedCount;
    }

    /** Waits for the previous group, and throws its failure. */
    private Map<MeterKey, List<HeldSeries>> takeHeldSeries() {
        fileTotals.addTotals(Futures.awaitResult(encoding));
        Map<MeterKey, List<HeldSeries>> group = heldSeries;
        heldSeries = new LinkedHashMap<>();
        heldBytes = 0;
        return group;
    }

    /** Moves the values whose sum the following rows may complete to the next group. */
    private void retainOpenSums(Map<MeterKey, List<HeldSeries>> group) {
        group.forEach((meter, meterSeries) ->
                meterSeries.forEach(series -> series.removeOpenSum(grid.getIntervalSeconds())
                        .ifPresent(rest -> heldSeries
                                .computeIfAbsent(meter, _ -> new ArrayList<>(2))
                                .add(rest))));
        if (heldSeries.size() > MAX_OPEN_SUM_COUNT) {
            throw createError(
                    lastLineNumber,
                    "over %d meters have only a part of an interval of %d s so far; sort the file by meter"
                            .formatted(MAX_OPEN_SUM_COUNT, grid.getIntervalSeconds()));
        }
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
                    batches.addMeter(meter.readings(), meter.regions());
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
