package io.gridshed.simulator.deterministic.model;

/** A curtailment that a node of {@code region} sent, or that the device applied. */
public record Curtailment(long timeMicros, String deviceId, String eventId, String region) {}
