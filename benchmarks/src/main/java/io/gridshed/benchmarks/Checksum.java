package io.gridshed.benchmarks;

/** Summarizes readings in any order. A value that is missing, changed or stored under another key changes it. */
record Checksum(long readingCount, long weightedWattHours) {
    static final Checksum EMPTY = new Checksum(0, 0);

    private static final int DEVICE_MODULUS = 1009;

    /** Selects both components from the table {@code readings}. */
    static final String QUERY = "SELECT count(*), sum((energy_wh + 1)::bigint * (1 + device_index % " + DEVICE_MODULUS
            + " + interval_index))::bigint FROM readings";

    static long weighReading(int deviceIndex, int intervalIndex, int wattHours) {
        return (wattHours + 1L) * (1 + deviceIndex % DEVICE_MODULUS + intervalIndex);
    }

    Checksum addChecksum(Checksum other) {
        return new Checksum(readingCount + other.readingCount, weightedWattHours + other.weightedWattHours);
    }
}
