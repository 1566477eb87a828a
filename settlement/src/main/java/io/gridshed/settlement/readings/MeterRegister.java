package io.gridshed.settlement.readings;

/**
 * A meter's running total at a boundary of the interval grid.
 *
 * @param isInterpolated whether the meter was not read at the boundary, so that both adjacent readings are estimates
 */
public record MeterRegister(long boundaryMillis, long energyWattHours, boolean isInterpolated) {}
