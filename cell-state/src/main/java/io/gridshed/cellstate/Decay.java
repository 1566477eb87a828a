package io.gridshed.cellstate;

import static io.gridshed.cellstate.Ramp.MINUTE_MILLIS;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The shed that curtailed devices lose by themselves once no round replaces it.
 *
 * @param startMillis the time of the last round
 * @param totalWatts the loss up to the end of each minute. The last minute's rate continues.
 */
record Decay(long startMillis, List<Float> totalWatts) {
    /** Returns the loss between two times, or 0 unless {@code toMillis} is later. */
    double getWatts(long fromMillis, long toMillis) {
        return Math.max(0, getTotalWatts(toMillis) - getTotalWatts(fromMillis));
    }

    double findPeakMinuteWatts() {
        return IntStream.range(0, totalWatts.size())
                .mapToDouble(this::getMinuteWatts)
                .reduce(0, Math::max);
    }

    long getEndMillis() {
        return startMillis + totalWatts.size() * MINUTE_MILLIS;
    }

    private double getTotalWatts(long timeMillis) {
        if (totalWatts.isEmpty() || timeMillis <= startMillis) {
            return 0;
        }
        double minutes = (double) (timeMillis - startMillis) / MINUTE_MILLIS;
        int index = (int) Math.min(minutes, totalWatts.size() - 1);
        return totalWatts.get(index) + (minutes - index - 1) * getMinuteWatts(index);
    }

    private double getMinuteWatts(int index) {
        return totalWatts.get(index) - (index == 0 ? 0 : totalWatts.get(index - 1));
    }
}
