package io.gridshed.cell.readings;

import io.gridshed.proto.premises.SeriesChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.CorrectionTrial;
import io.gridshed.settlement.readings.ReadingGrid;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the values of a corrected chunk that are not stored: its empty cells, and the readings that a {@link CorrectionTrial} rejects. */
final class CorrectionCheck implements PremisesComparison.TimeCheck {
    private final NavigableMap<Long, String> causesByStartMillis = new TreeMap<>();

    /** @param trial has all chunks of the register */
    CorrectionCheck(SeriesChunk chunk, CorrectionTrial trial, ReadingGrid grid) {
        for (CorrectionTrial.Value value : decodeValues(chunk, grid)) {
            long startMillis = grid.getStartMillis(value.interval());
            String cause = trial.findRejection(value);
            if (CorrectionTrial.isEmptyCell(value.status())) {
                causesByStartMillis.put(startMillis, "is empty");
            } else if (cause != null) {
                causesByStartMillis.put(startMillis, cause);
            }
        }
    }

    static List<CorrectionTrial.Value> decodeValues(SeriesChunk chunk, ReadingGrid grid) {
        List<CorrectionTrial.Value> values = new ArrayList<>();
        ReadingCursor cursor = new ReadingCursor()
                .openChunk(chunk.getChunk().toByteArray(), 0, chunk.getChunk().size());
        while (cursor.advanceReading()) {
            values.add(new CorrectionTrial.Value(
                    Channel.fromSeriesCode(chunk.getSeriesCode()),
                    grid.getInterval(cursor.getIntervalStartMillis()),
                    cursor.getEnergyWattHours(),
                    (int) cursor.getIndex()));
        }
        return values;
    }

    @Override
    public @Nullable String findRejection(long startMillis, long endMillis) {
        Map.Entry<Long, String> cause = causesByStartMillis.ceilingEntry(startMillis);
        return cause != null && cause.getKey() < endMillis ? cause.getValue() : null;
    }
}
