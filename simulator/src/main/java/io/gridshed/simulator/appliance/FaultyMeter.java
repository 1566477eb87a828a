package io.gridshed.simulator.appliance;

/** Distorts the measurements of one meter from the start of its fault. */
final class FaultyMeter implements Cloneable {
    private final MeterFault fault;
    private final TimelineStart timeline;
    private final int maximumWatts;
    private double frozenWatts;

    /** @param initialWatts the value of a meter that is frozen throughout the history */
    FaultyMeter(MeterFault fault, TimelineStart timeline, int maximumWatts, double initialWatts) {
        this.fault = fault;
        this.timeline = timeline;
        this.maximumWatts = maximumWatts;
        frozenWatts = initialWatts;
    }

    private long getStartMillis() {
        return fault.startAtS() == null ? Long.MIN_VALUE : timeline.toWallMillis(fault.startAtS());
    }

    FaultyMeter copyState() throws CloneNotSupportedException {
        return (FaultyMeter) clone();
    }

    boolean canReportImpossibleValues() {
        return fault.fault() == MeterFault.Kind.SIGN_FLIPPED || fault.fault() == MeterFault.Kind.TIMES_1000;
    }

    double distortPower(long timeMillis, double measuredWatts) {
        if (timeMillis < getStartMillis()) {
            return measuredWatts;
        }
        return switch (fault.fault()) {
            case STUCK_AT_MAXIMUM -> maximumWatts;
            case ZERO -> 0;
            case FROZEN -> frozenWatts;
            case SIGN_FLIPPED -> -measuredWatts;
            case TIMES_1000 -> 1000 * measuredWatts;
        };
    }

    /** Returns the watt-milliseconds that the meter counts for {@code measuredWatts}. Call it in time order. */
    double countEnergy(long fromMillis, long toMillis, double measuredWatts) {
        long startMillis = Math.clamp(getStartMillis(), fromMillis, toMillis);
        if (startMillis > fromMillis) {
            frozenWatts = measuredWatts;
        }
        return measuredWatts * (double) (startMillis - fromMillis)
                + distortPower(startMillis, measuredWatts) * (double) (toMillis - startMillis);
    }
}
