package io.gridshed.cell.readings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.cell.readings.store.ArchivedSegments;
import io.gridshed.cell.readings.store.LoggedBatch;
import io.gridshed.proto.premises.MeterReadings;
import io.gridshed.proto.premises.PremisesBatch;
import io.gridshed.proto.premises.PremisesImport;
import io.gridshed.proto.premises.PremisesSnapshotPart;
import io.gridshed.proto.premises.SeriesChunk;
import io.gridshed.proto.readings.ReadingsSnapshot;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.replication.MessageFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.settlement.premises.ImportTable;
import io.gridshed.settlement.premises.MeterTable;
import io.gridshed.settlement.premises.PremisesSource;
import io.gridshed.settlement.premises.SeriesValues;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The premises meters, as a part of the readings log's state. A series takes the place of a device in the store. */
final class PremisesState implements PremisesSource {
    private static final String STORE_DIRECTORY = "premises-store";
    private static final String TABLES_FILE = "premises-meters.pb";

    final StoredSeries series;
    private final Supplier<ArchivedSegments> archive;
    private volatile Tables tables;

    @VisibleForTesting
    int maxIdCount = DeviceIdTable.MAX_COUNT;

    record Tables(MeterTable meters, ImportTable imports) {}

    PremisesState(StoredSeries series, Supplier<ArchivedSegments> archive) {
        this.series = series;
        this.archive = archive;
        tables = new Tables(new MeterTable(), new ImportTable(series.grid, List.of()));
    }

    @Override
    public int getIntervalSeconds() {
        return series.grid.getIntervalSeconds();
    }

    @Override
    public ReadingSource createHomeSource(int intervalSeconds, IntFunction<String> getHomeId) {
        return new HomeReadingSource(this, intervalSeconds, getHomeId);
    }

    @Override
    public Set<String> findSharedHomes(List<String> homeIds, long readingsIndex, long startMillis, long endMillis) {
        PremisesView view = createView(readingsIndex);
        Set<String> sharedIds = new HashSet<>();
        view.readSums(homeIds.stream().map(view::listAssignments).toList(), startMillis, endMillis, (row, index) -> {
            if (row.isShared()) {
                sharedIds.add(homeIds.get(index));
            }
        });
        return sharedIds;
    }

    ImportTable getImports() {
        return tables.imports();
    }

    /** @param pendingImportId an import whose staged batches the view has too, or the empty string */
    PremisesView createView(long readingsIndex, String pendingImportId, boolean isCorrection) {
        Tables current = tables;
        int pendingNumber = current.imports().findNumber(pendingImportId);
        var pendingCommit = new ImportTable.Commit(SeriesValues.PENDING_COMMIT_INDEX, isCorrection);
        return new PremisesView(
                series,
                archive,
                current,
                readingsIndex,
                number -> number >= 0 && number == pendingNumber
                        ? pendingCommit
                        : current.imports().findCommit(number, readingsIndex));
    }

    PremisesView createView(long readingsIndex) {
        return createView(readingsIndex, "", /* isCorrection= */ false);
    }

    /** @throws IllegalArgumentException if {@link #stageBatch} could overflow a table of identifiers */
    void checkCapacity(PremisesBatch batch) {
        checkArgument(
                batch.getMetersCount() == 0 || tables.meters().getMaxIdCountAfter(batch.getMetersList()) <= maxIdCount,
                "A region cannot hold more than %s meters or homes, former ones included",
                maxIdCount);
    }

    void stageBatch(long logIndex, PremisesBatch batch) {
        ImportTable imports = tables.imports();
        if (!imports.addBatch(logIndex, batch)) {
            return;
        }
        int number = imports.findNumber(batch.getImportId());
        IntPredicate isVisible = other -> other == number || imports.findCommit(other, logIndex) != null;
        var chunks = new ReadingBatch();
        var cursor = new ReadingCursor();
        RangeSet<Long> changedIntervals = TreeRangeSet.create();
        for (MeterReadings meter : batch.getMetersList()) {
            if (tables.meters().changesHomes(meter, isVisible)) {
                changedIntervals.add(Range.closedOpen(0L, (long) Integer.MAX_VALUE));
            }
            int meterIndex = tables.meters().addMeter(meter, series.grid, number, isVisible);
            for (SeriesChunk chunk : meter.getChunksList()) {
                byte[] bytes = chunk.getChunk().toByteArray();
                cursor.openChunk(bytes, 0, bytes.length);
                long endInterval =
                        series.grid.getInterval(cursor.getFirstIntervalStartMillis()) + cursor.getReadingCount();
                int seriesIndex = tables.meters().extendSeries(meterIndex, chunk.getSeriesCode(), endInterval);
                chunks.addChunk(seriesIndex, bytes, 0, bytes.length);
                chunk.getPartRevisionsList()
                        .forEach(part -> chunks.addChunk(seriesIndex, part.toByteArray(), 0, part.size()));
            }
        }
        if (!chunks.isEmpty()) {
            // The store would drop any other value that equals an earlier one, whose import may never commit.
            changedIntervals.addAll(series.storeBatch(
                    new LoggedBatch(logIndex, /* isCorrection= */ true, chunks.toByteArray(), Map.of())));
        }
        imports.addIntervals(batch.getImportId(), changedIntervals);
    }

    StateMachine.Snapshot captureSnapshot(ReadingsSnapshot.Builder state) {
        series.captureState(state);
        StateMachine.Snapshot storeSnapshot = series.store.captureSnapshot();
        Stream<PremisesSnapshotPart> parts = Stream.concat(
                tables.imports().listImports().stream()
                        .map(stored -> PremisesSnapshotPart.newBuilder()
                                .setPremisesImport(stored)
                                .build()),
                tables.meters().captureParts());
        return directory -> {
            storeSnapshot.writeTo(Files.createDirectory(directory.resolve(STORE_DIRECTORY)));
            MessageFiles.writeMessages(directory.resolve(TABLES_FILE), parts);
        };
    }

    void restoreSnapshot(ReadingsSnapshot state, Path directory) throws IOException {
        var meters = new MeterTable();
        List<PremisesImport> imports = new ArrayList<>();
        if (Files.exists(directory.resolve(TABLES_FILE))) {
            MessageFiles.readMessages(
                    directory.resolve(TABLES_FILE),
                    PremisesSnapshotPart.parser(),
                    parts -> parts.forEachRemaining(part -> {
                        if (part.hasPremisesImport()) {
                            imports.add(part.getPremisesImport());
                        } else {
                            meters.restorePart(part);
                        }
                    }));
        }
        // A commit becomes visible only after its readings.
        series.restoreSnapshot(state, directory.resolve(STORE_DIRECTORY));
        tables = new Tables(meters, new ImportTable(series.grid, imports));
    }
}
