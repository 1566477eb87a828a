package io.gridshed.simulator.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The outcome of the timeline of scenarios/long-hold.yaml. Errors are signed shares of the target, and leave out the
 * 3 minutes after the start and after each amend.
 *
 * @param minuteErrors true shed against the target, by minute
 * @param reportErrors reported against true shed, by round
 * @param reportScores the same differences, in reported standard errors
 * @param largestRestoreStep the largest change of true shed in one appliance minute after the end
 * @param curtailedCount the devices still curtailed at the end of the run
 */
record LongHold(
        List<Double> minuteErrors,
        List<Double> reportErrors,
        List<Double> reportScores,
        double largestRestoreStep,
        long curtailedCount,
        long comfortViolationCount,
        Map<Integer, Long> deviceCountsByStartCount) {
    static final String EVENT_ID = "E1";

    private static final int START_SECONDS = 120;
    private static final int END_SECONDS = 1800;
    private static final int SETTLING_SECONDS = 180;
    private static final int DISTURBANCE_SECONDS = 360;
    private static final int LAST_SECONDS = 2200;

    /** The targets of the scenario, per device of the fleet. */
    private record Phase(int fromSeconds, int toSeconds, double wattsPerDevice) {}

    private static final List<Phase> PHASES =
            List.of(new Phase(START_SECONDS, 720, 80), new Phase(720, 1320, 160), new Phase(1320, END_SECONDS, 100));

    /** What happens to the largest region 4 minutes into the event. */
    enum Disturbance {
        NONE,
        /** A quarter of its curtailed devices opt out within a minute. */
        OPT_OUT,
        /** A third of its devices go offline for good. */
        OUTAGE
    }

    static LongHold runTimeline(
            LoopFleet fleet,
            Map<String, Double> regions,
            int deviceCount,
            long seed,
            Disturbance disturbance,
            Feedback feedback) {
        var loop = new ClosedLoop(fleet, regions, deviceCount, seed);
        loop.regions.values().forEach(region -> region.feedback = feedback);
        loop.runUntil(30);
        loop.submitEvent(loop.createSpec(
                EVENT_ID, PHASES.getFirst().wattsPerDevice() * deviceCount, START_SECONDS, END_SECONDS));
        loop.runUntil(DISTURBANCE_SECONDS);
        disturbRegion(loop, loop.regions.get("north"), disturbance);
        for (Phase phase : PHASES.subList(1, PHASES.size())) {
            loop.runUntil(phase.fromSeconds());
            loop.amendTarget(EVENT_ID, phase.wattsPerDevice() * deviceCount);
        }
        loop.runUntil(LAST_SECONDS + 1);
        return evaluateRun(loop, deviceCount);
    }

    private static void disturbRegion(ClosedLoop loop, LoopCell region, Disturbance disturbance) {
        if (disturbance == Disturbance.OUTAGE) {
            region.devices.forEach(device -> device.isOnline &= region.random.nextInt(3) > 0);
        } else if (disturbance == Disturbance.OPT_OUT) {
            int[] leaving = region.getEvent(EVENT_ID).assignedDevices().stream()
                    .filter(_ -> region.random.nextInt(4) == 0)
                    .toArray();
            for (int second = 0; second < 60; second++) {
                for (int i = second; i < leaving.length; i += 60) {
                    region.setOptOut(leaving[i], true);
                }
                loop.runUntil(DISTURBANCE_SECONDS + second + 1);
            }
        }
    }

    private static LongHold evaluateRun(ClosedLoop loop, int deviceCount) {
        var minuteErrors = new ArrayList<Double>();
        var reportErrors = new ArrayList<Double>();
        var reportScores = new ArrayList<Double>();
        for (Phase phase : PHASES) {
            double targetWatts = phase.wattsPerDevice() * deviceCount;
            for (int seconds = phase.fromSeconds() + SETTLING_SECONDS;
                    seconds < phase.toSeconds();
                    seconds += ClosedLoop.SAMPLE_SECONDS) {
                if (seconds % 60 == 0) {
                    minuteErrors.add(loop.getTrueShedWatts(seconds, seconds + 60) / targetWatts - 1);
                }
                ClosedLoop.Sample sample = loop.getSample(seconds);
                double differenceWatts = sample.reportedWatts() - sample.truth().shedWatts();
                reportErrors.add(differenceWatts / targetWatts);
                reportScores.add(differenceWatts / sample.standardErrorWatts());
            }
        }
        // At time_factor 6, one sample is one appliance minute.
        double largestStepWatts = 0;
        for (int seconds = END_SECONDS; seconds <= LAST_SECONDS; seconds += ClosedLoop.SAMPLE_SECONDS) {
            double previousWatts =
                    loop.getSample(seconds - ClosedLoop.SAMPLE_SECONDS).truth().shedWatts();
            largestStepWatts = Math.max(
                    largestStepWatts, Math.abs(loop.getSample(seconds).truth().shedWatts() - previousWatts));
        }
        return new LongHold(
                minuteErrors,
                reportErrors,
                reportScores,
                largestStepWatts / (PHASES.getLast().wattsPerDevice() * deviceCount),
                loop.streamDevices().filter(device -> device.isCurtailed).count(),
                loop.streamDevices()
                        .filter(device -> device.appliance.hasViolatedComfort())
                        .count(),
                loop.streamDevices()
                        .collect(Collectors.groupingBy(
                                device -> device.startCount, TreeMap::new, Collectors.counting())));
    }
}
