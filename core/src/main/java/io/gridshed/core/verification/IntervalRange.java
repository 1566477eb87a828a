package io.gridshed.core.verification;

/** The interval offsets from {@code start} to {@code end}, exclusive. Offset 0 is the event window's first interval. */
public record IntervalRange(int start, int end) {
    public int countIntervals() {
        return end - start;
    }

    /** Returns how many of the offsets lie from {@code from} to {@code to}, exclusive. */
    public int countIntervalsWithin(int from, int to) {
        return Math.max(0, Math.min(end, to) - Math.max(start, from));
    }
}
