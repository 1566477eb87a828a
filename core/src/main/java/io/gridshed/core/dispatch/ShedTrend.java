package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.ControllerState;

/**
 * Forecasts the shed from the rate at which it is measured to fall, net of the event's additions.
 *
 * <p>The rate uses no model of releases. Released thermostats restart for longer than a {@link SettlingCurve} tracks them, and
 * after a large decrease the untracked part is large against the new target. A release that has taken effect is
 * a step and not a trend, however. So the forecast fall is at most what the releases can still cause, plus the fall that
 * their expected effect does not explain.
 */
final class ShedTrend {
    private final double shedWithAdditionsWatts;
    private final double horizonSeconds;
    private final double wattsPerSecond;
    private final double netWattsPerSecond;
    private final double outstandingReleaseWatts;

    /**
     * @param unexplainedWatts the change of the shed since the round of {@code previous} that no command explains
     * @param elapsedSeconds the time since that round
     */
    ShedTrend(
            ControllerState previous,
            ShedEstimate estimate,
            SettlingModel.Forecast settling,
            double unexplainedWatts,
            double roundIntervalSeconds,
            double elapsedSeconds) {
        shedWithAdditionsWatts = estimate.shedWatts()
                + Math.max(0, estimate.pendingWatts())
                + settling.additions().expectedWatts();
        horizonSeconds = Math.max(settling.delaySeconds(), estimate.reportAgeSeconds() + roundIntervalSeconds);
        outstandingReleaseWatts = Math.max(settling.releases().maximumWatts(), settling.residualWatts())
                + Math.max(0, -estimate.pendingWatts());
        if (!previous.hasShedWithAdditionsWatts()) {
            wattsPerSecond = 0;
            netWattsPerSecond = 0;
            return;
        }
        double changeWatts = shedWithAdditionsWatts
                + estimate.departedWatts()
                + estimate.withdrawnWatts()
                - previous.getShedWithAdditionsWatts();
        wattsPerSecond = smoothRate(previous.getTrendWattsPerSecond(), changeWatts, elapsedSeconds);
        netWattsPerSecond = smoothRate(previous.getNetTrendWattsPerSecond(), unexplainedWatts, elapsedSeconds);
    }

    /** An exponential average whose time constant is the time over which it is extrapolated. */
    private double smoothRate(double previousWattsPerSecond, double changeWatts, double elapsedSeconds) {
        return (previousWattsPerSecond * horizonSeconds + changeWatts) / (horizonSeconds + elapsedSeconds);
    }

    /** Returns the shed at the time when this round's additions would take effect, if it sends none. */
    double getForecastWatts() {
        double maximumFallWatts = outstandingReleaseWatts + Math.max(0, -netWattsPerSecond) * horizonSeconds;
        return shedWithAdditionsWatts - Math.clamp(-wattsPerSecond * horizonSeconds, 0, maximumFallWatts);
    }

    /** @param adjustmentWatts the expected effect of this round's commands */
    void saveState(ControllerState.Builder state, double adjustmentWatts) {
        state.setShedWithAdditionsWatts(shedWithAdditionsWatts + Math.max(0, adjustmentWatts))
                .setTrendWattsPerSecond(wattsPerSecond)
                .setNetTrendWattsPerSecond(netWattsPerSecond);
    }
}
