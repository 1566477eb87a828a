package io.gridshed.simulator.history;

/** The kinds of rows in a {@link BlockFile}. The ordinal is stored. */
enum BinaryTable {
    DEVICES,
    DEVICE_LOG,
    ACKNOWLEDGED_READINGS,
    RECONNECTS,
    OUTAGE_RETURNS,
    ROUND_DEVICES,
    RESULT_ROWS
}
