package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;

/**
 * The shed that an event's assigned devices would deliver if all responded as their type does by default. It ignores
 * what they report, so its limit holds when meters are wrong or devices do not respond.
 */
public final class CommandedLoad {
    /** The limit of an event that sets none, as a percentage of its target. */
    public static final int DEFAULT_LIMIT_PERCENT = 200;

    /** The share of a decrease that still counts as target for one preview interval, to offset its rebound. */
    private static final double REBOUND_ALLOWANCE_FRACTION = 0.5;

    /** The allowance for the rebound of rotated devices is at most this multiple of the limit without it. */
    private static final double MAXIMUM_ROTATION_ALLOWANCE_RATIO = 4;

    private final Strata strata;
    private final List<StratumResponse> responses;
    private final double assignedWatts;
    private final double limitWatts;

    /** @param samples parallel to {@code responses}, or empty while no device is selected */
    CommandedLoad(Strata strata, List<StratumSample> samples, List<StratumResponse> responses, double limitWatts) {
        this.strata = strata;
        this.responses = responses;
        this.limitWatts = limitWatts;
        double watts = 0;
        for (int i = 0; i < samples.size(); i++) {
            int[] assignedCounts = samples.get(i).assignedCountsByPeriod;
            for (int period = 0; period < assignedCounts.length; period++) {
                watts += assignedCounts[period] == 0 ? 0 : assignedCounts[period] * getDeviceWatts(i, period);
            }
        }
        assignedWatts = watts;
    }

    /** Returns the limit in force for a stored {@code limitPercent}, in which 0 selects the default. */
    public static int resolveLimitPercent(int limitPercent) {
        return limitPercent == 0 ? DEFAULT_LIMIT_PERCENT : limitPercent;
    }

    /** Returns the limit of {@code event}. It depends only on the event's revisions. */
    static double computeLimitWatts(CellEvent event, long nowMillis, DispatchSettings settings) {
        long sinceMillis = Math.max(
                CommandTimes.getPlannedBeginMillis(event),
                nowMillis - settings.previewInterval().toMillis());
        double targetWatts = (double) event.getSpec().getTargetWatts();
        double highestWatts = targetWatts;
        for (EventRevision revision : event.revisions().reversed()) {
            highestWatts = Math.max(highestWatts, (double) revision.spec().getTargetWatts());
            if (revision.timeMillis() <= sinceMillis) {
                break;
            }
        }
        // Releases at the limit would add their own rebound to that of a large decrease, so its allowance expires
        // gradually.
        double decreaseWatts =
                Math.max(highestWatts - targetWatts, LargeDecrease.computeExcessWatts(event, nowMillis, settings));
        return resolveLimitPercent(event.getSpec().getCommandLimitPercent())
                / 100.0
                * (targetWatts + REBOUND_ALLOWANCE_FRACTION * decreaseWatts);
    }

    /**
     * Returns the commanded load that may offset the rebound of devices that reached their duration limit. It is at most that
     * rebound, so the net shed keeps its bound. A round's own releases earn none, since they could fund additions without bound.
     *
     * @param rotatedWatts the nominal load of those devices, which no measurement lifts
     * @param reboundWatts what the released devices draw above their controls
     */
    static double computeRotationAllowanceWatts(
            EventSpec spec, double targetWatts, double rotatedWatts, double reboundWatts) {
        double limitRatio = resolveLimitPercent(spec.getCommandLimitPercent()) / 100.0;
        return Math.min(
                reboundWatts,
                limitRatio
                        * Math.min(
                                REBOUND_ALLOWANCE_FRACTION * rotatedWatts,
                                MAXIMUM_ROTATION_ALLOWANCE_RATIO * targetWatts));
    }

    double getAssignedWatts() {
        return assignedWatts;
    }

    double getLimitWatts() {
        return limitWatts;
    }

    /** Returns the commanded load of a device that has been assigned for {@code periodIndex} whole periods. */
    double getDeviceWatts(int stratumIndex, int periodIndex) {
        DeviceType type = strata.getDeviceType(stratumIndex);
        return responses.get(stratumIndex).nominalWatts()
                * getNominalRatio(type, (double) periodIndex / ApplianceTimes.PERIODS_PER_HOUR);
    }

    /** The ratios are constants and not part of the {@link FleetModel}, because no measurement may lift the limit. */
    static double getNominalRatio(DeviceType type, double hours) {
        return switch (type) {
            case THERMOSTAT ->
                1
                        - 0.25 * Math.clamp(hours, 0, 1)
                        - 0.55 * Math.clamp(hours - 1, 0, 1)
                        - 0.1 * Math.clamp(hours - 2, 0, 1);
            case WATER_HEATER -> 0.3 + 0.3 * Math.clamp(hours, 0, 1);
            case BATTERY -> Math.clamp(2 - hours, 0, 1);
            case EV_CHARGER -> 1;
        };
    }

    /** Returns the commanded load that {@code allocation} adds. */
    double getAddedWatts(SupplyCurve.Allocation allocation) {
        double watts = 0;
        for (int i = 0; i < responses.size(); i++) {
            watts += (allocation.unusedCounts()[i] + allocation.reusedCounts()[i]) * getDeviceWatts(i, 0);
        }
        return watts;
    }
}
