package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Maps;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.ObservedPresence;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.PresencePlanner;
import io.gridshed.dispatch.RoundPlanner;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FeederLimits;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.plan.FeederExcess;
import io.gridshed.proto.plan.ReturnForecast;
import java.util.List;
import java.util.Map;

/**
 * The feeder limits and the fractions of them that one region has accepted, against which it checks the real planner's forecast.
 * Plans run on a copy of the cell, so they do not change what {@link ModelledCell} checks.
 */
final class ModelledReturnLimits {
    static final List<String> FEEDERS = List.of("f0", "f1");

    /** No event here reaches this limit. */
    static final long SUFFICIENT_LIMIT_WATTS = 1_000_000_000;

    private static final int LOAD_WATTS = 400;

    private Map<String, Long> limitWattsByFeeder = Map.of();
    private Map<String, Double> fractionsByFeeder = Map.of();

    void recordLimits(Map<String, Long> limitWatts) {
        limitWattsByFeeder = Map.copyOf(limitWatts);
    }

    void recordFractions(Map<String, Double> fractions) {
        fractionsByFeeder = Map.copyOf(fractions);
    }

    /**
     * Checks that the plan of {@code spec}, the running step of the only event in {@code cell}, shows each rebound above the
     * region's part of a limit as an excess.
     *
     * @param reboundLimitWatts the region's part of the event's own limit
     */
    void checkExcesses(CellStateMachine cell, EventSpec spec, double reboundLimitWatts, long nowMillis) {
        ReturnForecast forecast =
                forecastReturn(CenterFixture.loadCell(cell.captureSnapshot().toList()), spec, nowMillis);
        assertThat((double) forecast.getReboundExcessWatts())
                .as("rebound excess of %s", spec)
                .isCloseTo(Math.max(0, forecast.getPeakReboundWatts() - reboundLimitWatts), within(2.0));

        Map<String, Long> partWatts = Maps.toMap(
                FEEDERS,
                feeder -> Math.round(limitWattsByFeeder.getOrDefault(feeder, SUFFICIENT_LIMIT_WATTS)
                        * fractionsByFeeder.getOrDefault(feeder, 1.0)));
        assertThat(forecast.getFeederExcessesList())
                .as("excesses over limit_watts=%s under %s", partWatts, spec)
                .noneMatch(excess -> limitWattsByFeeder.getOrDefault(excess.getFeeder(), SUFFICIENT_LIMIT_WATTS)
                        == SUFFICIENT_LIMIT_WATTS)
                .isEqualTo(forecastWithLimits(cell, spec, partWatts, nowMillis).getFeederExcessesList());

        // Without a controlled return, the feeders return as the region does, so their rebounds add up to at least its
        // peak.
        ReturnForecast uncontrolled = forecastWithLimits(
                cell, spec.toBuilder().clearReturnLimits().build(), Maps.toMap(FEEDERS, _ -> 1L), nowMillis);
        long excessWatts = uncontrolled.getFeederExcessesList().stream()
                .mapToLong(FeederExcess::getExcessWatts)
                .sum();
        // An excess over 1 W, which is rounded down, is at most 2 W below the feeder's rebound.
        assertThat(excessWatts + 2L * FEEDERS.size())
                .as("rebound of all feeders under %s at time_millis=%d", spec, nowMillis)
                .isGreaterThanOrEqualTo(uncontrolled.getPeakReboundWatts());
    }

    /** Returns the forecast of {@code spec} if the region had the whole of each of {@code limitWatts}. */
    private static ReturnForecast forecastWithLimits(
            CellStateMachine cell, EventSpec spec, Map<String, Long> limitWatts, long nowMillis) {
        CellStateMachine copy = CenterFixture.loadCell(cell.captureSnapshot().toList());
        applyEntry(
                copy,
                CellStateMachine.createEntry(nowMillis)
                        .setRegistryChange(RegistryChange.newBuilder()
                                .setCenterSequence(copy.getHeader().getLastCenterSequence() + 1)
                                .setPutFeederLimits(FeederLimits.newBuilder().putAllMaxReboundWatts(limitWatts))));
        return forecastReturn(copy, spec.toBuilder().clearFeederFractions().build(), nowMillis);
    }

    private static ReturnForecast forecastReturn(CellStateMachine cell, EventSpec spec, long nowMillis) {
        var devices = new DeviceObservations();
        for (int index = 0; index < cell.getRegistry().getDeviceCount(); index++) {
            long appliedIndex = cell.getShadows().getIndex(index);
            devices.recordConfirmation(index, appliedIndex);
            devices.recordMeasurement(
                    index, PowerMeasurement.packMeasurement(nowMillis, LOAD_WATTS, false), appliedIndex);
        }
        CellObservations observations = PartitionReader.readWholeRegion(cell, devices, DispatchSettings.DEFAULT);
        new PresencePlanner(cell, new ObservedPresence(observations, DispatchSettings.DEFAULT))
                .commitAllChanges(
                        nowMillis,
                        presence -> applyEntry(
                                cell, CellStateMachine.createEntry(nowMillis).setPresence(presence)));
        return new RoundPlanner(observations, DispatchSettings.DEFAULT)
                .quoteCapacity(spec, nowMillis)
                .getPlan()
                .getReturnForecast();
    }

    private static void applyEntry(CellStateMachine cell, ControlEntry.Builder entry) {
        assertThat(cell.applyEntry(cell.getAppliedIndex() + 1, entry.build()).getRejection())
                .isEqualTo(Rejection.REJECTION_NONE);
    }
}
