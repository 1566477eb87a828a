package io.gridshed.simulator.fleet.readings;

import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import java.util.Arrays;

/** A list of one device's readings in interval order, packed in one array so that a reading creates no garbage. */
final class MeteredReadings {
    /** Interval and energy; epoch and curtailed seconds; index. */
    private static final int WORDS_PER_READING = 3;

    private static final int SECONDS_BITS = 17;

    private long[] words = new long[WORDS_PER_READING];
    private int count;

    int getCount() {
        return count;
    }

    void addReading(int interval, int energyWattHours, Reading reading) {
        int offset = count++ * WORDS_PER_READING;
        if (offset == words.length) {
            words = Arrays.copyOf(words, 2 * offset);
        }
        words[offset] = (long) interval << Integer.SIZE | Integer.toUnsignedLong(energyWattHours);
        words[offset + 1] = reading.appliedSequenceNumber().epoch() << SECONDS_BITS | reading.curtailedSeconds();
        words[offset + 2] = reading.appliedSequenceNumber().index();
    }

    void removeRange(int fromPosition, int toPosition) {
        System.arraycopy(
                words,
                toPosition * WORDS_PER_READING,
                words,
                fromPosition * WORDS_PER_READING,
                (count - toPosition) * WORDS_PER_READING);
        count -= toPosition - fromPosition;
    }

    int getInterval(int position) {
        return (int) (words[position * WORDS_PER_READING] >> Integer.SIZE);
    }

    int getEnergyWattHours(int position) {
        return (int) words[position * WORDS_PER_READING];
    }

    boolean isCurtailed(int position) {
        return getCurtailedSeconds(position) > 0;
    }

    /** Returns the position of the first reading at or after {@code interval}, or the count. */
    int findPosition(int interval) {
        int position = 0;
        while (position < count && getInterval(position) < interval) {
            position++;
        }
        return position;
    }

    /** Adds a reading to the context's builder; see {@link ReadingChunk.Builder#tryAdd}. */
    boolean tryEncode(int position, int energyOffsetWattHours, ReadingContext context) {
        return context.builder.tryAdd(
                context.toStartMillis(getInterval(position)),
                getEnergyWattHours(position) + energyOffsetWattHours,
                getCurtailedSeconds(position),
                words[position * WORDS_PER_READING + 1] >>> SECONDS_BITS,
                words[position * WORDS_PER_READING + 2]);
    }

    private int getCurtailedSeconds(int position) {
        return (int) words[position * WORDS_PER_READING + 1] & ((1 << SECONDS_BITS) - 1);
    }
}
