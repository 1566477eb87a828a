package io.gridshed.cell.readings;

import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.server.readings.proto.ReadingFileReply;
import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.LongRows;
import io.gridshed.settlement.readings.LongRows.Series;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.readings.ReadingsExpiredException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Compares the rows of one batch of a readings file with the stored readings and with each other, in file order. It
 * counts the rows by their effect, and collects the readings that an import must store. Not thread-safe.
 */
final class FileComparison {
    /** The store reads this many consecutive devices at the cost of one. */
    private static final int DEVICES_PER_READ = 256;

    private final ReadingValidator validator;
    private final ReadingGrid grid;
    private final boolean isCorrection;
    private final ReadingFileReply.Builder reply = ReadingFileReply.newBuilder();
    private final BatchCollector counted;
    private final BatchCollector conflicts;

    /** Orders the rows of the batch after all stored ones. */
    private long nextReadingsIndex;

    /** The counted and the repeated rows of the present group. */
    private final List<AcceptedRow> acceptedRows = new ArrayList<>();

    private record AcceptedRow(Row row, boolean isRepeated) {}

    private record ReadKey(int deviceGroup, long partition) {}

    /** One row, which covers {@code run.getReadingsPerRow()} intervals from {@code blockOffset}. */
    private record Row(
            FileRun run, int readingOffset, ReadingBlock stored, int blockOffset, int wattHours, boolean isEstimate) {
        LongRows getLongRows() {
            return stored.getLongRows(run.deviceIndex());
        }
    }

    FileComparison(ReadingValidator validator, boolean isCorrection) {
        this.validator = validator;
        this.isCorrection = isCorrection;
        grid = validator.grid();
        counted = new BatchCollector(grid.getIntervalSeconds());
        conflicts = new BatchCollector(grid.getIntervalSeconds());
    }

    /** Throws if a row lies in a deleted period, or if a correction is impossible. */
    void compareRuns(List<FileRun> runs, ReadingSource source, long readingsIndex) {
        var groups =
                runs.stream().collect(Collectors.groupingBy(this::toReadKey, LinkedHashMap::new, Collectors.toList()));
        nextReadingsIndex = readingsIndex + 1;
        groups.forEach((key, group) -> {
            ReadingBlock stored = readStoredBlock(group, source, readingsIndex);
            group.forEach(run -> compareRun(run, stored));
            acceptedRows.forEach(this::reportIfHidden);
            acceptedRows.clear();
            if (isCorrection && stored.hasCountingRows()) {
                // The corrections that replace a long row can lie in two partitions.
                List<FileRun> nearbyRuns = LongStream.rangeClosed(key.partition() - 1, key.partition() + 1)
                        .mapToObj(
                                partition -> groups.getOrDefault(new ReadKey(key.deviceGroup(), partition), List.of()))
                        .flatMap(List::stream)
                        .toList();
                ReadingBlock corrected = readStoredBlock(nearbyRuns, source, readingsIndex);
                nearbyRuns.forEach(run -> listRows(run, corrected).forEach(this::addToBlock));
                group.forEach(run -> listRows(run, corrected).forEach(this::checkCorrectionCounts));
            }
        });
    }

    ReadingFileReply getReply() {
        return reply.build();
    }

    List<ReadingBatch> getCountedBatches() {
        return counted.batches;
    }

    /** Returns the readings that conflict. They are stored as evidence, after those that count. */
    List<ReadingBatch> getConflictBatches() {
        return conflicts.batches;
    }

    private ReadKey toReadKey(FileRun run) {
        return new ReadKey(
                run.deviceIndex() / DEVICES_PER_READ, grid.getPartition(grid.getInterval(run.getStartMillis(0))));
    }

    private static ReadingBlock readStoredBlock(List<FileRun> group, ReadingSource source, long readingsIndex) {
        IntSummaryStatistics devices =
                group.stream().mapToInt(FileRun::deviceIndex).summaryStatistics();
        FileRun earliest = Collections.min(group, Comparator.comparingLong(run -> run.getStartMillis(0)));
        long endMillis = group.stream()
                .mapToLong(run -> run.chunk().getEndMillis())
                .max()
                .orElseThrow();
        try {
            return source.readBlock(new ReadingQuery(
                    readingsIndex, devices.getMin(), devices.getMax() + 1, earliest.getStartMillis(0), endMillis));
        } catch (ReadingsExpiredException e) {
            throw earliest.createError(0, String.valueOf(e.getMessage()));
        }
    }

