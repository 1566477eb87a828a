package io.gridshed.files.readings;

import com.google.common.base.CharMatcher;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.SeriesValues;
import io.gridshed.settlement.premises.ValueStatus;
import java.io.IOException;

/** The columns that identify the series of a row, in the long and the wide CSV format. */
final class MeterColumns {
    static final String KEY_COLUMN = String.join(" or ", MeterValueSink.KEY_COLUMNS);

    private final Column key;
    private final Column revision;
    private final MeterValueSink sink;

    MeterColumns(CsvReader reader, MeterValueSink sink) {
        this.sink = sink;
        key = reader.getColumn(MeterValueSink.KEY_COLUMNS.stream()
                .filter(reader::hasColumn)
                .findFirst()
                .orElseThrow());
        revision = reader.getColumn("revision");
    }

    String getId() {
        return key.getText();
    }

    /** @param flow see {@link EnergyColumns#readFlow} */
    void selectSeries(String flow) throws IOException {
        Channel channel = switch (flow) {
            case "delivered" -> Channel.IMPORT;
            case "received" -> Channel.EXPORT;
            default -> Channel.NET;
        };
        key.checkPattern();
        sink.selectSeries(
                new MeterValueSink.MeterKey(key.getMeaning(), key.getText()), channel.getSeriesCode(0), readRevision());
    }

    static int toStatusQuality(ReadingRows.Quality quality) {
        return switch (quality) {
            case ACTUAL -> ValueStatus.ACTUAL;
            case ESTIMATED -> ValueStatus.ESTIMATED;
            case MISSING -> ValueStatus.MISSING;
        };
    }

    /** A revision is a number, or a time in epoch seconds. */
    private long readRevision() {
        if (revision.isEmpty()) {
            return 0;
        }
        long number = CharMatcher.anyOf("0123456789.,").matchesAllOf(revision.getText())
                        && CharMatcher.is('.').countIn(revision.getText()) < 2
                ? revision.getLong()
                : revision.getPeriodStart().getEpochSecond();
        if (number < 0 || number > SeriesValues.MAX_REVISION) {
            throw revision.createError("is out of range");
        }
        return number;
    }
}
