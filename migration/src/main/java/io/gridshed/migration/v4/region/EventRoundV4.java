package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.DispatchV4.RoundMeasurement;

/**
 * An applied round.
 *
 * @param roundNumber counts from 1
 * @param change what the round really added and released, which may be nothing
 * @param assignedCount the number of assigned devices after the round
 */
public record EventRoundV4(
        int roundNumber,
        int eventRevision,
        AssignmentChangeV4 change,
        int assignedCount,
        RoundMeasurement measurement) {}
