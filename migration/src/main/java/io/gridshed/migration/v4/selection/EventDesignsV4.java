package io.gridshed.migration.v4.selection;

import com.google.common.collect.Iterables;
import io.gridshed.migration.v4.proto.ControlLogV4.RoundEntry;
import io.gridshed.migration.v4.proto.ControlLogV4.RoundEntryOrBuilder;
import io.gridshed.migration.v4.proto.DispatchV4.EventDesign;
import io.gridshed.migration.v4.proto.DispatchV4.LateSurvey;
import java.util.List;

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

    /** Returns {@code compact} with the surveys that it added to {@code design} at {@code logIndex}. */
    public static RoundEntry.Builder listSurveys(RoundEntry compact, EventDesign design, long logIndex) {
        RoundEntry.Builder listed = compact.toBuilder();
        if (compact.hasDesign()) {
            // A later round replaces the design only while no device was selected from it.
            listed.setDesign(getAsOf(design, logIndex));
        }
        design.getLateSurveysList().stream()
                .filter(survey -> survey.getLogIndex() == logIndex)
                .forEach(survey -> listed.getLateDesignBuilder()
                        .clearStratumBitPlanes()
                        .addAllStratumBitPlanes(survey.getStratumBitPlanesList())
                        .setHoldout(survey.getHoldout()));
        return listed;
    }

    /** Returns {@code design} without the strata that were added after {@code controlIndex}. */
    public static EventDesign getAsOf(EventDesign design, long controlIndex) {
        List<LateSurvey> surveys = design.getLateSurveysList();
        int surveyCount = Iterables.indexOf(surveys, survey -> survey.getLogIndex() > controlIndex);
        return surveyCount < 0
                ? design
                : design.toBuilder()
                        .clearStrata()
                        .addAllStrata(design.getStrataList()
                                .subList(0, surveys.get(surveyCount).getFirstStratumIndex()))
                        .clearLateSurveys()
                        .addAllLateSurveys(surveys.subList(0, surveyCount))
                        .build();
    }
}
