package io.gridshed.region.readings.store;

/** One value for one device and interval. A scan reuses one instance, so that it allocates nothing per reading. */
final class StoredReading {
    static final int KIND_PLAUSIBLE = 0;
    static final int KIND_IMPOSSIBLE = 1;
    static final int KIND_CORRECTION = 2;

    int deviceIndex;
    long interval;
    long logIndex;
    int energyWattHours;
    int kind;
    int curtailedSeconds;
    long appliedEpoch;
    long appliedIndex;
}
