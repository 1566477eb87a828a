package io.gridshed.dispatch.plan;

import io.gridshed.protocol.message.DeviceType;

/**
 * How one device type responds to a curtailment. A curtailed device defers its load until its storage is full, and a
 * released one draws the deferred energy again. Power is relative to rated power, so energy is in hours.
 *
 * @param gain the shed of a device whose storage is empty, relative to its controllable power
 * @param storageHours the mean energy that a device can defer
 * @param leakPerHour the share of deferred energy that is saved for good in each hour. A full device goes on shedding that much.
 * @param recoveryRatio the controllable power of a device while it recovers
 * @param minimumHeadroomRatio what a recovering device draws above an uncommanded one that runs all the time
 * @param paybackRatio the energy of the rebound, relative to the deferred energy
 * @param optOutsPerHour the rate at which curtailed devices opt out
 * @param uniformity how alike the devices' storage is; see {@link #limitSmoothly}
 */
public record TypeResponse(
        double gain,
        double storageHours,
        double leakPerHour,
        double recoveryRatio,
        double minimumHeadroomRatio,
        double paybackRatio,
        double optOutsPerHour,
        int uniformity) {
    private static final int REBOUND_UNIFORMITY = 2;

    /** The default water heater never runs for a larger share of the time. */
    private static final double MAXIMUM_WATER_HEATER_LOAD_RATIO = 0.15;

    /**
     * Returns the response that is assumed before any event. The values are those of the physical load model. A tank is sized for
     * its demand, so water heaters whose {@code loadRatio} is beyond that model's store as many hours of their own load.
     */
    static TypeResponse getDefault(DeviceType type, double loadRatio) {
        return switch (type) {
            case THERMOSTAT -> new TypeResponse(1, 0.8, 0.08, 0.85, 0.12, 1, 0.06, 2);
            case WATER_HEATER ->
                new TypeResponse(
                        0.45, 0.3 * Math.max(1, loadRatio / MAXIMUM_WATER_HEATER_LOAD_RATIO), 0.05, 1, 0.12, 1, 0, 1);
            case BATTERY -> new TypeResponse(1, 1.45, 0.005, 1.4, 0.12, 1.1, 0, 3);
            case EV_CHARGER -> new TypeResponse(1, 12, 0.01, 0.35, 0.12, 1, 0, 3);
        };
    }

    /** Returns the mean energy that devices hold, if one with unlimited storage would hold {@code demandHours}. */
    double getDeferredHours(double demandHours) {
        return limitSmoothly(demandHours, storageHours, uniformity);
    }

    /** Returns the mean energy that devices have drawn of {@code deferredHours}, if they could have drawn {@code recoveryHours}. */
    static double getRepaidHours(double recoveryHours, double deferredHours) {
        return limitSmoothly(recoveryHours, deferredHours, REBOUND_UNIFORMITY);
    }

    /** Returns what a recovering device draws above an uncommanded one at {@code loadRatio}. */
    double getHeadroomRatio(double loadRatio) {
        // A smooth maximum, so that a fit has a gradient in both parameters.
        double ratio = Math.max(0, recoveryRatio - loadRatio);
        return Math.sqrt(ratio * ratio + minimumHeadroomRatio * minimumHeadroomRatio);
    }

    /**
     * Returns the mean of min({@code value}, a device's own limit) over devices whose limits have the mean {@code limit}.
     * This is {@code value / (1 + (value / limit)^k)^(1/k)} with {@code k = 2^uniformity}.
     */
    private static double limitSmoothly(double value, double limit, int uniformity) {
        double divisor = value / limit;
        for (int i = 0; i < uniformity; i++) {
            divisor *= divisor;
        }
        divisor += 1;
        for (int i = 0; i < uniformity; i++) {
            divisor = Math.sqrt(divisor);
        }
        return value / divisor;
    }
}
