package io.gridshed.simulator.dispatch;

import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.gridshed.proto.cell.Program;
import io.gridshed.protocol.message.DeviceType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints the closed-loop figures of journal/earlier-measurements.md, which has its arguments. */
final class DispatchStudy {
    private static final Map<String, LoopFleet> FLEETS = Map.of(
            "physical",
            LoopFleet.PHYSICAL,
            "statistical",
            LoopFleet.STATISTICAL,
            "peak",
            LoopFleet.PEAK_EVENT,
            "steady",
            LoopFleet.STEADY);

    private DispatchStudy() {}

    /** Arguments: STUDY FLEET DEVICE_COUNT, and for the study {@code hold} also SEED_COUNT DISTURBANCE FEEDBACK. */
    static void main(String[] arguments) {
        LoopFleet fleet = FLEETS.get(arguments[1]);
        int deviceCount = Integer.parseInt(arguments[2]);
        System.out.println(String.join(" ", arguments));
        switch (arguments[0]) {
            case "hold" ->
                studyHold(
                        fleet,
                        deviceCount,
                        Integer.parseInt(arguments[3]),
                        LongHold.Disturbance.valueOf(arguments[4].toUpperCase(Locale.ROOT)),
                        Feedback.valueOf(arguments[5].toUpperCase(Locale.ROOT)));
            case "season" -> studySeason(fleet, deviceCount);

            default -> throw new IllegalArgumentException("Unknown study=" + arguments[0]);
        }
    }

    private static void studyHold(
            LoopFleet fleet, int deviceCount, int seedCount, LongHold.Disturbance disturbance, Feedback feedback) {
        List<LongHold> runs = IntStream.rangeClosed(1, seedCount)
                .parallel()
                .mapToObj(seed ->
                        LongHold.runTimeline(fleet, ClosedLoop.FOUR_REGIONS, deviceCount, seed, disturbance, feedback))
                .toList();
        var minuteErrors = new ArrayList<Double>();
        var reportErrors = new ArrayList<Double>();
        var reportScores = new ArrayList<Double>();
        for (int seed = 1; seed <= seedCount; seed++) {
            LongHold run = runs.get(seed - 1);
            minuteErrors.addAll(run.minuteErrors());
            reportErrors.addAll(run.reportErrors());
            reportScores.addAll(run.reportScores());
            System.out.printf(
                    "seed %d: minute errors %% %s; restore step %.1f%%; comfort violations %d; devices by starts %s%n",
                    seed,
                    formatPercents(run.minuteErrors()),
                    100 * run.largestRestoreStep(),
                    run.comfortViolationCount(),
                    run.deviceCountsByStartCount());
        }
        System.out.printf(
                "minutes %d: within 2%% %.1f%%, within 5%% %.1f%%, p95 %.2f%%, bias %.2f%%; reports: p95 %.2f%%, bias %.2f%% +- %.2f, coverage %.1f%%%n",
                minuteErrors.size(),
                getPercentWithin(minuteErrors, 0.02),
                getPercentWithin(minuteErrors, 0.05),
                getP95Percent(minuteErrors),
                100 * Stats.meanOf(minuteErrors),
                getP95Percent(reportErrors),
                100 * Stats.meanOf(reportErrors),
                100
                        * Stats.of(runs.stream().mapToDouble(run -> Stats.meanOf(run.reportErrors())))
                                .populationStandardDeviation()
                        / Math.sqrt(seedCount - 1),
                getPercentWithin(reportScores, 1.96));
    }

    /** Runs 15 daily events of 3 appliance hours under a program of at most 6 events of 2 hours. */
    private static void studySeason(LoopFleet fleet, int deviceCount) {
        var loop = new ClosedLoop(fleet, ClosedLoop.FOUR_REGIONS, deviceCount, 1);
        loop.putProgram(Program.newBuilder()
                .setMaxEventsPerSeason(6)
                .setMaxEventDurationMillis(1_200_000)
                .setMinRestMillis(7_200_000));
        List<LoopDevice> devices = loop.streamDevices().toList();
        var eventCounts = new int[devices.size()];
        var minuteErrors = new ArrayList<Double>();
        long longestMillis = 0;
        double targetWatts = 80.0 * deviceCount;
        for (int day = 1; day <= 15; day++) {
            loop.startNextDay(day);
            loop.runUntil(30);
            loop.submitEvent(loop.createSpec("E" + day, targetWatts, 120, 1920));
            loop.runUntil(2140);
            IntStream.range(5, 32)
                    .forEach(minute ->
                            minuteErrors.add(loop.getTrueShedWatts(60 * minute, 60 * minute + 60) / targetWatts - 1));
            System.out.printf(
                    "day %d: minute errors %% %s%n",
                    day, formatPercents(minuteErrors.subList(minuteErrors.size() - 27, minuteErrors.size())));
            for (int i = 0; i < eventCounts.length; i++) {
                eventCounts[i] += Math.min(1, devices.get(i).startCount);
                longestMillis = Math.max(longestMillis, devices.get(i).curtailedMillis);
            }
        }
        System.out.printf(
                "longest curtailment %d ms; minutes within 2%% %.1f%%, within 5%% %.1f%%%n",
                longestMillis, getPercentWithin(minuteErrors, 0.02), getPercentWithin(minuteErrors, 0.05));
        for (DeviceType type : DeviceType.ALL) {
            System.out.printf(
                    "%s, online devices by events: %s%n",
                    type.getExternalName(),
                    IntStream.range(0, eventCounts.length)
                            .filter(i -> devices.get(i).isOnline && fleet.drawDeviceType(1, i) == type)
                            .boxed()
                            .collect(Collectors.groupingBy(i -> eventCounts[i], TreeMap::new, Collectors.counting())));
        }
    }

    private static String formatPercents(List<Double> values) {
        return values.stream().map(value -> "%.1f".formatted(100 * value)).collect(Collectors.joining(" "));
    }

    private static double getPercentWithin(List<Double> values, double limit) {
        return 100.0 * values.stream().filter(value -> Math.abs(value) <= limit).count() / values.size();
    }

    private static double getP95Percent(List<Double> values) {
        return 100
                * Quantiles.percentiles()
                        .index(95)
                        .compute(values.stream().map(Math::abs).toList());
    }
}
