package io.gridshed.dispatch;

import io.gridshed.proto.dispatch.ControllerState;

/**
 * Forecasts the shed from the rate at which it is measured to fall, net of the event's additions.
 *
 * <p>The rate uses no model of releases. Released thermostats restart for longer than a {@link SettlingCurve} tracks them, and
 * after a large decrease the untracked part is large against the new target. The fall is limited only by what
 * released devices still shed and by their measured rebound: once they have returned without one, the release was a step.
 */
final class ShedTrend {
    private final double shedWithAdditionsWatts;
    private final double horizonSeconds;
    private final double wattsPerSecond;
    private final double maximumFallWatts;

    /** @param elapsedSeconds the time since the round of {@code previous} */
    ShedTrend(
            ControllerState previous,
            ShedEstimate estimate,
            SettlingModel.Forecast settling,
            double roundIntervalSeconds,
            double elapsedSeconds) {
        shedWithAdditionsWatts = estimate.shedWatts()
                + Math.max(0, estimate.pendingWatts())
                + settling.additions().expectedWatts();
        horizonSeconds = Math.max(settling.delaySeconds(), estimate.reportAgeSeconds() + roundIntervalSeconds);
        maximumFallWatts = Math.max(settling.releases().maximumWatts(), settling.residualWatts())
                + Math.max(0, -estimate.pendingWatts())
                + settling.reboundWatts();
        if (!previous.hasShedWithAdditionsWatts()) {
            wattsPerSecond = 0;
            return;
        }
        double changeWatts = shedWithAdditionsWatts
                + estimate.departedWatts()
                + estimate.withdrawnWatts()
                - previous.getShedWithAdditionsWatts();
        // An exponential average whose time constant is the time over which it is extrapolated.
        wattsPerSecond =
                (previous.getTrendWattsPerSecond() * horizonSeconds + changeWatts) / (horizonSeconds + elapsedSeconds);
    }

    /** Returns the shed at the time when this round's additions would take effect, if it sends none. */
    double getForecastWatts() {
        return shedWithAdditionsWatts - Math.clamp(-wattsPerSecond * horizonSeconds, 0, maximumFallWatts);
    }

    /** @param adjustmentWatts the expected effect of this round's commands */
    void saveState(ControllerState.Builder state, double adjustmentWatts) {
        state.setShedWithAdditionsWatts(shedWithAdditionsWatts + Math.max(0, adjustmentWatts))
                .setTrendWattsPerSecond(wattsPerSecond);
    }
}
