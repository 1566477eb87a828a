package io.gridshed.dispatch;

import io.gridshed.cellstate.selection.Strata;
import io.gridshed.dispatch.SettlingCohorts.Pending;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.SettlingSamples;
import io.gridshed.proto.dispatch.TypeSettling;
import io.gridshed.protocol.message.DeviceType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * One round's prediction of the commands that devices have confirmed, but whose effect they have not fully reported.
 * It updates the event's {@link SettlingCurve}s with the round's reports, and derives each stratum's response from them.
 */
final class SettlingModel {
    /** Time constants with which samples lose weight. The effect of a release changes with the energy deferred. */
    private static final double ADDITION_MEMORY_HOURS = 1;

    private static final double RELEASE_MEMORY_HOURS = 0.5;

    /** Additions offset the releases that take effect within this many of their own mean delays. Later ones can wait. */
    private static final double HORIZON_DELAYS = 1.7;

    /**
     * @param residualWatts the shed of released devices, which ends without a further command, however late
     * @param reboundWatts what the released devices of the other types draw above their controls
     * @param delaySeconds the mean time from an addition to the report of its effect
     * @param distantReleaseFractions the share of a release's effect that follows that of an addition in the same round
     */
    record Forecast(
            Pending additions,
            Pending releases,
            double residualWatts,
            double reboundWatts,
            double delaySeconds,
            Map<DeviceType, Double> distantReleaseFractions) {
        static final Forecast SETTLED = new Forecast(Pending.NONE, Pending.NONE, 0, 0, 0, Map.of());

        double getDistantReleaseFraction(DeviceType type) {
            return distantReleaseFractions.getOrDefault(type, 0.0);
        }
    }

    private record TypeCommands(DeviceType type, SettlingCohorts cohorts, SettlingCurve curve) {}

    private final EventDesign design;
    private final Strata strata;
    private final List<StratumSample> samples;
    private final long responseTimeoutMillis;
    private final double eventHours;
    private final double roundHours;

    private final StratumResponse[] responses;
    private final List<TypeSettling> states = new ArrayList<>();
    private final List<TypeCommands> additions = new ArrayList<>();
    private final List<TypeCommands> releases = new ArrayList<>();
    private double residualWatts;
    private double reboundWatts;
    private double curtailedWatts;
    private double delayWattSeconds;

    /**
     * @param samples parallel to the strata of {@code index}
     * @param getPriorRatio the addition ratio of a type for which {@code previous} has no curve
     * @param eventHours the time since the event's first devices began, in preview intervals
     */
    SettlingModel(
            EventIndex index,
            List<StratumSample> samples,
            ControllerState previous,
            ToDoubleFunction<DeviceType> getPriorRatio,
            double eventHours,
            DispatchSettings settings) {
        design = index.getDesign();
        strata = index.getStrata();
        this.samples = samples;
        this.eventHours = eventHours;
        responseTimeoutMillis = ApplianceTimes.getResponseTimeoutMillis(settings);
        roundHours = (double) settings.roundInterval().toMillis()
                / settings.previewInterval().toMillis();
        responses = new StratumResponse[samples.size()];
        for (DeviceType type : DeviceType.ALL) {
            int[] stratumIndexes = strata.streamStrata(type).toArray();
            if (stratumIndexes.length > 0) {
                TypeSettling.Builder state = previous.getSettlingList().stream()
                        .filter(stored -> stored.getDeviceType().equals(type.name()))
                        .map(TypeSettling::toBuilder)
                        .findAny()
                        .orElseGet(() -> TypeSettling.newBuilder()
                                .setDeviceType(type.name())
                                .setPriorRatio(getPriorRatio.applyAsDouble(type)));
                state.setAdditions(predictAdditions(stratumIndexes, state.getAdditions(), state.getPriorRatio()));
                state.setReleases(predictReleases(stratumIndexes, state.getReleases()));
                states.add(state.build());
            }
        }
    }

    /** Returns one response per stratum. */
    List<StratumResponse> getResponses() {
        return List.of(responses);
    }

    /** Returns the curves for the next round. */
    List<TypeSettling> getStates() {
        return states;
    }

