package io.gridshed.dispatch;

import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.StratumDesign;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The expected effect of adding or releasing one device of a stratum, once it has settled.
 *
 * @param nominalWatts the load of one device for {@link CommandedLoad}. No report takes it below a share of the rating.
 * @param isSuspended whether the stratum reports too little load to be selected from
 */
record StratumResponse(double additionWatts, double releaseWatts, double nominalWatts, boolean isSuspended) {
    /** An appliance that is idle now may start later, so no stratum is worthless. */
    private static final double MINIMUM_RATED_FRACTION = 0.01;

    /** Underestimating a gain makes the controller overshoot, so noise must not take one close to zero. */
    private static final double MINIMUM_GAIN_RATIO = 0.1;

    /** Thermostats that report less than this share of their rating are switched off, or do not measure their power. */
    private static final double SUSPENSION_RATED_FRACTION = 0.02;

    /** A smaller stratum may be idle by chance. */
    private static final int SUSPENSION_MEMBER_COUNT = 200;

    /**
     * Returns a response without a rebound.
     *
     * @param additionRatio the shed of an added device, relative to {@code controllableWatts}
     */
    static StratumResponse createResponse(
            StratumDesign design, int memberCount, double controllableWatts, double additionRatio) {
        DeviceType type = DeviceType.valueOf(design.getDeviceType());
        double ratedWatts = design.getRatedWatts();
        double additionWatts = Math.max(
                MINIMUM_RATED_FRACTION * ratedWatts, Math.max(MINIMUM_GAIN_RATIO, additionRatio) * controllableWatts);
        return new StratumResponse(
                additionWatts,
                additionWatts,
                Math.max(controllableWatts, getMinimumDutyFraction(type) * ratedWatts),
                type == DeviceType.THERMOSTAT
                        && memberCount >= SUSPENSION_MEMBER_COUNT
                        && controllableWatts < SUSPENSION_RATED_FRACTION * ratedWatts);
    }

    /** Returns the response of each stratum at its surveyed load. */
    static List<StratumResponse> createPriors(
            EventDesign design, Strata strata, ToDoubleFunction<DeviceType> getAdditionRatio) {
        return IntStream.range(0, design.getStrataCount())
                .mapToObj(i -> createResponse(
                        design.getStrata(i),
                        strata.getMembers(i).getCardinality(),
                        design.getStrata(i).getControllableWatts(),
                        getAdditionRatio.applyAsDouble(strata.getDeviceType(i))))
                .toList();
    }

    StratumResponse withRebound(double reboundWatts) {
        return new StratumResponse(additionWatts, additionWatts + reboundWatts, nominalWatts, isSuspended);
    }

    /** Returns the shed that one more device supplies, which is 0 if none may be selected. */
    double getYieldWatts() {
        return isSuspended ? 0 : additionWatts;
    }

    static double getMinimumDutyFraction(DeviceType type) {
        return switch (type) {
            case THERMOSTAT -> 0.3;
            case BATTERY -> 1;
            case WATER_HEATER, EV_CHARGER -> 0.05;
        };
    }
}
