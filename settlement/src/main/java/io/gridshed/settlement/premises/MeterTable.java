package io.gridshed.settlement.premises;

import com.google.common.primitives.Ints;
import io.gridshed.proto.premises.MeterPeriod;
import io.gridshed.proto.premises.MeterReadings;
import io.gridshed.proto.premises.PremisesSnapshotPart;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.IntColumn;
import io.gridshed.settlement.readings.ReadingGrid;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A region's premises meters, in primitive columns: the series of each, and every version of its assignment to homes. Rows are only
 * added, and a link is 1 plus a row's index, or 0. One thread writes; any thread reads without a lock.
 */
public final class MeterTable {
    private static final int VALUES_PER_PART = 16_384;

    private final DeviceIdTable meterIds = new DeviceIdTable();
    private final DeviceIdTable homeIds = new DeviceIdTable();
    // By meter, and by home.
    private final IntColumn meterSeriesLinks = new IntColumn();
    private final IntColumn meterAssignmentLinks = new IntColumn();
    private final IntColumn homeAssignmentLinks = new IntColumn();
    // By series.
    private final IntColumn seriesCodes = new IntColumn();
    private final IntColumn seriesEndIntervals = new IntColumn();
    private final IntColumn previousSeriesLinks = new IntColumn();
    // By assignment.
    private final IntColumn meterIndexes = new IntColumn();
    private final IntColumn homeIndexes = new IntColumn();
    private final IntColumn startIntervals = new IntColumn();
    /** Counted down from the largest integer, so that an open period takes no memory. */
    private final IntColumn endIntervals = new IntColumn();

    private final IntColumn highVersionBits = new IntColumn();
    private final IntColumn lowVersionBits = new IntColumn();
    private final IntColumn importNumbers = new IntColumn();
    private final IntColumn previousMeterLinks = new IntColumn();
    private final IntColumn previousHomeLinks = new IntColumn();
    /** A snapshot identifies a column by its index here. */
    private final List<Column> columns = new ArrayList<>();

    private int seriesCount;
    private int assignmentCount;

    /** A meter's home for a range of intervals, as one import has stated it. */
    public record Assignment(
            int meterIndex, int homeIndex, int startInterval, int endInterval, long version, int importNumber) {}

    private record Column(IntColumn values, IntSupplier rowCount) {}

    public MeterTable() {
        addColumns(meterIds::getCount, meterSeriesLinks, meterAssignmentLinks);
        addColumns(homeIds::getCount, homeAssignmentLinks);
        addColumns(() -> seriesCount, seriesCodes, seriesEndIntervals, previousSeriesLinks);
        addColumns(() -> assignmentCount, meterIndexes, homeIndexes, startIntervals, endIntervals, importNumbers);
        addColumns(() -> assignmentCount, highVersionBits, lowVersionBits, previousMeterLinks, previousHomeLinks);
    }

    public String getMeterId(int meterIndex) {
        return meterIds.getId(meterIndex);
    }

    /** Returns {@link DeviceIdTable#NOT_FOUND} for an unknown meter. */
    public int findMeterIndex(String meterId) {
        return meterIds.findIndex(meterId);
    }

    /** Returns the indexes of a meter's series, by their code. */
    public Int2IntMap getSeriesIndexes(int meterIndex) {
        var indexes = new Int2IntArrayMap(2);
        for (int link = meterSeriesLinks.getValue(meterIndex);
                link != 0;
                link = previousSeriesLinks.getValue(link - 1)) {
            indexes.put(seriesCodes.getValue(link - 1), link - 1);
        }
        return indexes;
    }

    /** Returns the end of the last interval that any import, committed or not, has stored in a series. */
    public int getEndInterval(int seriesIndex) {
        return seriesEndIntervals.getValue(seriesIndex);
    }

    /** Returns the assignments to a home that are of their meter's highest version among the imports that {@code isVisible} accepts. */
    public List<Assignment> listAssignments(String homeId, IntPredicate isVisible) {
        int homeIndex = homeIds.findIndex(homeId);
        List<Assignment> assignments = new ArrayList<>(1);
        int link = homeIndex == DeviceIdTable.NOT_FOUND ? 0 : homeAssignmentLinks.getValue(homeIndex);
        for (; link != 0; link = previousHomeLinks.getValue(link - 1)) {
            Assignment assignment = getAssignment(link - 1);
            Assignment newest = findNewestAssignment(assignment.meterIndex(), isVisible);
            if (newest != null
                    && newest.importNumber() == assignment.importNumber()
                    && newest.version() == assignment.version()) {
                assignments.add(assignment);
            }
        }
        return assignments;
    }

    /** Returns whether {@link #addMeter} would replace the homes of a known meter. */
    public boolean changesHomes(MeterReadings meter, IntPredicate isVisible) {
        long version = meter.getHomes().getHomeVersion();
        int meterIndex = version == 0 ? DeviceIdTable.NOT_FOUND : findMeterIndex(meter.getMeterId());
        Assignment newest = meterIndex == DeviceIdTable.NOT_FOUND ? null : findNewestAssignment(meterIndex, isVisible);
        return newest != null && newest.version() < version;
    }

    /** Returns an upper bound of the size of the larger table of identifiers after {@code meters} are added. */
    public long getMaxIdCountAfter(List<MeterReadings> meters) {
        long periodCount = meters.stream()
                .mapToLong(meter -> meter.getHomes().getPeriodsCount())
                .sum();
        return Math.max((long) meterIds.getCount() + meters.size(), homeIds.getCount() + periodCount);
    }

