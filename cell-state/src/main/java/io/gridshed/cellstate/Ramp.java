package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.plan.ReturnForecast;
import java.util.stream.LongStream;

/**
 * A load that is released evenly over {@code windowMillis}, in steps of up to {@code stepWatts}. The part that has yet to be
 * released also returns by its {@code decay}.
 */
record Ramp(long startMillis, long windowMillis, double watts, double stepWatts, Decay decay) {
    static final long MINUTE_MILLIS = 60_000;
    static final long STEP_MILLIS = 5000;

    /** Spans of this length, one step apart, contain every minute. */
    static final long SPAN_MILLIS = MINUTE_MILLIS + STEP_MILLIS;

    /** Returns the ramp of a cancelled event, or else that of its end. */
    static Ramp fromEvent(CellEvent event) {
        ReturnForecast forecast = event.controllerState().getReturnForecast();
        if (event.getCancelMillis() == 0) {
            return fromEnd(event.getSpec(), forecast);
        }
        long startMillis = event.getCancelMillis() + event.getSpec().getCancelDelayMillis();
        return new Ramp(
                startMillis,
                Math.max(0, event.getHardEndMillis() - startMillis),
                (double) event.getSpec().getCancelReturnWatts(),
                (double) forecast.getLargestGroupWatts(),
                new Decay(event.getCancelMillis(), forecast.getPresentDecayWattsList()));
    }

    /** A controlled return may reach its highest rate at any time of the restore window. */
    static Ramp fromEnd(EventSpec spec, ReturnForecast forecast) {
        return new Ramp(
                spec.getEndMillis(),
                spec.getRestoreWindowMillis(),
                (double) forecast.getFinalReturnWatts()
                        * Math.max(SPAN_MILLIS, spec.getRestoreWindowMillis())
                        / Math.max(SPAN_MILLIS, ReturnLimitShares.getMinWindowMillis(spec)),
                (double) forecast.getLargestGroupWatts(),
                new Decay(spec.getEndMillis(), forecast.getFinalDecayWattsList()));
    }

    /** Returns the ramp of the assigned devices if the rounds stop at {@code nowMillis}, with a window of 0. */
    static Ramp fromPresent(ReturnForecast forecast, long nowMillis) {
        return new Ramp(
                nowMillis,
                0,
                (double) forecast.getPresentReturnWatts(),
                (double) forecast.getLargestGroupWatts(),
                new Decay(nowMillis, forecast.getPresentDecayWattsList()));
    }

    Ramp withWindow(long otherStartMillis, long otherWindowMillis) {
        return new Ramp(otherStartMillis, otherWindowMillis, watts, stepWatts, decay);
    }

    long getEndMillis() {
        return startMillis + windowMillis;
    }

    /** Returns whether load returns by both ramps within one span. */
    boolean overlaps(Ramp other) {
        return other.decay.startMillis() < getEndMillis() + SPAN_MILLIS
                && decay.startMillis() < other.getEndMillis() + SPAN_MILLIS;
    }

    /** Returns the start of each span in which load returns. */
    LongStream streamSpanStarts() {
        return LongStream.iterate(
                decay.startMillis() - MINUTE_MILLIS,
                millis -> millis <= getEndMillis(),
                millis -> millis + STEP_MILLIS);
    }

    /** Returns the highest value of {@link #getSpanWatts}. None is higher after the decay's known minutes. */
    double getPeakWatts() {
        return streamSpanStarts()
                .takeWhile(fromMillis -> fromMillis <= Math.max(startMillis, decay.getEndMillis()))
                .mapToDouble(this::getSpanWatts)
                .reduce(0, Math::max);
    }

    /** Returns the highest decay in a span, if no device is released. */
    double getPeakDecayWatts() {
        return decay.findPeakMinuteWatts() * SPAN_MILLIS / MINUTE_MILLIS;
    }

    /** Returns what returns in the span that starts at {@code fromMillis}. */
    double getSpanWatts(long fromMillis) {
        double decayWatts = (1 - getReleasedFraction(fromMillis))
                * decay.getWatts(fromMillis, Math.min(getEndMillis(), fromMillis + SPAN_MILLIS));
        double fraction = getReleasedFraction(fromMillis + SPAN_MILLIS) - getReleasedFraction(fromMillis);
        return Math.min(watts, addStep(watts * fraction) + decayWatts);
    }

    private double addStep(double evenWatts) {
        return evenWatts == 0 ? 0 : Math.min(watts, evenWatts + stepWatts);
    }

    private double getReleasedFraction(long timeMillis) {
        return Math.clamp((double) (timeMillis - startMillis) / Math.max(1, windowMillis), 0, 1);
    }
}
