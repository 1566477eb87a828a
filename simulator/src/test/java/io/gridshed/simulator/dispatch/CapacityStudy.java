package io.gridshed.simulator.dispatch;

import com.google.common.collect.Iterables;
import com.google.common.math.Stats;
import io.gridshed.cellstate.CellEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Runs an emergency that needs devices which were not free or not reporting when it was created. */
record CapacityStudy(Situation situation, LoopFleet fleet, int deviceCount) {
    private static final String EMERGENCY_ID = "emergency";
    private static final int CREATION_SECONDS = 400;
    private static final int END_SECONDS = 3600;

    /** What precedes the emergency. Shares are of the capacity that is quoted before any event. */
    enum Situation {
        /** An event of lower priority holds 20%, and goes on. */
        OVERLAPPING,
        /** An event was lowered from 70% to 7%. */
        AFTER_DECREASE,
        /** An emergency of 70% has ended, and restores its devices over 10 minutes. */
        DURING_RESTORE,
        /** The cell restarted 10 s earlier. */
        AFTER_RESTART,
        /** Four fifths of the devices are offline, and return a minute later. */
        RETURNING_DEVICES
    }

    /** The true and the reported shed of the emergency at one instant, as shares of its target, and the true shed of
     * all events as a share of the running ones' targets. */
    record Sample(double trueFraction, double reportedFraction, double totalFraction) {}

    /** Arguments: fleet ({@code physical} or a {@link FieldFleet} variant); device count; seed count. */
    public static void main(String[] arguments) {
        for (Situation situation : Situation.values()) {
            var study = new CapacityStudy(
                    situation,
                    arguments[0].equals("physical") ? LoopFleet.PHYSICAL : FieldFleet.createVariant(arguments[0], 1),
                    Integer.parseInt(arguments[1]));
            List<List<Sample>> trials = LongStream.rangeClosed(1, Integer.parseInt(arguments[2]))
                    .parallel()
                    .mapToObj(seed -> study.runTrial(seed, 300, 600))
                    .toList();
            Stats shed = Stats.of(trials.stream().flatMap(List::stream).mapToDouble(Sample::trueFraction));
            Stats total = Stats.of(trials.stream().flatMap(List::stream).mapToDouble(Sample::totalFraction));
            Stats errors = Stats.of(trials.stream().mapToDouble(CapacityStudy::computeReportError));
            System.out.printf(
                    "%s: true shed %.1f%% (%.1f-%.1f%%), report error %+.2f%% +- %.2f, all events %.1f-%.1f%%%n",
                    situation,
                    100 * shed.mean(),
                    100 * shed.min(),
                    100 * shed.max(),
                    100 * errors.mean(),
                    100 * errors.sampleStandardDeviation() / Math.sqrt(trials.size()),
                    100 * total.min(),
                    100 * total.max());
        }
    }

    static double computeReportError(List<Sample> samples) {
        return Stats.of(samples.stream().mapToDouble(sample -> sample.reportedFraction() - sample.trueFraction()))
                .mean();
    }

    /** Returns the samples between two times, counted from the creation of an emergency for 45% of the capacity. */
    List<Sample> runTrial(long seed, int fromSeconds, int toSeconds) {
        var loop = new ClosedLoop(fleet, ClosedLoop.ONE_REGION, deviceCount, seed);
        LoopCell region = Iterables.getOnlyElement(loop.regions.values());
        loop.runUntil(30);
        region.commitPresence();
        double capacityWatts = region.planner
                .quoteCapacity(loop.createSpec("quote", 1, 30, END_SECONDS).build(), loop.getNowMillis())
                .getCapacityWatts();
        List<LoopDevice> offlineDevices = prepareSituation(loop, region, capacityWatts);
        loop.runUntil(CREATION_SECONDS);
        double targetWatts = 0.45 * capacityWatts;
        loop.submitEvent(loop.createSpec(EMERGENCY_ID, targetWatts, CREATION_SECONDS, END_SECONDS)
                .setPriority(100));
        loop.runUntil(CREATION_SECONDS + 60);
        offlineDevices.forEach(device -> device.isOnline = true);
        var samples = new ArrayList<Sample>();
        for (int seconds = fromSeconds; seconds <= toSeconds; seconds += ClosedLoop.SAMPLE_SECONDS) {
            loop.runUntil(CREATION_SECONDS + seconds + 1);
            double reportedWatts =
                    ClosedLoop.getMeasurement(region.getEvent(EMERGENCY_ID)).getShedWatts();
            double totalTargetWatts = region.state.getEvents().stream()
                    .filter(CellEvent::isRunning)
                    .mapToDouble(event -> (double) event.getSpec().getTargetWatts())
                    .sum();
            samples.add(new Sample(
                    measureEmergencyWatts(region) / targetWatts,
                    reportedWatts / targetWatts,
                    loop.samples.getLast().truth().shedWatts() / totalTargetWatts));
        }
        return samples;
    }

    /** Returns the devices that it takes offline. */
    private List<LoopDevice> prepareSituation(ClosedLoop loop, LoopCell region, double capacityWatts) {
        switch (situation) {
            case OVERLAPPING -> loop.submitEvent(loop.createSpec("first", 0.2 * capacityWatts, 30, END_SECONDS));
            case AFTER_DECREASE -> {
                loop.submitEvent(loop.createSpec("first", 0.7 * capacityWatts, 30, END_SECONDS));
                loop.runUntil(CREATION_SECONDS - 40);
                loop.amendTarget("first", 0.07 * capacityWatts);
            }
            case DURING_RESTORE ->
                loop.submitEvent(loop.createSpec("first", 0.7 * capacityWatts, 30, CREATION_SECONDS - 60)
                        .setPriority(100)
                        .setRestoreWindowMillis(600_000));
            case AFTER_RESTART -> {
                loop.runUntil(CREATION_SECONDS - 10);
                region.replaceLeader(/* isRestarted= */ true);
            }
            case RETURNING_DEVICES -> {
                List<LoopDevice> devices = region.devices.stream()
                        .skip(deviceCount / 5)
                        .filter(device -> device.isOnline)
                        .toList();
                devices.forEach(device -> device.isOnline = false);
                return devices;
            }
        }
        return List.of();
    }

    /** Returns the true shed of the devices whose newest command is the emergency's, against a day without events. */
    private static double measureEmergencyWatts(LoopCell region) {
        return region.getEvent(EMERGENCY_ID).selectedDevices().stream()
                .filter(index -> region.state
                        .getShadows()
                        .getDesiredState(index)
                        .eventId()
                        .equals(EMERGENCY_ID))
                .mapToObj(index -> region.devices.get(index).appliance)
                .mapToDouble(appliance -> appliance.getBaselinePowerWatts() - appliance.getPowerWatts())
                .sum();
    }
}
