package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.Action;

/** A charger whose vehicle arrives on half of all evenings, charges at once, and departs the next morning. */
final class PhysicalEvCharger extends Appliance {
    private static final int[] RATINGS_WATTS = {3300, 7200, 7200, 7200, 11_500};
    private static final double SESSION_PROBABILITY = 0.5;
    private static final double VEHICLE_CAPACITY_WATT_HOURS = 60_000;
    private static final double BUILT_IN_DEPARTURE_PERCENT = 100;
    private static final double TOLERANCE_WATT_HOURS = 1;

    /** Session days run from noon to noon, so that no session spans two of them. */
    private static final double DAY_START_HOUR = 12;

    /** One step for the decision's lag and one for the partial step before departure. */
    private static final double DEPARTURE_MARGIN_HOURS = 2 * ApplianceClock.STEP_HOURS;

    private record Session(long dayIndex, double arrivalHour, double departureHour, double energyWattHours) {
        boolean isPluggedInAt(double hour) {
            return hour >= arrivalHour && hour < departureHour;
        }
    }

    private final int ratedWatts;
    private Session session;
    private double missingWattHours;
    private double baselineMissingWattHours;

    PhysicalEvCharger(Identity identity) {
        super(identity);
        ratedWatts = RATINGS_WATTS[identity.random().nextInt(RATINGS_WATTS.length)];
        session = drawSession(getDayIndex(getStepHour()));
        double chargedWattHours = Math.max(0, getStepHour() - session.arrivalHour()) * ratedWatts;
        missingWattHours = Math.max(0, session.energyWattHours() - chargedWattHours);
        baselineMissingWattHours = missingWattHours;
    }

    @Override
    public double getRatedWatts() {
        return ratedWatts;
    }

    @Override
    double decideBaselinePowerWatts() {
        long dayIndex = getDayIndex(getStepHour());
        if (dayIndex != session.dayIndex()) {
            session = drawSession(dayIndex);
            missingWattHours = session.energyWattHours();
            baselineMissingWattHours = missingWattHours;
        }
        return getChargingWatts(baselineMissingWattHours);
    }

    @Override
    double decidePowerWatts(double baselineWatts) {
        double chargingWatts = getChargingWatts(missingWattHours);
        double remainingHours = session.departureHour() - getStepHour() - DEPARTURE_MARGIN_HOURS;
        boolean canDefer = missingWattHours - getAllowedShortfallWattHours() < ratedWatts * remainingHours;
        return canDefer && getActiveAction() instanceof Action.ChargingLimit limit
                ? Math.min(chargingWatts, limit.limitWatts())
                : chargingWatts;
    }

    @Override
    void finishStep(double meanWatts, double baselineMeanWatts) {
        missingWattHours -= meanWatts * ApplianceClock.STEP_HOURS;
        baselineMissingWattHours -= baselineMeanWatts * ApplianceClock.STEP_HOURS;
    }

    @Override
    boolean isViolatingComfort() {
        return getStepHour() >= session.departureHour()
                && missingWattHours
                        > Math.max(baselineMissingWattHours, getAllowedShortfallWattHours()) + TOLERANCE_WATT_HOURS;
    }

    @Override
    double getHistoryPowerWatts(double hour) {
        Session earlier = drawSession(getDayIndex(hour));
        boolean isFull = (hour - earlier.arrivalHour()) * ratedWatts >= earlier.energyWattHours();
        return earlier.isPluggedInAt(hour) && !isFull ? ratedWatts : 0;
    }

    private double getChargingWatts(double neededWattHours) {
        return session.isPluggedInAt(getStepHour()) && neededWattHours > TOLERANCE_WATT_HOURS
                ? Math.min(ratedWatts, neededWattHours / ApplianceClock.STEP_HOURS)
                : 0;
    }

    private double getAllowedShortfallWattHours() {
        double departurePercent = resolveLimit(getComfortLimit().minimumTenths(), BUILT_IN_DEPARTURE_PERCENT);
        return VEHICLE_CAPACITY_WATT_HOURS * (1 - departurePercent / 100);
    }

    private Session drawSession(long dayIndex) {
        double midnightHour = 24.0 * dayIndex;
        // Triangular on 13:00 to 23:00, with a standard deviation of 2 hours.
        double arrivalHour = 13 + 5 * (drawUniform(dayIndex, "arrival") + drawUniform(dayIndex, "arrival delay"));
        double departureHour = 30 + 2 * drawUniform(dayIndex, "departure");
        boolean hasSession = drawUniform(dayIndex, "session") < SESSION_PROBABILITY;
        double energyWattHours = hasSession ? 5000 + 15_000 * drawUniform(dayIndex, "energy") : 0;
        return new Session(dayIndex, midnightHour + arrivalHour, midnightHour + departureHour, energyWattHours);
    }

    private static long getDayIndex(double hour) {
        return (long) Math.floor((hour - DAY_START_HOUR) / 24);
    }
}
