package io.gridshed.settlement.verification;

import io.gridshed.settlement.verification.CurtailedSpan.Source;
import java.util.List;

/**
 * How long a device was in each of four states in one interval. It is released by the event that curtailed it last.
 *
 * @param seconds by state
 * @param followsFinishedEvent whether the other event had finished before the survey
 */
record Exposure(long[] seconds, boolean followsFinishedEvent) {
    static final int OWN_CURTAILED = 0;
    static final int OWN_RELEASED = 1;
    static final int OTHER_CURTAILED = 2;
    static final int OTHER_RELEASED = 3;
    static final int STATE_COUNT = 4;

    static Exposure computeExposure(List<CurtailedSpan> spans, int offset, int intervalSeconds) {
        var interval = new IntervalRange(offset * intervalSeconds, (offset + 1) * intervalSeconds);
        long[] seconds = new long[STATE_COUNT];
        boolean followsFinishedEvent = false;
        for (int index = 0; index < spans.size(); index++) {
            CurtailedSpan span = spans.get(index);
            // From the next interval on, the controls have the rebound of a finished event too.
            if (span.source() == Source.FINISHED && span.endSeconds() <= interval.start()) {
                continue;
            }
            int nextStartSeconds =
                    index + 1 < spans.size() ? spans.get(index + 1).startSeconds() : interval.end();
            boolean isOwn = span.source() == Source.OWN;
            seconds[isOwn ? OWN_CURTAILED : OTHER_CURTAILED] +=
                    interval.countIntervalsWithin(span.startSeconds(), span.endSeconds());
            seconds[isOwn ? OWN_RELEASED : OTHER_RELEASED] +=
                    interval.countIntervalsWithin(span.endSeconds(), nextStartSeconds);
            followsFinishedEvent |= span.source() == Source.FINISHED;
        }
        return new Exposure(seconds, followsFinishedEvent);
    }

    /** Returns whether the device passed between the event and another one within the interval. */
    boolean isHandover() {
        return countOwnSeconds() > 0 && seconds[OTHER_CURTAILED] + seconds[OTHER_RELEASED] > 0;
    }

    /**
     * Returns the event's expected shed that {@code share} leaves to the other event, less the other event's that it takes, plus the
     * rebound of a finished event that the baseline lacks in this interval.
     *
     * @param rates by state, the shed in Wh per second
     */
    double computeHandoverWh(double[] rates, double share) {
        double ownWh = computeShedWh(rates, OWN_CURTAILED) + computeShedWh(rates, OWN_RELEASED);
        double otherWh = computeShedWh(rates, OTHER_CURTAILED) + computeShedWh(rates, OTHER_RELEASED);
        double reboundWh = followsFinishedEvent ? -rates[OTHER_RELEASED] * (double) countOwnSeconds() : 0;
        return (1 - share) * ownWh - share * otherWh + reboundWh;
    }

    private double computeShedWh(double[] rates, int state) {
        return rates[state] * (double) seconds[state];
    }

    private long countOwnSeconds() {
        return seconds[OWN_CURTAILED] + seconds[OWN_RELEASED];
    }
}
