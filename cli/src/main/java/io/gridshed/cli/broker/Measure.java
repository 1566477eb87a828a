package io.gridshed.cli.broker;

/** The figures of one server. Times are CPU time of all its processes, and exclude its idle use unless named gross. */
enum Measure {
    /** Per confirmed command, delivered at least once. */
    COMMAND_US,
    COMMAND_GROSS_US,
    /** Per confirmed command, delivered at most once, which only a broker offers. */
    COMMAND_QOS0_US,
    /** Per device that returns without any session state. */
    RECONNECT_US,
    RECONNECT_GROSS_US,
    /** With all devices connected. */
    IDLE_CORES,
    /** The growth of allocated memory since the empty server was ready, per device. */
    ADDED_BYTES_PER_DEVICE,
    /** The whole resident set, per device. */
    RESIDENT_BYTES_PER_DEVICE
}
