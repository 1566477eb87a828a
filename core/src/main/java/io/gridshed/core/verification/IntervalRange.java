package io.gridshed.core.verification;

/** The interval offsets from {@code start} to {@code end}, exclusive. Offset 0 is the event window's first interval. */
public record IntervalRange(int start, int end) {
    public int countIntervals() {
        return end - start;
    }
}
