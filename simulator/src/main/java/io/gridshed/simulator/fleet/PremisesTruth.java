package io.gridshed.simulator.fleet;

import java.util.List;
import java.util.Map;

/**
 * The true energy of the running devices, by home.
 *
 * @param originMillis when the appliances started
 * @param wattHoursByHome for each interval of the premises meters, from the one that contains the origin
 */
public record PremisesTruth(long originMillis, Map<Integer, List<Double>> wattHoursByHome) {}
