package io.gridshed.files.readings;

import java.io.IOException;
import java.util.List;

/** Receives the values of a file of premises meters, in any format. */
public interface MeterValueSink {
    /** The columns that can identify a meter, in order of precedence. */
    List<String> KEY_COLUMNS = List.of("meter_id", "home_id", "account_id");

    /** @param column one of {@link #KEY_COLUMNS} */
    record MeterKey(String column, String id) {
        static MeterKey fromMeterId(String meterId) {
            return new MeterKey("meter_id", meterId);
        }
    }

    /** Returns whether the file is a correction, whose empty cells change nothing. */
    default boolean isCorrection() {
        return false;
    }

    /** Sets the series of the following values. Values of a higher {@code revision} replace those of a lower one. */
    void selectSeries(MeterKey meter, int seriesCode, long revision) throws IOException;

    /**
     * @param wattHours of a missing value is NaN for an empty field, and otherwise ignored. An export may have either sign.
     * @param quality one of those of {@link io.gridshed.settlement.premises.ValueStatus}
     */
    void addValue(long lineNumber, long startSeconds, int intervalSeconds, double wattHours, int quality);

    /** Counts a row, record or block that has no active electric energy, or that the mapping leaves out. */
    void skipRow();

    /** Counts and lists a record whose energy is not a meter's reading. */
    void skipRecord(String description);

    /** Counts and reports a value whose interval the file does not determine. */
    void rejectValue(String problem);
}
