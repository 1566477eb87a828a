package io.gridshed.simulator.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.proto.dispatch.DispatchAlarm;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A run of the timeline of scenarios/field-hold.yaml. Ratios are the true shed relative to the target. */
record FieldHold(ClosedLoop loop, int deviceCount) {
    static final String EVENT_ID = "E1";
    static final int PHASE_SECONDS = 1200;
    static final List<Phase> PHASES = List.of(new Phase(60, 80), new Phase(1260, 160), new Phase(2460, 100));

    private static final int END_SECONDS = 3660;
    private static final int SETTLING_SECONDS = 300;
    private static final int STEADY_SECONDS = 600;
    private static final int LEADER_CHANGE_SECONDS = 25;

    record Phase(int startSeconds, double wattsPerDevice) {}

    enum Option {
        /** Every region's leader is replaced, without its reports, while each change settles. */
        FAILOVER,
        /** Meters are qualified on a day of history. */
        HISTORY
    }

    static FieldHold runTimeline(LoopFleet fleet, int deviceCount, long seed, Set<Option> options) {
        var loop = new ClosedLoop(fleet, ClosedLoop.FOUR_REGIONS, deviceCount, seed);
        if (options.contains(Option.HISTORY)) {
            loop.regions.values().parallelStream().forEach(LoopCell::qualifyMeters);
        }
        for (Phase phase : PHASES) {
            loop.runUntil(phase.startSeconds());
            double targetWatts = phase.wattsPerDevice() * deviceCount;
            if (phase.equals(PHASES.getFirst())) {
                loop.submitEvent(loop.createSpec(EVENT_ID, targetWatts, phase.startSeconds(), END_SECONDS));
            } else {
                loop.amendTarget(EVENT_ID, targetWatts);
            }
            if (options.contains(Option.FAILOVER)) {
                loop.runUntil(phase.startSeconds() + LEADER_CHANGE_SECONDS);
                loop.regions.values().forEach(region -> region.replaceLeader(true));
            }
        }
        loop.runUntil(END_SECONDS + 1);
        return new FieldHold(loop, deviceCount);
    }

    double getRatio(Phase phase, int elapsedSeconds) {
        return loop.getSample(phase.startSeconds() + elapsedSeconds).truth().shedWatts()
                / (phase.wattsPerDevice() * deviceCount);
    }

    /** Returns the highest sample, except in the 5 minutes after the decrease. */
    double getPeakRatio() {
        return PHASES.stream()
                .flatMapToDouble(phase -> streamRatios(phase, phase.equals(PHASES.getLast()) ? SETTLING_SECONDS : 0))
                .max()
                .orElseThrow();
    }

    /** Returns the lowest sample after the decrease. */
    double getDipRatio() {
        return streamRatios(PHASES.getLast(), 0).min().orElseThrow();
    }

    /** Returns the largest error of a sample from 5 minutes after each change. */
    double getSettledError() {
        return PHASES.stream()
                .flatMapToDouble(phase -> streamRatios(phase, SETTLING_SECONDS))
                .map(ratio -> Math.abs(ratio - 1))
                .max()
                .orElseThrow();
    }

    /** Returns the signed error of each minute from 10 minutes after each change. */
    double[] getSteadyErrors() {
        return PHASES.stream().flatMapToDouble(this::streamSteadyErrors).toArray();
    }

    /** Returns whether a phase's last 10 minutes were over 10% from the target on average, without any alarm. */
    boolean hasSilentError() {
        return PHASES.stream()
                .anyMatch(phase -> Math.abs(streamSteadyErrors(phase).average().orElseThrow()) > 0.1
                        && findAlarms(phase.startSeconds(), phase.startSeconds() + PHASE_SECONDS)
                                .isEmpty());
    }

    Set<DispatchAlarm> findAlarms() {
        return findAlarms(0, END_SECONDS);
    }

    int countSelectedDevices() {
        return streamEvents()
                .mapToInt(event -> event.selectedDevices().getCardinality())
                .sum();
    }

    Stream<CellEvent> streamEvents() {
        return loop.regions.values().stream().map(region -> region.getEvent(EVENT_ID));
    }

    private Set<DispatchAlarm> findAlarms(int fromSeconds, int toSeconds) {
        long originMillis = loop.getNowMillis() - (END_SECONDS + 1) * 1000L;
        return streamEvents()
                .flatMap(event -> event.rounds().stream())
                .map(round -> round.measurement())
                .filter(measurement -> measurement.getTimeMillis() > originMillis + fromSeconds * 1000L
                        && measurement.getTimeMillis() <= originMillis + toSeconds * 1000L)
                .flatMap(measurement -> measurement.getAlarmsList().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private DoubleStream streamSteadyErrors(Phase phase) {
        return IntStream.range(STEADY_SECONDS / 60, PHASE_SECONDS / 60)
                .map(minute -> phase.startSeconds() + 60 * minute)
                .mapToDouble(seconds ->
                        loop.getTrueShedWatts(seconds, seconds + 60) / (phase.wattsPerDevice() * deviceCount) - 1);
    }

    private DoubleStream streamRatios(Phase phase, int fromSeconds) {
        return IntStream.iterate(
                        fromSeconds, seconds -> seconds < PHASE_SECONDS, seconds -> seconds + ClosedLoop.SAMPLE_SECONDS)
                .mapToDouble(seconds -> getRatio(phase, seconds));
    }
}
