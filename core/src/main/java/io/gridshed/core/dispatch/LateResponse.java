package io.gridshed.core.dispatch;

import com.google.common.collect.Iterables;
import io.gridshed.core.dispatch.proto.LateRatio;
import java.util.List;

/**
 * What events learn about the devices of one type that report late: their measured shed relative to the result of
 * {@link ResponsePredictor}, at each period of {@link ApplianceTimes} since the event's begin.
 */
final class LateResponse {
    /** A ratio is learned only from a calibration that is this precise. */
    private static final double MAXIMUM_STANDARD_ERROR = 0.05;

    private static final int MAXIMUM_PERIOD_COUNT = 4 * ApplianceTimes.PERIODS_PER_HOUR;

    /** A ratio of 0 could never be corrected, since calibrations multiply it. */
    private static final double MINIMUM_RATIO = 0.25;

    private static final double MAXIMUM_RATIO = 2;

    private LateResponse() {}

    /** Returns the state with which an event starts, after one that ended with {@code previous}. */
    static LateRatio createSuccessor(LateRatio previous) {
        List<Float> measured = previous.getMeasuredRatiosList();
        return previous.toBuilder()
                .clearMeasuredRatios()
                .clearPriorRatios()
                .addAllPriorRatios(measured)
                .addAllPriorRatios(Iterables.skip(previous.getPriorRatiosList(), measured.size()))
                .build();
    }

    static double interpolatePrior(LateRatio state, double elapsedPeriods) {
        int lastIndex = state.getPriorRatiosCount() - 1;
        if (lastIndex < 0) {
            return 1;
        }
        double position = Math.clamp(elapsedPeriods, 0, lastIndex);
        double ratio = state.getPriorRatios((int) position);
        return ratio + position % 1 * (state.getPriorRatios((int) Math.ceil(position)) - ratio);
    }

    /** Gives the periods up to that of the reports a measured ratio, unless they have one. */
    static LateRatio recordCalibration(LateRatio state, LateCalibration calibration, double reportPeriods) {
        LateRatio.Builder updated = state.toBuilder();
        while (calibration.standardError() <= MAXIMUM_STANDARD_ERROR
                && updated.getMeasuredRatiosCount() <= Math.min(MAXIMUM_PERIOD_COUNT, reportPeriods)) {
            updated.addMeasuredRatios((float) Math.clamp(
                    calibration.ratio() * interpolatePrior(state, reportPeriods), MINIMUM_RATIO, MAXIMUM_RATIO));
        }
        return updated.build();
    }
}
