package io.gridshed.simulator.deterministic.log;

import org.jspecify.annotations.Nullable;

/**
 * One entry of a simulated log.
 *
 * @param proposal null for the no-op with which a leader starts its term
 */
record LogEntry(long term, @Nullable Proposal proposal) {}
