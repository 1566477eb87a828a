package io.gridshed.simulator.deterministic;

import com.google.common.collect.Lists;
import io.gridshed.client.config.CellConfig;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import java.time.Duration;
import java.util.List;

/**
 * The sizes and fault rates that a seed selects. A mean gap is the mean time between two occurrences.
 *
 * @param faultMicros how long faults are injected and requests are started
 * @param hasRandomRounds whether rounds add and release arbitrary devices. Safety must not depend on the planner.
 * @param longDelayProbability the share of device datagrams that are delayed by 1 to 40 s
 * @param senderPauseProbability the share of the RPCs with a change whose sender pauses before it writes them
 * @param resultDelaySeconds the time from an event's window to its first result version, and between versions
 * @param hasOneBusyDevice whether most requests for devices name the same one
 * @param hasUpgrade whether the cluster starts at version 6, with some nodes on the previous release
 * @param answersPendingEarly whether the center waits only a second for a registry change to be delivered
 * @param hasConnectors whether every other home uses an MQTT connector, and there are chargers too
 * @param hasApprovals whether large events need a second person
 * @param hasRests whether the devices are enrolled in a program that requires a rest between events
 * @param hasSplitRegion whether the region north has a second cell. Its first keeps the name north, so that code which confuses the two fails.
 */
record SimulationParameters(
        int deviceCount,
        int cellNodeCount,
        long faultMicros,
        int snapshotIntervalCount,
        long serverLatencyMicros,
        long serverFaultGapMicros,
        long deviceFaultGapMicros,
        long requestGapMicros,
        Duration roundInterval,
        long maxPlanningMicros,
        boolean hasRandomRounds,
        boolean probesRouters,
        double lossProbability,
        double duplicationProbability,
        double longDelayProbability,
        double senderPauseProbability,
        int resultDelaySeconds,
        boolean hasOneBusyDevice,
        boolean hasUpgrade,
        boolean answersPendingEarly,
        boolean hasConnectors,
        boolean hasApprovals,
        boolean hasRests,
        boolean hasSplitRegion) {
    static final int READING_INTERVAL_SECONDS = 60;

    static SimulationParameters drawParameters(long seed, SeededRandom random) {
        // A long run outlasts a lease. Its occurrences are rarer, to keep its cost down.
        boolean isLong = random.drawBoolean(0.04);
        long gapUnitMicros = (isLong ? 5 : 1) * EventQueue.SECOND;
        return new SimulationParameters(
                isLong ? 12 : random.nextInt(12, 41),
                drawCellNodeCount(random),
                (isLong ? 1200 : random.nextLong(100, 240)) * EventQueue.SECOND,
                (int) random.drawLogUniform(15, 300),
                random.drawLogUniform(200, 30 * EventQueue.MILLISECOND),
                random.drawLogUniform(4 * gapUnitMicros, 60 * gapUnitMicros),
                random.drawLogUniform(gapUnitMicros, 20 * gapUnitMicros),
                random.drawLogUniform(3 * gapUnitMicros, 15 * gapUnitMicros),
                Duration.ofSeconds(isLong ? 10 : random.nextLong(2, 11)),
                random.drawLogUniform(20 * EventQueue.MILLISECOND, 3 * EventQueue.SECOND),
                random.nextBoolean(),
                random.drawBoolean(0.25),
                random.drawRate(0.05),
                random.drawRate(0.1),
                random.drawRate(0.03),
                random.drawRate(0.2),
                random.nextInt(5, 60),
                random.drawBoolean(0.3),
                seed % 3 == 2,
                random.drawBoolean(0.3),
                seed % 8 == 3,
                seed % 16 == 5,
                seed % 7 == 5,
                seed % 3 == 1);
    }

    /** About half of the drawn targets exceed it. */
    long getApprovalThresholdWatts() {
        return hasApprovals ? (long) (0.45 * deviceCount * HomeHardware.RATED_WATTS) : Long.MAX_VALUE;
    }

    List<CellConfig> listCells() {
        return SimulatedConfiguration.CELLS.subList(0, hasSplitRegion ? 3 : 2);
    }

    List<String> listCellNames() {
        return Lists.transform(listCells(), CellConfig::name);
    }

    /** A cell of six voters has three zones, and the center then has a node in each. */
    List<String> listZones() {
        return cellNodeCount == 6 ? List.of("a", "b", "c") : List.of();
    }

    /** Minimum on and off times shrink to seconds, so that short events release and add devices again. */
    DispatchSettings createDispatchSettings() {
        return DispatchSettings.DEFAULT.scaleByTimeFactor(20).withRoundInterval(roundInterval);
    }

    /** Random rounds commit no design, which the verifier needs. */
    boolean hasResults() {
        return !hasRandomRounds;
    }

    private static int drawCellNodeCount(SeededRandom random) {
        double quantile = random.nextDouble();
        return quantile < 0.1 ? 5 : quantile < 0.18 ? 6 : 3;
    }
}
