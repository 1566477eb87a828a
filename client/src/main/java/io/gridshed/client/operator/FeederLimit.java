package io.gridshed.client.operator;

/** The most by which the load of a feeder may exceed its baseline while events return. */
public record FeederLimit(String feeder, double maxReboundMw) {}
