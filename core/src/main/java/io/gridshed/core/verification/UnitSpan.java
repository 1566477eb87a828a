package io.gridshed.core.verification;

/**
 * Identifies a randomization unit by the lowest and highest index of its devices, which also tell a pass over pages when it has
 * seen all of them. Devices of other units can lie between.
 */
public record UnitSpan(int first, int last) {}
