package io.gridshed.center.readings;

/** A file's value whose interval is shorter than the premises grid, or the sum of such values for one interval of that grid. */
record ShortValue(long lineNumber, long startSeconds, int seconds, long milliwattHours, int quality, long revision) {
    long getEndSeconds() {
        return startSeconds + seconds;
    }
}
