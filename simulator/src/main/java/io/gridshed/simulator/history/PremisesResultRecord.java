package io.gridshed.simulator.history;

/** One region's result on the premises meters, whose window is rounded outward to their grid. Times are Unix seconds. */
public record PremisesResultRecord(String eventId, String region, long windowStartS, long windowEndS, long shedWh) {}