    Forecast getForecast() {
        double delaySeconds = delayWattSeconds / Math.max(1, curtailedWatts);
        int horizonSteps = 1 + (int) (HORIZON_DELAYS * delaySeconds * 1000 / SettlingCurve.STEP_MILLIS);
        return new Forecast(
                sumPending(additions, horizonSteps),
                sumPending(releases, horizonSteps),
                residualWatts,
                reboundWatts,
                delaySeconds,
                releases.stream()
                        .collect(Collectors.toMap(
                                TypeCommands::type,
                                type -> 1
                                        - type.curve()
                                                .getSettledFraction((horizonSteps - 1) * SettlingCurve.STEP_MILLIS))));
    }

    private static Pending sumPending(List<TypeCommands> commands, int horizonSteps) {
        return commands.stream()
                .map(type -> type.cohorts().predictPending(type.curve(), horizonSteps))
                .reduce(Pending.NONE, Pending::addPending);
    }

    private SettlingSamples predictAdditions(int[] stratumIndexes, SettlingSamples previous, double priorRatio) {
        var cohorts = new SettlingCohorts(SettlingCurve.getTrackedStepCount(responseTimeoutMillis));
        for (int i : stratumIndexes) {
            StratumSample sample = samples.get(i);
            if (sample.hasControls()) {
                double controlWatts = sample.controlPower.getMean();
                cohorts.addStratum(sample.settlingAdditions, controlWatts, controlWatts - getControllableWatts(i));
            }
        }
        SettlingSamples updated = cohorts.accumulateSamples(previous, Math.exp(-roundHours / ADDITION_MEMORY_HOURS));
        var curve = SettlingCurve.fromAdditions(updated, priorRatio, responseTimeoutMillis);
        additions.add(new TypeCommands(strata.getDeviceType(stratumIndexes[0]), cohorts, curve));
        for (int i : stratumIndexes) {
            responses[i] = StratumResponse.createResponse(
                    design.getStrata(i),
                    strata.getMembers(i).getCardinality(),
                    getControllableWatts(i),
                    curve.getGain());
            double watts = samples.get(i).curtailedCount * responses[i].additionWatts();
            curtailedWatts += watts;
            delayWattSeconds += watts * curve.getMeanDelaySeconds();
        }
        return updated;
    }

    private SettlingSamples predictReleases(int[] stratumIndexes, SettlingSamples previous) {
        var cohorts = new SettlingCohorts(SettlingCurve.getTrackedStepCount(responseTimeoutMillis));
        double releasedShedWatts = 0;
        for (int i : stratumIndexes) {
            StratumSample sample = samples.get(i);
            if (sample.hasControls()) {
                double controlWatts = sample.controlPower.getMean();
                cohorts.addStratum(
                        sample.settlingReleases,
                        controlWatts - getControllableWatts(i),
                        controlWatts + getReboundWatts(i));
                releasedShedWatts +=
                        sample.released.estimateShed(controlWatts, 0).watts();
            }
        }
        SettlingSamples updated = cohorts.accumulateSamples(previous, Math.exp(-roundHours / RELEASE_MEMORY_HOURS));
        var curve = SettlingCurve.fromReleases(updated, responseTimeoutMillis);
        releases.add(new TypeCommands(strata.getDeviceType(stratumIndexes[0]), cohorts, curve));
        residualWatts += Math.max(0, releasedShedWatts);
        reboundWatts += Math.max(0, -releasedShedWatts);
        for (int i : stratumIndexes) {
            double controllableWatts = getControllableWatts(i);
            responses[i] = responses[i].withRebound(
                    Math.max(0, curve.getGain() * (controllableWatts + getReboundWatts(i)) - controllableWatts));
        }
        return updated;
    }

    private double getControllableWatts(int stratumIndex) {
        return samples.get(stratumIndex)
                .estimateControllableWatts(design.getStrata(stratumIndex).getControllableWatts());
    }

    /** Returns the prior of a released device's rebound, which grows with the energy that it has deferred. */
    private double getReboundWatts(int stratumIndex) {
        double headroomWatts = design.getStrata(stratumIndex).getRatedWatts() - getControllableWatts(stratumIndex);
        return Math.clamp(headroomWatts, 0, responses[stratumIndex].additionWatts() * eventHours);
    }
}
