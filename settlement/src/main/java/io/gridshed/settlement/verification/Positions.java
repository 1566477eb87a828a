package io.gridshed.settlement.verification;

import java.util.function.IntUnaryOperator;

/**
 * The limits of an event's periods in the arrays that hold one value per measured interval. The lead intervals start at
 * position 0, and the ramp-in, the window, the ramp-out and the rebound period follow without gaps.
 */
record Positions(int rampInStart, int windowStart, int windowEnd, int reboundStart, int measuredCount) {
    static Positions computePositions(VerificationParameters parameters) {
        EventFacts event = parameters.resolveEventFacts();
        int rampInStart = parameters.countLeadIntervals();
        int windowStart = rampInStart + event.rampInIntervalCount();
        int windowEnd = windowStart + parameters.countWindowIntervals();
        return new Positions(
                rampInStart,
                windowStart,
                windowEnd,
                windowEnd + event.rampOutIntervalCount(),
                parameters.computeComparedRange().countIntervals());
    }

    /** Moves the limits that lie within {@code row}, so that all of it is in the window if it overlaps that, or else in a ramp. */
    Positions includeRow(IntervalRange row) {
        IntUnaryOperator roundDown = limit -> row.start() < limit && limit < row.end() ? row.start() : limit;
        IntUnaryOperator roundUp = limit -> row.start() < limit && limit < row.end() ? row.end() : limit;
        return new Positions(
                (rampInStart < reboundStart ? roundDown : roundUp).applyAsInt(rampInStart),
                (windowStart < windowEnd ? roundDown : roundUp).applyAsInt(windowStart),
                roundUp.applyAsInt(windowEnd),
                roundUp.applyAsInt(reboundStart),
                measuredCount);
    }

    /** Moves the window's end to {@code position}, at the expense of the ramp-out and the rebound period. */
    Positions extendWindow(int position) {
        return position <= windowEnd
                ? this
                : new Positions(rampInStart, windowStart, position, Math.max(position, reboundStart), measuredCount);
    }

    int countWindowIntervals() {
        return windowEnd - windowStart;
    }
}
