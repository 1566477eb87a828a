package io.gridshed.simulator.appliance;

/** Replays one series of a {@link LoadTrace}, scaled by the device's size factor. */
final class TraceAppliance extends ParametricAppliance {
    private final LoadTrace trace;
    private final int seriesIndex;

    TraceAppliance(Identity identity, DeviceTypeSettings settings, LoadTrace trace) {
        super(identity, settings);
        this.trace = trace;
        seriesIndex = identity.random().nextInt(trace.getSeriesCount());
    }

    @Override
    boolean isActive() {
        return true;
    }

    @Override
    double decideBaselinePowerWatts() {
        return getHistoryPowerWatts(getStepHour()) * behavior.currentDayLoadFactor();
    }

    @Override
    double getHistoryPowerWatts(double hour) {
        return trace.getPowerWatts(seriesIndex, hour - clock.startHour()) * sizeFactor;
    }

    @Override
    double getPeakLoadWatts() {
        return trace.getMaximumWatts(seriesIndex) * sizeFactor;
    }

    @Override
    double getMinimumWatts() {
        double exportWatts = Math.min(0, trace.getMinimumWatts(seriesIndex)) * sizeFactor;
        return super.getMinimumWatts() + exportWatts * Math.max(1, behavior.currentDayLoadFactor());
    }
}
