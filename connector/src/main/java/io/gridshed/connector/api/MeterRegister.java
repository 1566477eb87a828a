package io.gridshed.connector.api;

/** A meter's running total at a boundary of the interval grid. */
public record MeterRegister(long boundaryMillis, long energyWattHours, boolean isInterpolated) {}
