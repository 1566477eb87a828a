package io.gridshed.center.readings;

import com.google.common.hash.Hashing;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.files.readings.MeterValueSink.MeterKey;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The rows of a premises file that are no interval readings. It holds a hash per meter. Not thread-safe. */
final class SkippedRows {
    /** The shortest local day. */
    static final int MIN_DAILY_SECONDS = 23 * 3600;

    private final String fileName;
    private final List<String> descriptions = new ArrayList<>();
    private final Long2LongMap dailyLineByKeyHash = new Long2LongLinkedOpenHashMap();
    private final LongSet intervalKeyHashes = new LongOpenHashSet();
    private long rowCount;

    SkippedRows(String fileName) {
        this.fileName = fileName;
    }

    long getRowCount() {
        return rowCount;
    }

    List<String> listDescriptions() {
        return List.copyOf(descriptions);
    }

    void countRow() {
        rowCount++;
    }

    void addRow(Supplier<String> description) {
        rowCount++;
        if (descriptions.size() < ReadingFileReport.MAX_PROBLEM_COUNT) {
            descriptions.add(description.get());
        }
    }

    /** Describes the first such value of each meter. */
    void addDailyValue(MeterKey key, long lineNumber, int seconds) {
        long keyHash = computeHash(key);
        if (dailyLineByKeyHash.containsKey(keyHash)) {
            countRow();
            return;
        }
        dailyLineByKeyHash.put(keyHash, lineNumber);
        addRow(() -> "%s, from line %d: the meter's values of %d s are totals of a day or more"
                .formatted(fileName, lineNumber, seconds));
    }

    void recordIntervalMeter(MeterKey key) {
        intervalKeyHashes.add(computeHash(key));
    }

    /** Adds a problem for each meter that has no finer series beside its daily one. */
    void reportDailyMeters(PremisesFileTotals totals) {
        dailyLineByKeyHash.forEach((keyHash, lineNumber) -> {
            if (!intervalKeyHashes.contains(keyHash)) {
                totals.addProblem(
                        () -> "%s, from line %d: the meter has only totals of a day or more, which do not count"
                                .formatted(fileName, lineNumber));
            }
        });
    }

    private static long computeHash(MeterKey key) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(key.id()).asLong();
    }
}
