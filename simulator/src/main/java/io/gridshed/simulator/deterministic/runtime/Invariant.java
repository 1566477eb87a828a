package io.gridshed.simulator.deterministic.runtime;

/** The checks of a simulation that belong to no single promise. Each counts its cases. */
public enum Invariant {
    APPROVAL_THRESHOLD,
    APPROVER_IDENTITY,
    PREVIOUS_FORMAT_KEPT,
    FINALIZED_WITH_EVERY_NODE,
    HOME_IN_ONE_ARM,
    CURTAILMENT_IN_PERIOD,
    REST_BETWEEN_EVENTS,
    PARTITIONS_COVER_DEVICES,
    CONFIRMED_STATE_APPLIED,
    SHOWN_STATE_APPLIED,
    SHOWN_END_KEPT
}
