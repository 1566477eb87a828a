package io.gridshed.settlement.results;

/**
 * The cost in precision of an emergency that commanded devices of its minimum holdout.
 *
 * @param commandedCount the number of those devices
 * @param fullHoldoutStandardErrorWh the standard error that the total would have with that many more controls
 */
public record ReducedHoldout(long commandedCount, long fullHoldoutStandardErrorWh) {}
