package io.gridshed.cell.readings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.gridshed.settlement.premises.EnergySum;
import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** See {@link PremisesState#createHomeSource}. */
record HomeReadingSource(PremisesState state, int intervalSeconds, IntFunction<String> getHomeId)
        implements ReadingSource {
    /** Bounds the memory of a read, which holds 24 bytes per series and interval. */
    private static final int HOMES_PER_READ = 1024;

    HomeReadingSource {
        checkArgument(
                state.getIntervalSeconds() % intervalSeconds == 0,
                "intervalSeconds=%s does not divide the premises grid of %s s",
                intervalSeconds,
                state.getIntervalSeconds());
    }

    @Override
    public int getIntervalSeconds() {
        return intervalSeconds;
    }

    @Override
    public long getLastChangeIndex(long startMillis, long endMillis) {
        return state.getImports().getLastCommitIndex(startMillis, endMillis);
    }

    @Override
    public ReadingBlock readBlock(ReadingQuery query) {
        var block = new ReadingBlock(query, intervalSeconds);
        PremisesView view = state.createView(query.readingsIndex());
        List<Integer> indexes = IntStream.iterate(
                        query.findNextDevice(0),
                        index -> index < query.endDeviceIndex(),
                        index -> query.findNextDevice(index + 1))
                .boxed()
                .toList();
        for (List<Integer> part : Lists.partition(indexes, HOMES_PER_READ)) {
            view.readSums(
                    part.stream()
                            .map(index -> view.listAssignments(getHomeId.apply(index)))
                            .toList(),
                    query.startMillis(),
                    query.endMillis(),
                    (row, position) -> addRow(block, part.get(position), row));
        }
        state.series.changes.checkRetained(query.startMillis(), query.endMillis());
        return block;
    }

    private void addRow(ReadingBlock block, int homeIndex, EnergySum.Row row) {
        if (row.isShared()) {
            return;
        }
        int offset = (int) ((state.series.grid.getStartMillis(row.firstInterval())
                        - block.getQuery().startMillis())
                / 1000
                / intervalSeconds);
        int intervalCount = row.intervalCount() * state.getIntervalSeconds() / intervalSeconds;
        int wattHours = Ints.saturatedCast(row.importWattHours() - row.exportWattHours());
        if (intervalCount > 1) {
            block.setCountingRow(
                    homeIndex, new LongRow(offset, intervalCount, wattHours, row.flags(), /* readingsIndex= */ 0));
        } else if ((row.flags() & ReadingFlags.CORRECTED) != 0) {
            block.addCorrection(homeIndex, offset, wattHours);
        } else {
            block.addValue(homeIndex, offset, wattHours, 0, row.flags());
        }
    }
}
