package io.gridshed.connector.api;

/** The range in which region time lies, in Unix milliseconds. */
public record TimeBounds(long lowerMillis, long upperMillis) {
    /** Returns the best estimate, for the equipment's clock and for the interval grid. */
    public long getMiddleMillis() {
        return (lowerMillis + upperMillis) / 2;
    }
}
