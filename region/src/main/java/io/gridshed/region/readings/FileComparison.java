package io.gridshed.region.readings;

import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.core.device.MeterRange;
import io.gridshed.core.readings.EnergySplit;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingFlags;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.core.readings.ReadingMarkers;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.core.readings.ReadingSource;
import io.gridshed.core.readings.ReadingsExpiredException;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.server.readings.proto.ReadingFileReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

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

    /** The readings that earlier groups added to each partition into which a row of the preceding one extends. */
    private final Map<ReadKey, List<AddedReading>> sharedReadings = new HashMap<>();

    private record ReadKey(int deviceGroup, long partition) {}

    private record AddedReading(int deviceIndex, long startMillis, int wattHours, int flags) {}

    /** One row, which covers {@code run.getReadingsPerRow()} intervals from {@code blockOffset}. */
    private record Row(
            FileRun run, int readingOffset, ReadingBlock stored, int blockOffset, long wattHours, boolean isEstimate) {
        /** Returns 0 also for an estimate that this row replaces. */
        int getStoredFlags(int part) {
            return stored.acceptsValue(run.deviceIndex(), blockOffset + part, isEstimate)
                    ? 0
                    : stored.getFlags(run.deviceIndex(), blockOffset + part);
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
        for (FileRun run : runs) {
            ReadKey lastKey = toReadKey(run.deviceIndex(), run.chunk().getLastIntervalStartMillis());
            if (!lastKey.equals(toReadKey(run))) {
                sharedReadings.putIfAbsent(lastKey, new ArrayList<>());
            }
        }
        groups.forEach((key, group) -> {
            ReadingBlock stored = readStoredBlock(group, source, readingsIndex);
            addSharedReadings(key, stored);
            addSharedReadings(new ReadKey(key.deviceGroup(), key.partition() + 1), stored);
            group.forEach(run -> compareRun(run, stored));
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
        return toReadKey(run.deviceIndex(), run.getStartMillis(0));
    }

    private ReadKey toReadKey(int deviceIndex, long startMillis) {
        return new ReadKey(deviceIndex / DEVICES_PER_READ, grid.getPartition(grid.getInterval(startMillis)));
    }

    private void addSharedReadings(ReadKey key, ReadingBlock stored) {
        ReadingQuery query = stored.getQuery();
        for (AddedReading reading : sharedReadings.getOrDefault(key, List.of())) {
            if (reading.startMillis() >= query.startMillis() && reading.startMillis() < query.endMillis()) {
                int offset = (int) grid.getInterval(reading.startMillis() - query.startMillis());
                stored.addValue(reading.deviceIndex(), offset, reading.wattHours(), 0, reading.flags());
            }
        }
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

    private void compareRun(FileRun run, ReadingBlock stored) {
        int firstOffset =
                (int) grid.getInterval(run.getStartMillis(0) - stored.getQuery().startMillis());
        MeterRange range = validator.meterRanges().apply(run.deviceIndex());
        ReadingCursor cursor = run.chunk().openCursor();
        for (int offset = 0; offset < run.chunk().getReadingCount(); offset += run.getReadingsPerRow()) {
            long wattHours = 0;
            for (int part = 0; part < run.getReadingsPerRow() && cursor.advanceReading(); part++) {
                wattHours += cursor.getEnergyWattHours();
            }
            var row = new Row(
                    run, offset, stored, firstOffset + offset, wattHours, ReadingMarkers.isEstimate(cursor.getIndex()));
            if (!isPlausible(range, wattHours, run.getReadingsPerRow())) {
                rejectImpossibleRow(row, range);
            } else if (isCorrection) {
                reply.setCountedCount(reply.getCountedCount() + 1);
            } else {
                compareRow(row, range);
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

    /** A row whose intervals are partly stored gives the missing ones what remains of its energy. */
    private void compareRow(Row row, MeterRange range) {
        long storedWattHours = 0;
        int missingCount = 0;
        boolean isStoredImpossible = false;
        boolean isSuperseded = row.isEstimate();
        for (int part = 0; part < row.run().getReadingsPerRow(); part++) {
            if (row.getStoredFlags(part) == 0) {
                missingCount++;
            } else {
                storedWattHours += row.stored().getEnergyWattHours(row.run().deviceIndex(), row.blockOffset() + part);
                isStoredImpossible |= !ReadingFlags.isUsable(row.getStoredFlags(part));
                isSuperseded &= (row.getStoredFlags(part) & ReadingFlags.ESTIMATED) == 0;
            }
        }
        long remainingWattHours = row.wattHours() - storedWattHours;
        boolean isConsistent = missingCount == 0
                ? isSuperseded || remainingWattHours == 0
                : isPlausible(range, remainingWattHours, missingCount);
        if (isStoredImpossible || !isConsistent) {
            recordConflict(row, storedWattHours, isStoredImpossible);
        } else if (missingCount == 0) {
            reply.setRepeatedCount(reply.getRepeatedCount() + 1);
        } else {
            fillMissingIntervals(row, remainingWattHours, missingCount);
        }
    }

    private void fillMissingIntervals(Row row, long wattHours, int missingCount) {
        reply.setCountedCount(reply.getCountedCount() + 1);
        int filledCount = 0;
        for (int part = 0; filledCount < missingCount; part++) {
            if (row.getStoredFlags(part) == 0) {
                addReading(
                        counted,
                        row,
                        part,
                        EnergySplit.getPartWattHours(wattHours, filledCount++, missingCount),
                        missingCount > 1);
            }
        }
    }

    private void recordConflict(Row row, long storedWattHours, boolean isStoredImpossible) {
        reply.setConflictCount(reply.getConflictCount() + 1);
        if (hasRoomForProblem()) {
            String problem = "%d Wh for device_id=%s conflicts with the %d Wh%s of an earlier upload, file or row"
                    .formatted(
                            row.wattHours(),
                            row.run().rows().getDeviceId(),
                            storedWattHours,
                            isStoredImpossible ? ", flagged impossible," : "");
            reply.addProblems(row.run().describeProblem(row.readingOffset(), problem));
        }
        int partCount = row.run().getReadingsPerRow();
        for (int part = 0; part < partCount; part++) {
            if (row.getStoredFlags(part) != 0) {
                addReading(
                        conflicts,
                        row,
                        part,
                        EnergySplit.getPartWattHours(row.wattHours(), part, partCount),
                        partCount > 1);
            }
        }
    }

    private boolean hasRoomForProblem() {
        return reply.getProblemsCount() < ReadingFileReport.MAX_PROBLEM_COUNT;
    }

    private boolean isPlausible(MeterRange range, long wattHours, int partCount) {
        return range.isPlausibleEnergy(Math.floorDiv(wattHours, partCount), grid.getIntervalSeconds())
                && range.isPlausibleEnergy(Math.ceilDiv(wattHours, partCount), grid.getIntervalSeconds());
    }

    /** Also adds the reading to the block, so that the later rows of the batch are compared with it. */
    private void addReading(BatchCollector collector, Row row, int part, long wattHours, boolean isSplit) {
        int deviceIndex = row.run().deviceIndex();
        int flags = row.isEstimate() ? ReadingFlags.ESTIMATED : 0;
        row.stored().addValue(deviceIndex, row.blockOffset() + part, (int) wattHours, 0, flags);
        long startMillis = row.run().getStartMillis(row.readingOffset() + part);
        List<AddedReading> shared = sharedReadings.get(toReadKey(deviceIndex, startMillis));
        if (shared != null) {
            shared.add(new AddedReading(deviceIndex, startMillis, (int) wattHours, flags));
        }
        collector.addReading(
                deviceIndex,
                startMillis,
                (int) wattHours,
                (isSplit ? ReadingMarkers.SPLIT_ROW_INDEX : 0)
                        | (row.isEstimate() ? ReadingMarkers.ESTIMATE_INDEX : 0));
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
