package io.gridshed.protocol.message;

import java.util.ArrayList;
import java.util.List;

/** A well-formed chunk of readings: a {@link ReadingChunk}, or a {@link ReadingCursor} that has validated one in place. */
public interface ChunkView {
    int getIntervalSeconds();

    long getFirstIntervalStartMillis();

    int getReadingCount();

    /** Returns the array that holds the encoding. The caller must not modify it. */
    byte[] getArray();

    int getOffset();

    int getLength();

    default long getLastIntervalStartMillis() {
        return getEndMillis() - 1000L * getIntervalSeconds();
    }

    /** Returns the end of the last interval. */
    default long getEndMillis() {
        return getFirstIntervalStartMillis() + getReadingCount() * 1000L * getIntervalSeconds();
    }

    default ReadingCursor openCursor() {
        return new ReadingCursor().openChunk(getArray(), getOffset(), getLength());
    }

    default List<Reading> toReadings() {
        var readings = new ArrayList<Reading>(getReadingCount());
        for (ReadingCursor cursor = openCursor(); cursor.advanceReading(); ) {
            readings.add(cursor.toReading());
        }
        return readings;
    }
}
