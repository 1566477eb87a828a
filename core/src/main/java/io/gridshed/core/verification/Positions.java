package io.gridshed.core.verification;

/**
 * The limits of an event's periods in the arrays that hold one value per measured interval. The ramp-in starts at
 * position 0, and the window, the ramp-out and the rebound period follow without gaps.
 */
record Positions(int windowStart, int windowEnd, int reboundStart, int measuredCount) {
    static Positions computePositions(VerificationParameters parameters) {
        EventFacts event = parameters.resolveEventFacts();
        int windowStart = event.rampInIntervalCount();
        int windowEnd = windowStart + parameters.countWindowIntervals();
        return new Positions(
                windowStart,
                windowEnd,
                windowEnd + event.rampOutIntervalCount(),
                parameters.computeMeasuredRange().countIntervals());
    }

    int countWindowIntervals() {
        return windowEnd - windowStart;
    }
}
