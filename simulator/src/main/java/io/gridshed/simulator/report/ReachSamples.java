package io.gridshed.simulator.report;

import org.jspecify.annotations.Nullable;

/** The confirmation times of a set of selected devices. */
final class ReachSamples {
    static final int WINDOW_SECONDS = 60;

    private final Samples onlineLatencies = new Samples();
    private int selectedCount;
    private int confirmedCount;

    /** @param seconds infinite if the device never confirmed */
    void addDevice(double seconds, boolean isOnline) {
        selectedCount++;
        confirmedCount += seconds <= WINDOW_SECONDS ? 1 : 0;
        if (isOnline) {
            onlineLatencies.addValue(seconds);
        }
    }

    ReachSamples addSamples(ReachSamples other) {
        onlineLatencies.addSamples(other.onlineLatencies);
        selectedCount += other.selectedCount;
        confirmedCount += other.confirmedCount;
        return this;
    }

    int getConfirmedCount() {
        return confirmedCount;
    }

    /** Returns null without an online device. */
    @Nullable
    Double getMaximumSeconds() {
        return onlineLatencies.getPercentile(100);
    }

    Report.Reach buildReach() {
        return new Report.Reach(
                selectedCount,
                onlineLatencies.getCount(),
                onlineLatencies.getPercentile(50),
                onlineLatencies.getPercentile(95),
                onlineLatencies.getPercentile(99),
                selectedCount == 0 ? null : (double) confirmedCount / selectedCount);
    }
}
