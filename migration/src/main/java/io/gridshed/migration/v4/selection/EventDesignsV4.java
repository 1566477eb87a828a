package io.gridshed.migration.v4.selection;

import io.gridshed.migration.v4.proto.ControlLogV4.RoundEntryOrBuilder;
import io.gridshed.migration.v4.proto.DispatchV4.EventDesign;
import io.gridshed.migration.v4.proto.DispatchV4.LateSurvey;

/** Adds late strata to an event's design, and removes them again for a view of the past. */
public final class EventDesignsV4 {
    private EventDesignsV4() {}

    /** Returns the design of an event after {@code round}, which is logged at {@code logIndex}. */
    public static EventDesign applyRound(EventDesign previous, RoundEntryOrBuilder round, long logIndex) {
        EventDesign design = round.hasDesign() ? round.getDesign() : previous;
        return round.hasLateDesign() ? appendStrata(design, round.getLateDesign(), logIndex) : design;
    }

    /** Returns {@code design} followed by the strata of {@code lateDesign}, which the entry at {@code logIndex} adds. */
    public static EventDesign appendStrata(EventDesign design, EventDesign lateDesign, long logIndex) {
        return design.toBuilder()
                .addAllStrata(lateDesign.getStrataList())
                .addLateSurveys(LateSurvey.newBuilder()
                        .setLogIndex(logIndex)
                        .setSurveyMillis(lateDesign.getSurveyMillis())
                        .setFirstStratumIndex(design.getStrataCount())
                        .addAllStratumBitPlanes(lateDesign.getStratumBitPlanesList())
                        .setHoldout(lateDesign.getHoldout()))
                .build();
    }
}
