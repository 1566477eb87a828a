package io.gridshed.simulator.fleet.runtime;

/**
 * One execution of a timeline step.
 *
 * @param seed derived from the scenario's seed and the step's index
 * @param name the step's {@code save_as}, or else a name that no other step has
 */
public record StepInstance(long seed, String name, long startMicros) {}
