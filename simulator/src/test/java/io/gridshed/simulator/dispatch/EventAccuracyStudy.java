package io.gridshed.simulator.dispatch;

import com.google.common.math.Stats;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.SettlementMethod;
import io.gridshed.simulator.dispatch.VerifiedLoop.Comparison;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/** Compares verified totals with the truth over many seeds, for events that the real planner runs in simulated time. */
record EventAccuracyStudy(
        Timeline timeline, LoopFleet fleet, int deviceCount, int intervalSeconds, SettlementMethod method) {
    private static final int RUN_SECONDS = 1500;
    private static final int FEEDER_EXTRA_WATTS = 600;
    private static final int MISSING_PERCENT = 5;

    EventAccuracyStudy(Timeline timeline, LoopFleet fleet, int deviceCount, int intervalSeconds) {
        this(timeline, fleet, deviceCount, intervalSeconds, MeterSource.DEVICES);
    }

    EventAccuracyStudy(Timeline timeline, LoopFleet fleet, int deviceCount, int intervalSeconds, MeterSource source) {
        this(timeline, fleet, deviceCount, intervalSeconds, new SettlementMethod(source, BaselineMethod.CONTROL_GROUP));
    }

    /** Every request falls inside an interval of 60 s or 300 s. */
    enum Timeline {
        SINGLE,
        /** A second event of the same priority starts during the first. */
        OVERLAPPING,
        /** An emergency takes devices from the first event. */
        DISPLACING,
        /** An emergency takes the rebounding devices that a lower target of the first event has released. */
        AFTER_AMEND,
        /** The same with two events of 10 minutes, and the release in the interval before the emergency's first. */
        AFTER_EARLY_AMEND,
        /** An emergency of 10 minutes takes devices in the middle of a first event of 10 minutes. */
        SHORT_DISPLACING,
        /** Two events of 10 minutes. The first one's restore window lies in the second one's first interval. */
        AFTER_RESTORE,
        /** The second event starts 30 s after the first has finished. */
        BACK_TO_BACK,
        /** The second event starts 5 minutes after the first has finished, during its rebound. */
        AFTER_REST,
        /** The second event ramps in during the first, which is cancelled with a ramp. */
        RAMPED,
        /** The region receives an end that passed 6 minutes earlier. */
        LATE_AMEND,
        /** An emergency asks for more than one feeder has, during a regional event. */
        FEEDER_EMERGENCY,
        /** An event of the same priority takes most other devices of one feeder, whose homes use more than their strata. */
        FEEDER_BESIDE,
        /** The treated devices with the highest readings lose them. */
        MISSING_PEAKS,
        /** The devices with the highest readings lose them, in both arms. */
        MISSING_PEAKS_IN_BOTH_ARMS,
        /** Every fifth device loses its readings, in both arms. */
        MISSING_AT_RANDOM,
        /** All devices have hourly rows, of which the event of {@link #SINGLE} covers a third. */
        HOURLY_ROWS,
        /** The same for every second device. */
        MIXED_ROWS,
        /** Half of the devices come online during an event that needs them. */
        LATE_DEVICES,
        /** The target of {@link #SINGLE} for an hour. */
        ONE_HOUR,
        /** The targets of scenarios/field-hold.yaml. */
        FIELD_HOLD
    }

    /** The comparisons of one event over all seeds. */
    record Outcome(List<Comparison> trials) {
        Stats computeRelativeErrors() {
            return computeShares(trial -> (double) trial.totals().shedWh() - trial.trueShedWh());
        }

        long countCovered() {
            return trials.stream().filter(Comparison::isCovered).count();
        }

        /** Relates an energy of each trial to the mean true shed. */
        Stats computeShares(ToDoubleFunction<Comparison> getWattHours) {
            double meanShedWh = Stats.of(trials.stream().mapToDouble(Comparison::trueShedWh))
                    .mean();
            return Stats.of(trials.stream().mapToDouble(trial -> getWattHours.applyAsDouble(trial) / meanShedWh));
        }
    }

    /** Arguments: timeline, fleet ({@code physical}, {@code steady} or {@code field}), device count, interval in seconds, seed count and, optionally, the first seed, a source and a method. With a source, the devices share homes. */
    public static void main(String[] arguments) {
        LoopFleet fleet = switch (arguments[1]) {
            case "steady" -> LoopFleet.STEADY;
            case "physical" -> LoopFleet.PHYSICAL;
            default -> FieldFleet.createVariant(arguments[1], 1);
        };
        var study = new EventAccuracyStudy(
                Timeline.valueOf(arguments[0].toUpperCase(Locale.ROOT)),
                arguments.length > 6 ? fleet.withHomes() : fleet,
                Integer.parseInt(arguments[2]),
                Integer.parseInt(arguments[3]),
                new SettlementMethod(
                        arguments.length > 6
                                ? MeterSource.valueOf(arguments[6].toUpperCase(Locale.ROOT))
                                : MeterSource.DEVICES,
                        arguments.length > 7
                                ? BaselineMethod.valueOf(arguments[7].toUpperCase(Locale.ROOT))
                                : BaselineMethod.CONTROL_GROUP));
        List<Outcome> outcomes = study.runTrials(
                arguments.length > 5 ? Long.parseLong(arguments[5]) : 1, Integer.parseInt(arguments[4]));
        for (int index = 0; index < outcomes.size(); index++) {
            Outcome outcome = outcomes.get(index);
            Stats errors = outcome.computeRelativeErrors();
            System.out.printf(
                    "%s E%d: bias %+.2f%% +- %.2f, deviation %.2f%%, range %+.2f%% to %+.2f%%, shared devices %d, margin %.2f%%, covered %d, no margin %.1f%%, ramps %+.1f%% (true %+.1f%%)%n",
                    String.join(" ", arguments),
                    index + 1,
                    100 * errors.mean(),
                    100 * errors.sampleStandardDeviation() / Math.sqrt((double) errors.count()),
                    100 * errors.sampleStandardDeviation(),
                    100 * errors.min(),
                    100 * errors.max(),
                    outcome.trials().getFirst().totals().flagCounts().getOrDefault("shared_intervals", 0L),
                    100
                            * outcome.computeShares(
                                            trial -> (double) trial.totals().computeMarginWh())
                                    .mean(),
                    outcome.countCovered(),
                    100
                            * outcome.computeShares(trial ->
                                            (double) trial.totals().coverage().noMarginShedWh())
                                    .mean(),
                    100
                            * outcome.computeShares(trial ->
                                            (double) (trial.totals().ramps().rampInShedWh()
                                                    + trial.totals().ramps().rampOutShedWh()))
                                    .mean(),
                    100
                            * outcome.computeShares(trial -> trial.trueRampInWh() + trial.trueRampOutWh())
                                    .mean());
        }
    }

    /** Returns an outcome for each event of the timeline. */
    List<Outcome> runTrials(int seedCount) {
        return runTrials(1, seedCount);
    }

    private List<Outcome> runTrials(long firstSeed, int seedCount) {
        List<List<Comparison>> trials = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(this::runTrial)
                .toList();
        return IntStream.range(0, trials.getFirst().size())
                .mapToObj(event -> new Outcome(
                        trials.stream().map(trial -> trial.get(event)).toList()))
                .toList();
    }

    private List<Comparison> runTrial(long seed) {
        var verified = new VerifiedLoop(fleet, deviceCount, seed);
        runTimeline(verified.loop, verified.region);
        verified.loop.runUntil(Math.ceilDiv(RUN_SECONDS, intervalSeconds) * intervalSeconds);
        return verified.verifyEvents(intervalSeconds, method, readings -> distortReadings(readings, verified.region));
    }

    /** Changes the readings in a way that leaves the true shed as it is. */
    private List<DeviceReadings> distortReadings(List<DeviceReadings> devices, LoopCell region) {
        return switch (timeline) {
            case FEEDER_BESIDE -> {
                devices.stream()
                        .filter(device -> region.state
                                .getRegistry()
                                .getFeeder(device.deviceIndex())
                                .equals("f0"))
                        .map(DeviceReadings::energyWh)
                        .forEach(energyWh -> Arrays.setAll(
                                energyWh, offset -> energyWh[offset] + FEEDER_EXTRA_WATTS * intervalSeconds / 3600));
                yield devices;
            }
            case MISSING_PEAKS, MISSING_PEAKS_IN_BOTH_ARMS -> {
                RoaringBitmap treated = region.getEvent("E1").selectedDevices();
                List<DeviceReadings> affected = devices.stream()
                        .filter(device -> timeline != Timeline.MISSING_PEAKS || treated.contains(device.deviceIndex()))
                        .sorted(Comparator.comparingInt(
                                device -> -Arrays.stream(device.energyWh(), 0, 1200 / intervalSeconds)
                                        .sum()))
                        .toList();
                Set<DeviceReadings> missing = Set.copyOf(affected.subList(0, affected.size() * MISSING_PERCENT / 100));
                yield devices.stream()
                        .filter(device -> !missing.contains(device))
                        .toList();
            }
            case MISSING_AT_RANDOM ->
                devices.stream().filter(device -> device.deviceIndex() % 5 > 0).toList();
            case HOURLY_ROWS, MIXED_ROWS ->
                devices.stream()
                        .map(device -> timeline == Timeline.HOURLY_ROWS || device.deviceIndex() % 2 == 0
                                ? sumHours(device)
                                : device)
                        .toList();
            default -> devices;
        };
    }

    private DeviceReadings sumHours(DeviceReadings device) {
        int intervalCount = 3600 / intervalSeconds;
        var rows = new DeviceReadings.Builder();
        for (int start = 0; start + intervalCount <= device.energyWh().length; start += intervalCount) {
            rows.acceptReading(
                    device.intervalOffsets()[start],
                    Arrays.stream(device.energyWh(), start, start + intervalCount)
                            .sum(),
                    ReadingFlags.addIntervalCount(ReadingFlags.PRESENT, intervalCount));
        }
        return rows.buildReadings(device.deviceIndex());
    }

    private void runTimeline(ClosedLoop loop, LoopCell region) {
        switch (timeline) {
            case SINGLE, MISSING_PEAKS, MISSING_PEAKS_IN_BOTH_ARMS, MISSING_AT_RANDOM ->
                loop.submitEvent(prepareEvent(loop, "E1", 200, 70, 1010));
            case HOURLY_ROWS, MIXED_ROWS -> {
                loop.submitEvent(prepareEvent(loop, "E1", 200, 70, 1010));
                loop.runUntil(3600);
            }
            case OVERLAPPING, DISPLACING -> {
                loop.submitEvent(prepareEvent(loop, "E1", 120, 70, 1010));
                loop.submitEvent(
                        prepareEvent(loop, "E2", 200, 440, 1130).setPriority(timeline == Timeline.DISPLACING ? 90 : 0));
            }
            case AFTER_AMEND -> {
                loop.submitEvent(prepareEvent(loop, "E1", 600, 70, 1010));
                loop.runUntil(400);
                loop.amendTarget("E1", 150.0 * deviceCount);
                loop.submitEvent(prepareEvent(loop, "E2", 400, 520, 1130).setPriority(90));
            }
            case BACK_TO_BACK, AFTER_REST -> {
                loop.submitEvent(prepareEvent(loop, "E1", 300, 70, 650));
                loop.submitEvent(prepareEvent(loop, "E2", 300, timeline == Timeline.BACK_TO_BACK ? 740 : 1010, 1370));
            }
            case AFTER_EARLY_AMEND -> {
                loop.submitEvent(prepareEvent(loop, "E1", 500, 70, 670));
                loop.runUntil(250);
                loop.amendTarget("E1", 250.0 * deviceCount);
                loop.submitEvent(prepareEvent(loop, "E2", 300, 520, 1120).setPriority(90));
            }
            case SHORT_DISPLACING -> {
                loop.submitEvent(prepareEvent(loop, "E1", 300, 70, 670));
                loop.submitEvent(prepareEvent(loop, "E2", 300, 440, 1040).setPriority(90));
            }
            case AFTER_RESTORE -> {
                loop.submitEvent(prepareEvent(loop, "E1", 300, 295, 895));
                loop.submitEvent(prepareEvent(loop, "E2", 300, 1040, 1640));
                loop.runUntil(1800);
            }
            case RAMPED -> {
                loop.submitEvent(prepareEvent(loop, "E1", 120, 70, 1400));
                loop.runUntil(200);
                loop.submitEvent(
                        loop.createSpec("E2", 200.0 * deviceCount, 650, 1190).setRampInMillis(400_000));
                loop.runUntil(830);
                loop.cancelEvent("E1", 400);
            }
            case LATE_AMEND -> {
                loop.submitEvent(prepareEvent(loop, "E1", 200, 70, 1400));
                loop.runUntil(1010);
                EventSpec spec = region.getEvent("E1").getSpec();
                region.deliverSpec(spec.toBuilder()
                        .setRevision(spec.getRevision() + 1)
                        .setEndMillis(loop.getNowMillis() - 360_000)
                        .build());
            }
            case FEEDER_EMERGENCY -> {
                loop.submitEvent(prepareEvent(loop, "E1", 120, 70, 1010));
                loop.submitEvent(prepareEvent(loop, "E2", 300, 440, 1130)
                        .setPriority(90)
                        .setScope(EventScope.newBuilder().addFeeders("f0")));
            }
            case FEEDER_BESIDE -> {
                loop.submitEvent(prepareEvent(loop, "E1", 200, 70, 1010));
                loop.submitEvent(prepareEvent(loop, "E2", 40, 130, 1130)
                        .setScope(EventScope.newBuilder().addFeeders("f0")));
            }
            case ONE_HOUR -> {
                loop.submitEvent(prepareEvent(loop, "E1", 200, 70, 3600));
                loop.runUntil(3900);
            }
            case FIELD_HOLD -> {
                loop.submitEvent(prepareEvent(loop, "E1", 80, 70, 3670));
                loop.runUntil(1270);
                loop.amendTarget("E1", 160.0 * deviceCount);
                loop.runUntil(2470);
                loop.amendTarget("E1", 100.0 * deviceCount);
                loop.runUntil(4200);
            }
            case LATE_DEVICES -> {
                List<LoopDevice> lateDevices = region.devices.subList(0, deviceCount / 2);
                lateDevices.forEach(device -> device.isOnline = false);
                loop.submitEvent(prepareEvent(loop, "E1", 500, 70, 1010));
                loop.runUntil(440);
                lateDevices.forEach(device -> device.isOnline = true);
            }
        }
    }

    /** Runs the loop until the event's start. */
    private EventSpec.Builder prepareEvent(
            ClosedLoop loop, String eventId, double wattsPerDevice, int startSeconds, int endSeconds) {
        loop.runUntil(startSeconds);
        return loop.createSpec(eventId, wattsPerDevice * deviceCount, startSeconds, endSeconds);
    }
}
