package io.gridshed.cellstate;

import io.gridshed.proto.dispatch.RoundMeasurement;

/**
 * An applied round.
 *
 * @param roundNumber counts from 1
 * @param change what the round really added and released, which may be nothing
 * @param assignedCount the number of assigned devices after the round
 */
public record EventRound(
        int roundNumber, int eventRevision, AssignmentChange change, int assignedCount, RoundMeasurement measurement) {}
