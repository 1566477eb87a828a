package io.gridshed.simulator.history;

/** The {@code kind} column of a device log, which holds the constant's name in lower case. */
public enum DeviceLogKind {
    /** A command entered the device's link, before loss and delay. */
    TRANSMITTED,
    /** The agent accepted a command as its newest state. */
    APPLIED,
    /** A confirmation left the link toward a server. */
    CONFIRMED,
    CURTAILMENT_STARTED,
    CURTAILMENT_ENDED,
    OPTED_OUT,
    OPTED_IN,
    REBOOTED,
    LINK_DOWN,
    LINK_UP
}