    /** Adds a meter, and its homes unless an import that {@code isVisible} accepts has that version or a later one. Returns its index. */
    public int addMeter(MeterReadings meter, ReadingGrid grid, int importNumber, IntPredicate isVisible) {
        int meterIndex = meterIds.addId(meter.getMeterId());
        long version = meter.getHomes().getHomeVersion();
        Assignment newest = findNewestAssignment(meterIndex, isVisible);
        if (newest != null && newest.version() >= version) {
            return meterIndex;
        }
        long intervalMillis = grid.getStartMillis(1);
        for (MeterPeriod period : meter.getHomes().getPeriodsList()) {
            int row = assignmentCount++;
            int homeIndex = homeIds.addId(period.getHomeId());
            meterIndexes.setValue(row, meterIndex);
            homeIndexes.setValue(row, homeIndex);
            startIntervals.setValue(row, Ints.saturatedCast(Math.ceilDiv(period.getStartMillis(), intervalMillis)));
            endIntervals.setValue(
                    row, Integer.MAX_VALUE - Ints.saturatedCast(Math.ceilDiv(period.getEndMillis(), intervalMillis)));
            highVersionBits.setValue(row, (int) (version >>> Integer.SIZE));
            lowVersionBits.setValue(row, (int) version);
            importNumbers.setValue(row, importNumber);
            previousMeterLinks.setValue(row, meterAssignmentLinks.getValue(meterIndex));
            previousHomeLinks.setValue(row, homeAssignmentLinks.getValue(homeIndex));
            meterAssignmentLinks.setValue(meterIndex, row + 1);
            homeAssignmentLinks.setValue(homeIndex, row + 1);
        }
        return meterIndex;
    }

    /** Records that a series has values before {@code endInterval}, and returns its index. */
    public int extendSeries(int meterIndex, int seriesCode, long endInterval) {
        int seriesIndex = getSeriesIndexes(meterIndex).getOrDefault(seriesCode, seriesCount);
        if (seriesIndex == seriesCount) {
            seriesCodes.setValue(seriesIndex, seriesCode);
            previousSeriesLinks.setValue(seriesIndex, meterSeriesLinks.getValue(meterIndex));
            meterSeriesLinks.setValue(meterIndex, ++seriesCount);
        }
        seriesEndIntervals.setValue(
                seriesIndex, Math.max(getEndInterval(seriesIndex), Ints.saturatedCast(endInterval)));
        return seriesIndex;
    }

    /** The stream is lazy, and later changes do not affect it. */
    public Stream<PremisesSnapshotPart> captureParts() {
        List<Stream<PremisesSnapshotPart>> parts = new ArrayList<>();
        parts.add(splitRows(0, meterIds.getCount(), (part, row) -> part.addIds(meterIds.getId(row))));
        parts.add(splitRows(1, homeIds.getCount(), (part, row) -> part.addIds(homeIds.getId(row))));
        for (int index = 0; index < columns.size(); index++) {
            IntColumn values = columns.get(index).values().createSnapshot();
            parts.add(splitRows(
                    index,
                    columns.get(index).rowCount().getAsInt(),
                    (part, row) -> part.addValues(values.getValue(row))));
        }
        return parts.stream().flatMap(Function.identity());
    }

    /** Restores the next part of a snapshot into a new table. */
    public void restorePart(PremisesSnapshotPart part) {
        part.getIdsList().forEach((part.getColumnIndex() == 0 ? meterIds : homeIds)::addId);
        IntColumn column = columns.get(part.getColumnIndex()).values();
        for (int offset = 0; offset < part.getValuesCount(); offset++) {
            column.setValue(part.getFirstRow() + offset, part.getValues(offset));
        }
        seriesCount += column.equals(seriesCodes) ? part.getValuesCount() : 0;
        assignmentCount += column.equals(meterIndexes) ? part.getValuesCount() : 0;
    }

    private static Stream<PremisesSnapshotPart> splitRows(
            int columnIndex, int rowCount, ObjIntConsumer<PremisesSnapshotPart.Builder> addRow) {
        return IntStream.iterate(0, firstRow -> firstRow < rowCount, firstRow -> firstRow + VALUES_PER_PART)
                .mapToObj(firstRow -> {
                    var part = PremisesSnapshotPart.newBuilder()
                            .setColumnIndex(columnIndex)
                            .setFirstRow(firstRow);
                    IntStream.range(firstRow, Math.min(rowCount, firstRow + VALUES_PER_PART))
                            .forEach(row -> addRow.accept(part, row));
                    return part.build();
                });
    }

    private void addColumns(IntSupplier rowCount, IntColumn... added) {
        Stream.of(added).forEach(values -> columns.add(new Column(values, rowCount)));
    }

    private @Nullable Assignment findNewestAssignment(int meterIndex, IntPredicate isVisible) {
        Assignment newest = null;
        for (int link = meterAssignmentLinks.getValue(meterIndex);
                link != 0;
                link = previousMeterLinks.getValue(link - 1)) {
            Assignment assignment = getAssignment(link - 1);
            if ((newest == null || assignment.version() > newest.version())
                    && isVisible.test(assignment.importNumber())) {
                newest = assignment;
            }
        }
        return newest;
    }

    private Assignment getAssignment(int row) {
        return new Assignment(
                meterIndexes.getValue(row),
                homeIndexes.getValue(row),
                startIntervals.getValue(row),
                Integer.MAX_VALUE - endIntervals.getValue(row),
                (long) highVersionBits.getValue(row) << Integer.SIZE
                        | Integer.toUnsignedLong(lowVersionBits.getValue(row)),
                importNumbers.getValue(row));
    }
}
