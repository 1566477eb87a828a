package io.gridshed.center.readings;

import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.operator.Checks;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.MeterValueSink;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.core.premises.Channel;
import io.gridshed.core.premises.MeterRegistry;
import io.gridshed.core.premises.PremisesGrid;
import io.gridshed.core.premises.ValueStatus;
import io.gridshed.core.premises.proto.MeterPeriod;
import io.gridshed.core.premises.proto.MeterReadings;
import io.gridshed.core.premises.proto.MeterRecord;
import io.gridshed.core.premises.proto.SeriesChunk;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.server.node.Futures;
import io.gridshed.server.readings.proto.PremisesBatchReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Groups the values of one file by meter, checks them against the grid and the registry, and adds them to the batches of regions. A second thread encodes each group while the next is read. */
final class PremisesFileEncoder implements MeterValueSink, AutoCloseable {
    /** A file that is sorted by time has one short run per meter whenever this much is held. */
    private static final long MAX_HELD_BYTES = 16 << 20;

    private static final int METER_OVERHEAD_BYTES = 300;
    private static final double MAX_WATT_HOURS = 1e8;
    /** A chunk ends between readings, at this many values. Each takes at most 19 bytes. */
    private static final int MAX_CHUNK_VALUE_COUNT = 64;

    private final String fileName;
    private final ReadingGrid grid;
    private final MeterRegistry registry;
    private final HomeRegions homeRegions;
    private final PremisesBatches batches;
    private final ReadingChunk.Builder chunk;
    private final ExecutorService encodingThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("premises-encoder").factory());
    private final List<String> problems = new CopyOnWriteArrayList<>();
    private final long[] countByQuality = new long[ValueStatus.ACTUAL + 1];
    private final long[] wattHoursByChannel = new long[Channel.COUNT];
    private Map<MeterKey, List<HeldSeries>> heldSeries = new LinkedHashMap<>();
    private CompletableFuture<Void> encoding = CompletableFuture.completedFuture(null);
    private MeterKey selectedKey = new MeterKey("", "");
    private HeldSeries selectedSeries = new HeldSeries(0);
    private long selectedRevision;
    private long heldBytes;
    private long skippedCount;
    private long unownedCount;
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
        chunk = new ReadingChunk.Builder(grid.getIntervalSeconds());
    }

    @Override
    public void selectSeries(MeterKey meter, int seriesCode, long revision) {
        if (heldBytes > (meter.equals(selectedKey) ? 2 : 1) * MAX_HELD_BYTES) {
            Map<MeterKey, List<HeldSeries>> group = takeHeldSeries();
            encoding = CompletableFuture.runAsync(() -> encodeGroup(group), encodingThread);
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
        addProblem(() -> problem);
    }

    /** Call it after the last value. */
    void finishFile() {
        encodeGroup(takeHeldSeries());
        if (countReadings() == 0) {
            throw new InvalidInputException(fileName
                    + ": the file has no reading of active electric energy, apart from missing and skipped ones");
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
                unownedCount,
                Stream.concat(
                                problems.stream(),
                                totals.getProblemsList().stream().map((fileName + ", ")::concat))
                        .limit(ReadingFileReport.MAX_PROBLEM_COUNT)
                        .toList(),
                delivery.getReadingCounts(),
                countByQuality[ValueStatus.ESTIMATED],
                countByQuality[ValueStatus.MISSING],
                skippedCount,
                ignoredColumns,
                new ReadingFileReport.PremisesTotals(
                        totals.getRevisedCount(),
                        rejectedCount + totals.getRejectedCount(),
                        wattHoursByChannel[Channel.IMPORT.getSeriesCode(0)],
                        wattHoursByChannel[Channel.EXPORT.getSeriesCode(0)],
                        wattHoursByChannel[Channel.NET.getSeriesCode(0)]));
    }

    @Override
    public void close() {
        encodingThread.close();
    }

    private long countReadings() {
        return countByQuality[ValueStatus.ACTUAL] + countByQuality[ValueStatus.ESTIMATED] + rejectedCount;
    }

    /** Waits for the previous group, and throws its failure. */
    private Map<MeterKey, List<HeldSeries>> takeHeldSeries() {
        Futures.awaitResult(encoding);
        Map<MeterKey, List<HeldSeries>> group = heldSeries;
        heldSeries = new LinkedHashMap<>();
        heldBytes = 0;
        return group;
    }

    private void encodeGroup(Map<MeterKey, List<HeldSeries>> group) {
        for (var held : group.entrySet()) {
            var encoder = new KeyEncoder(held.getKey());
            held.getValue().forEach(encoder::encodeSeries);
            for (MeterReadings.Builder meter : encoder.meters.values()) {
                try {
                    batches.addMeter(
                            meter.build(),
                            meter.getHomes().getPeriodsList().stream()
                                    .flatMap(period -> homeRegions.listRegions(period.getHomeId()).stream())
                                    .distinct()
                                    .toList());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }

    private void addProblem(Supplier<String> problem) {
        if (problems.size() < ReadingFileReport.MAX_PROBLEM_COUNT) {
            problems.add(problem.get());
        }
    }

    private InvalidInputException createError(long lineNumber, String message) {
        return new InvalidInputException("%s, line %d: %s".formatted(fileName, lineNumber, message));
    }

    /** Encodes the readings of one key. Each belongs to the only meter that the key has at its start. */
    private final class KeyEncoder implements HeldSeries.ReadingConsumer {
        final Map<String, MeterReadings.Builder> meters = new LinkedHashMap<>();
        private final MeterKey key;
        private final Map<String, MeterRecord> records = new HashMap<>();
        private final List<MeterPeriod> periods;
        private final SeriesChunk.Builder header = SeriesChunk.newBuilder();
        private String chunkMeterId = "";
        private boolean hasProblem;

        KeyEncoder(MeterKey key) {
            this.key = key;
            // An apostrophe keeps a spreadsheet from rounding a long number.
            String id = Checks.normalizeName(key.id());
            List<MeterPeriod> exact = listPeriods(id);
            periods = exact.isEmpty() && id.startsWith("'") ? listPeriods(id.substring(1)) : exact;
        }

        void encodeSeries(HeldSeries series) {
            header.setSeriesCode(series.seriesCode);
            series.forEachReading(grid.getIntervalSeconds(), this);
            finishChunk();
        }

        @Override
        public void acceptReading(
                long lineNumber, long startSeconds, int seconds, int wattHours, int quality, long revision) {
            countByQuality[quality]++;
            wattHoursByChannel[header.getSeriesCode() % Channel.COUNT] += wattHours;
            String meterId = findMeterId(startSeconds * 1000);
            if (meterId == null) {
                if (quality != ValueStatus.MISSING) {
                    reportUnowned(lineNumber, startSeconds);
                }
                return;
            }
            int intervalCount = seconds / grid.getIntervalSeconds();
            if (!meterId.equals(chunkMeterId) || chunk.getReadingCount() + intervalCount > MAX_CHUNK_VALUE_COUNT) {
                finishChunk();
                chunkMeterId = meterId;
            }
            long firstInterval = startSeconds / grid.getIntervalSeconds();
            int status = ValueStatus.createStatus(quality, firstInterval, intervalCount);
            int remainder = wattHours;
            for (int offset = 0; offset < intervalCount; offset++) {
                int part = remainder / (intervalCount - offset);
                remainder -= part;
                while (!chunk.tryAdd(grid.getStartMillis(firstInterval + offset), part, 0, revision, status)) {
                    finishChunk();
                }
                if (chunk.getReadingCount() == 1) {
                    header.setLineNumber(lineNumber);
                }
            }
        }

        private List<MeterPeriod> listPeriods(String id) {
            return switch (key.column()) {
                case "home_id" -> registry.listHomePeriods(id);
                case "account_id" -> registry.listAccountPeriods(id);
                default -> getRecord(id).getPeriodsList();
            };
        }

        private MeterRecord getRecord(String meterId) {
            return records.computeIfAbsent(meterId, registry::getMeter);
        }

        private @Nullable String findMeterId(long timeMillis) {
            String meterId = null;
            for (int index = 0; index < periods.size(); index++) {
                if (MeterRegistry.containsTime(periods.get(index), timeMillis)) {
                    if (meterId != null) {
                        return null;
                    }
                    meterId = periods.get(index).getMeterId();
                }
            }
            return meterId;
        }

        private void reportUnowned(long lineNumber, long startSeconds) {
            unownedCount++;
            if (!hasProblem) {
                hasProblem = true;
                addProblem(() -> "%s, from line %d: %s='%s' has %s at %s"
                        .formatted(
                                fileName,
                                lineNumber,
                                key.column(),
                                InvalidInputException.truncateValue(key.id()),
                                periods.stream()
                                                .anyMatch(period ->
                                                        MeterRegistry.containsTime(period, startSeconds * 1000))
                                        ? "several meters"
                                        : "no period from 'meter import'",
                                Instant.ofEpochSecond(startSeconds)));
            }
        }

        private void finishChunk() {
            if (chunk.getReadingCount() > 0) {
                meters.computeIfAbsent(chunkMeterId, id -> PremisesBatches.createMeter(id, getRecord(id)))
                        .addChunks(header.setChunk(
                                UnsafeByteOperations.unsafeWrap(chunk.build().getEncoded())));
            }
        }
    }
}