    private List<Row> listRows(FileRun run, ReadingBlock stored) {
        int firstOffset =
                (int) grid.getInterval(run.getStartMillis(0) - stored.getQuery().startMillis());
        List<Row> rows = new ArrayList<>();
        ReadingCursor cursor = run.chunk().openCursor();
        for (int offset = 0; cursor.advanceReading(); offset++) {
            if (offset % run.getReadingsPerRow() == 0) {
                rows.add(new Row(
                        run,
                        offset,
                        stored,
                        firstOffset + offset,
                        cursor.getEnergyWattHours(),
                        ReadingMarkers.isEstimate(cursor.getIndex())));
            }
        }
        return rows;
    }

    private void compareRun(FileRun run, ReadingBlock stored) {
        MeterRange range = validator.meterRanges().apply(run.deviceIndex());
        for (Row row : listRows(run, stored)) {
            if (!isPlausible(range, row.wattHours(), run.getReadingsPerRow())) {
                rejectImpossibleRow(row, range);
            } else if (isCorrection) {
                reply.setCountedCount(reply.getCountedCount() + 1);
            } else {
                compareRow(row);
            }
        }
        counted.finishChunk(run.deviceIndex());
        conflicts.finishChunk(run.deviceIndex());
    }

    private void rejectImpossibleRow(Row row, MeterRange range) {
        reply.setImpossibleCount(reply.getImpossibleCount() + 1);
        if (!hasRoomForProblem()) {
            return;
        }
        String problem = "%d Wh in %d s is impossible for device_id=%s, which has meter_min_kw=%s and meter_max_kw=%s"
                .formatted(
                        row.wattHours(),
                        row.run().getReadingsPerRow() * grid.getIntervalSeconds(),
                        row.run().rows().getDeviceId(),
                        range.minimumWatts() / 1e3,
                        range.maximumWatts() / 1e3);
        if (isCorrection) {
            throw row.run().createError(row.readingOffset(), problem);
        }
        reply.addProblems(row.run().describeProblem(row.readingOffset(), problem));
    }

    /** Throws if a longer row would still count instead of the corrected {@code row}. */
    private void checkCorrectionCounts(Row row) {
        Optional<String> enclosing = describeEnclosingRow(row);
        if (enclosing.isPresent()) {
            throw row.run().createError(row.readingOffset(), enclosing.get() + "; correct all of that time");
        }
    }

    /** A hidden row stays stored, and counts once the rest of the longer row's time has readings. */
    private void reportIfHidden(AcceptedRow accepted) {
        Row row = accepted.row();
        describeEnclosingRow(row).ifPresent(enclosing -> {
            reply.setHiddenCount(reply.getHiddenCount() + 1)
                    .setHiddenRepeatedCount(reply.getHiddenRepeatedCount() + (accepted.isRepeated() ? 1 : 0));
            if (reply.getHiddenProblemsCount() < ReadingFileReport.MAX_PROBLEM_COUNT) {
                reply.addHiddenProblems(
                        row.run()
                                .describeProblem(
                                        row.readingOffset(),
                                        enclosing
                                                + ", which counts until shorter readings of at least its quality cover all of that time"));
            }
        });
    }

    /** Describes a longer row that counts instead of {@code row}. */
    private Optional<String> describeEnclosingRow(Row row) {
        LongRows longRows = row.getLongRows();
        if (longRows.isEmpty()) {
            return Optional.empty();
        }
        return longRows.findEnclosingRow(
                        row.blockOffset(), row.blockOffset() + row.run().getReadingsPerRow())
                .map(enclosing -> "device_id=%s has one reading with interval_start=%s and interval_seconds=%d"
                        .formatted(
                                row.run().rows().getDeviceId(),
                                Instant.ofEpochMilli(
                                        row.stored().getQuery().startMillis() + grid.getStartMillis(enclosing.start())),
                                enclosing.intervalCount() * grid.getIntervalSeconds()));
    }

