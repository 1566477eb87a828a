package io.gridshed.cellstate.selection;

import com.google.common.collect.Iterables;
import io.gridshed.proto.cell.RoundEntryOrBuilder;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.LateSurvey;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Adds late strata to an event's design, and removes them again for a view of the past. */
public final class EventDesigns {
    private EventDesigns() {}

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

    /** Returns a new bitmap of the members of all strata. */
    public static RoaringBitmap findCandidates(EventDesign design) {
        return RoaringBitmap.or(Stream.concat(
                        design.getStratumBitPlanesList().stream(),
                        design.getLateSurveysList().stream()
                                .flatMap(survey -> survey.getStratumBitPlanesList().stream()))
                .map(Bitmaps::decodeBitmap)
                .iterator());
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
