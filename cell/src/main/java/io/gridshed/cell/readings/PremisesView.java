package io.gridshed.cell.readings;

import io.gridshed.cell.readings.store.ArchivedSegments;
import io.gridshed.cell.readings.store.RunConsumer;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.EnergySum;
import io.gridshed.settlement.premises.ImportTable;
import io.gridshed.settlement.premises.MeterTable;
import io.gridshed.settlement.premises.PremisesGrid;
import io.gridshed.settlement.premises.RegisterValues;
import io.gridshed.settlement.premises.SeriesValues;
import io.gridshed.settlement.readings.ReadingQuery;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The premises meters as of one index of the readings log.
 *
 * @param findCommit by import number; null for an import that the view does not have
 */
record PremisesView(
        StoredSeries series,
        Supplier<ArchivedSegments> archive,
        PremisesState.Tables tables,
        long readingsIndex,
        IntFunction<ImportTable.@Nullable Commit> findCommit) {

    /** Returns the periods of those meters of a home that have readings in this view, or had them in an earlier one. */
    List<MeterTable.Assignment> listAssignments(String homeId) {
        return tables.meters().listAssignments(homeId, number -> findCommit.apply(number) != null);
    }

    /** Returns the values of {@code seriesIndexes}. A series without any near the range is absent. */
    Int2ObjectMap<SeriesValues> readSeries(RoaringBitmap seriesIndexes, long firstInterval, int intervalCount) {
        var query = new ReadingQuery(
                readingsIndex,
                0,
                seriesIndexes.isEmpty() ? 0 : seriesIndexes.last() + 1,
                series.grid.getStartMillis(firstInterval),
                series.grid.getStartMillis(firstInterval + intervalCount),
                seriesIndexes);
        return series.runRead(() -> {
            Int2ObjectMap<SeriesValues> values = new Int2ObjectOpenHashMap<>();
            RunConsumer consumer = (seriesIndex, logIndex, startInterval, wattHours, count, revision, status) -> {
                ImportTable.Commit commit = findCommit.apply(tables.imports().findBatchImport(logIndex));
                if (commit != null) {
                    long rank =
                            SeriesValues.computeRank((int) status, revision, commit.isCorrection(), commit.logIndex());
                    values.computeIfAbsent(seriesIndex, (int _) -> new SeriesValues(firstInterval, intervalCount))
                            .addRun(startInterval, wattHours, count, (int) status, rank, commit.logIndex());
                }
            };
            series.listArchivedRecords(query).forEach(archived -> archive.get().scanRuns(query, archived, consumer));
            series.store.scanRuns(query, series.archivedPartitions::getArchivedIndex, consumer);
            return values;
        });
    }

    /** Passes the readings of each group's sum that overlap the range of time to {@code consumer}, with the group's index. */
    void readSums(
            List<List<MeterTable.Assignment>> groups,
            long startMillis,
            long endMillis,
            ObjIntConsumer<EnergySum.Row> consumer) {
        long startInterval = series.grid.getInterval(startMillis);
        long endInterval = series.grid.getInterval(endMillis - 1) + 1;
        int marginCount = PremisesGrid.getMaxIntervalCount(series.grid) - 1;
        long firstInterval = startInterval - marginCount;
        int intervalCount = Math.toIntExact(endInterval + marginCount - firstInterval);
        var seriesIndexes = new RoaringBitmap();
        groups.forEach(group -> group.forEach(assignment -> seriesIndexes.add(tables.meters()
                .getSeriesIndexes(assignment.meterIndex())
                .values()
                .toIntArray())));
        Int2ObjectMap<SeriesValues> values = readSeries(seriesIndexes, firstInterval, intervalCount);
        series.changes.checkRetained(startMillis, endMillis);
        values.defaultReturnValue(new SeriesValues(firstInterval, intervalCount));
        for (int index = 0; index < groups.size(); index++) {
            var sum = new EnergySum(firstInterval, groups.get(index).isEmpty() ? 0 : intervalCount);
            for (MeterTable.Assignment assignment : groups.get(index)) {
                var meter = new EnergySum(firstInterval, intervalCount);
                addRegisters(meter, tables.meters().getSeriesIndexes(assignment.meterIndex()), values);
                sum.addMeter(meter, assignment.startInterval(), assignment.endInterval());
            }
            for (EnergySum.Row row : sum.listRows()) {
                if (row.firstInterval() < endInterval && row.firstInterval() + row.intervalCount() > startInterval) {
                    consumer.accept(row, index);
                }
            }
        }
    }

    private static void addRegisters(EnergySum meter, Int2IntMap seriesIndexes, Int2ObjectMap<SeriesValues> values) {
        seriesIndexes.defaultReturnValue(-1);
        seriesIndexes
                .keySet()
                .intStream()
                .map(code -> code / Channel.COUNT)
                .distinct()
                .forEach(register -> meter.addRegister(
                        RegisterValues.collectSeries(register, code -> values.get(seriesIndexes.get(code)))));
    }
}