    private void compareRow(Row row) {
        if (row.run().getReadingsPerRow() > 1 && row.getLongRows().isCrossed(createLongRow(row))) {
            reportConflict(row, "overlaps a part of an earlier row");
            return;
        }
        Series stored = findSupersedingSeries(row).orElse(null);
        if (stored == null) {
            reply.setCountedCount(reply.getCountedCount() + 1);
            collectRow(counted, row);
            acceptedRows.add(new AcceptedRow(row, /* isRepeated= */ false));
            return;
        }
        boolean isPossible = ReadingFlags.isUsable(stored.flags());
        boolean isEstimateOfActual = row.isEstimate() && (stored.flags() & ReadingFlags.ESTIMATED) == 0;
        if (isPossible && (isEstimateOfActual || stored.wattHours() == row.wattHours())) {
            reply.setRepeatedCount(reply.getRepeatedCount() + 1);
            if (!isEstimateOfActual) {
                acceptedRows.add(new AcceptedRow(row, /* isRepeated= */ true));
            }
        } else {
            reportConflict(
                    row,
                    "conflicts with the %d Wh%s of an earlier upload, file or row"
                            .formatted(stored.wattHours(), isPossible ? "" : ", flagged impossible,"));
            collectRow(conflicts, row);
        }
    }

    /** Returns the stored values that count instead of {@code row}. */
    private Optional<Series> findSupersedingSeries(Row row) {
        if (row.run().getReadingsPerRow() > 1) {
            return row.getLongRows().findSupersedingSeries(createLongRow(row));
        }
        return row.stored().acceptsValue(row.run().deviceIndex(), row.blockOffset(), row.isEstimate())
                ? Optional.empty()
                : row.stored().findGridValue(row.run().deviceIndex(), row.blockOffset());
    }

    private void reportConflict(Row row, String cause) {
        reply.setConflictCount(reply.getConflictCount() + 1);
        if (hasRoomForProblem()) {
            String problem = "%d Wh for device_id=%s %s"
                    .formatted(row.wattHours(), row.run().rows().getDeviceId(), cause);
            reply.addProblems(row.run().describeProblem(row.readingOffset(), problem));
        }
    }

    private boolean hasRoomForProblem() {
        return reply.getProblemsCount() < ReadingFileReport.MAX_PROBLEM_COUNT;
    }

    private boolean isPlausible(MeterRange range, long wattHours, int partCount) {
        return range.isPlausibleEnergy(Math.floorDiv(wattHours, partCount), grid.getIntervalSeconds())
                && range.isPlausibleEnergy(Math.ceilDiv(wattHours, partCount), grid.getIntervalSeconds());
    }

    private void collectRow(BatchCollector collector, Row row) {
        addToBlock(row);
        FileRun run = row.run();
        long marker = ReadingMarkers.createRowMarker(
                grid.getInterval(run.getStartMillis(row.readingOffset())), run.getReadingsPerRow(), row.isEstimate());
        for (int offset = 0; offset < run.getReadingsPerRow(); offset++) {
            collector.addReading(
                    run.deviceIndex(), run.getStartMillis(row.readingOffset() + offset), row.wattHours(), marker);
        }
    }

    /** The later rows of the batch are then compared with {@code row}. */
    private void addToBlock(Row row) {
        int deviceIndex = row.run().deviceIndex();
        if (row.run().getReadingsPerRow() > 1) {
            row.getLongRows().addRow(createLongRow(row));
            nextReadingsIndex++;
        } else if (isCorrection) {
            row.stored().addCorrection(deviceIndex, row.blockOffset(), row.wattHours());
        } else {
            row.stored().addValue(deviceIndex, row.blockOffset(), row.wattHours(), 0, computeFlags(row));
        }
    }

    private LongRow createLongRow(Row row) {
        return new LongRow(
                row.blockOffset(),
                row.run().getReadingsPerRow(),
                row.wattHours(),
                computeFlags(row),
                nextReadingsIndex);
    }

    private int computeFlags(Row row) {
        return ReadingFlags.PRESENT
                | (isCorrection ? ReadingFlags.CORRECTED : 0)
                | (row.isEstimate() ? ReadingFlags.ESTIMATED : 0);
    }

    private static final class BatchCollector {
        final List<ReadingBatch> batches = new ArrayList<>();
        private final ReadingChunk.Builder chunk;

        BatchCollector(int intervalSeconds) {
            chunk = new ReadingChunk.Builder(intervalSeconds);
        }

        void addReading(int deviceIndex, long startMillis, int wattHours, long marker) {
            if (!chunk.tryAdd(startMillis, wattHours, 0, 0, marker)) {
                finishChunk(deviceIndex);
                chunk.tryAdd(startMillis, wattHours, 0, 0, marker);
            }
        }

        void finishChunk(int deviceIndex) {
            if (chunk.getReadingCount() > 0) {
                ReadingChunk finished = chunk.build();
                if (batches.isEmpty() || !batches.getLast().hasRoomFor(finished.getEncoded().length)) {
                    batches.add(new ReadingBatch());
                }
                batches.getLast().addChunk(deviceIndex, finished);
            }
        }
    }
}
