package io.gridshed.simulator.dispatch;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.random.RandomStream;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs a 4-hour emergency on each day of a season. Days differ in appliances, weather, start and duration limit. */
final class QuoteStudy {
    static final Map<String, Object> VARYING_WEATHER =
            Map.of("high_celsius", List.of(31, 40), "range_celsius", List.of(8, 14));
    /** The standard deviation of the offset between a day's imported forecast and its weather. */
    static final double WEATHER_ERROR_CELSIUS = 1.2;

    private static final int READING_HOUR_COUNT = 14 * 24;
    private static final int START_SECONDS = 30;
    private static final int EVENT_MINUTES = 240;
    private static final int INTERVAL_MINUTES = 15;
    /** Slow appliances have this long to reach the target. */
    private static final int SETTLING_MINUTES = 10;

    private static final int RESTORE_MINUTES = 20;
    private static final int REBOUND_MINUTES = 180;
    private static final double TOLERANCE_FRACTION = 0.05;
    private static final int HISTORY_DAY_COUNT = 10;
    private static final int EARLIER_DAY_COUNT = 3;
    private static final int EARLIER_DEVICE_COUNT = 100_000;
    private static final double EARLIER_QUOTE_RATIO = 0.6;
    private static final double BRACKET_RATIO = 0.4;
    private static final String EVENT_ID = "emergency";

    /** @param limitHours 0 for no duration limit */
    record Day(long seed, double highCelsius, double rangeCelsius, int startHour, int limitHours) {
        static Day drawDay(long seed) {
            var random = new RandomStream(seed, 0, "day");
            return new Day(
                    seed,
                    random.nextDouble(31, 40),
                    random.nextDouble(8, 14),
                    random.nextInt(14, 19),
                    random.nextInt(5));
        }
    }

    /**
     * @param shedRatios the true shed in each interval, relative to the target
     * @param alarmMinutes the time from the start to the first alarm {@code unsustainable}, or -1
     */
    record Outcome(double quotedWatts, List<Double> shedRatios, int alarmMinutes) {
        boolean isHeld() {
            return shedRatios.stream().allMatch(ratio -> Math.abs(ratio - 1) <= TOLERANCE_FRACTION);
        }

        /** Returns the time from the start to the interval from which the shed stays too low, or -1. */
        int findShortfallMinutes() {
            int index = shedRatios.size();
            while (index > 0 && shedRatios.get(index - 1) < 1 - TOLERANCE_FRACTION) {
                index--;
            }
            return index == shedRatios.size() ? -1 : index * INTERVAL_MINUTES;
        }
    }

    private final LoopFleet fleet;
    private final int timeFactor;
    private final Map<String, Double> regionFractions;
    private final ListMultimap<String, ControllerState> historyByRegion = ArrayListMultimap.create();

    /** @param timeFactor divides 6 */
    QuoteStudy(LoopFleet fleet, int timeFactor, Map<String, Double> regionFractions) {
        this.fleet = fleet;
        this.timeFactor = timeFactor;
        this.regionFractions = regionFractions;
    }

    /**
     * Prints one line per run. Arguments: fleet ({@code physical} or a {@link FieldFleet} variant); time factor; device count;
     * first and last seed; the steps of each day's bisection for the highest target that holds.
     */
    public static void main(String[] arguments) {
        var study = new QuoteStudy(
                arguments[0].equals("physical") ? LoopFleet.PHYSICAL : FieldFleet.createVariant(arguments[0], 1),
                Integer.parseInt(arguments[1]),
                ClosedLoop.TWO_REGIONS);
        int deviceCount = Integer.parseInt(arguments[2]);
        long firstSeed = Long.parseLong(arguments[3]);
        for (long seed = firstSeed - EARLIER_DAY_COUNT; seed < firstSeed; seed++) {
            study.runEarlierDay(Day.drawDay(seed), EARLIER_DEVICE_COUNT);
        }
        for (long seed = firstSeed; seed <= Long.parseLong(arguments[4]); seed++) {
            study.studyDay(Day.drawDay(seed), deviceCount, Integer.parseInt(arguments[5]));
        }
    }

    private void studyDay(Day day, int deviceCount, int bisectionCount) {
        ListMultimap<String, ControllerState> learned = ArrayListMultimap.create();
        boolean isQuoteHeld = printOutcome(day, 1, runDay(day, deviceCount, 1, loop -> recordHistory(loop, learned)));
        double lowRatio = isQuoteHeld ? 1 : 1 - BRACKET_RATIO;
        double widthRatio = BRACKET_RATIO;
        boolean isBracketed = !isQuoteHeld;
        for (int step = 0; step < bisectionCount || (bisectionCount > 0 && !isBracketed); step++) {
            widthRatio /= step < bisectionCount ? 2 : 1;
            double ratio = lowRatio + widthRatio;
            if (printOutcome(day, ratio, runDay(day, deviceCount, ratio, _ -> {}))) {
                lowRatio = ratio;
            } else {
                isBracketed = true;
            }
        }
        historyByRegion.putAll(learned);
    }

    private static boolean printOutcome(Day day, double quoteRatio, Outcome outcome) {
        System.out.printf(
                "seed=%d high_celsius=%.1f start_hour=%d limit_hours=%d quote_mw=%.2f target_ratio=%.3f is_held=%s shortfall_minute=%d alarm_minute=%d shed_percents=%s%n",
                day.seed(),
                day.highCelsius(),
                day.startHour(),
                day.limitHours(),
                outcome.quotedWatts() / 1e6,
                quoteRatio,
                outcome.isHeld(),
                outcome.findShortfallMinutes(),
                outcome.alarmMinutes(),
                outcome.shedRatios().stream()
                        .map(ratio -> "%.1f".formatted(100 * ratio))
                        .collect(Collectors.joining(",")));
        return outcome.isHeld();
    }

    /** Runs an event below the day's quote through its rebound. Later days know its measurements. */
    void runEarlierDay(Day day, int deviceCount) {
        var _ = runDay(day, deviceCount, EARLIER_QUOTE_RATIO, loop -> {
            loop.runUntil(toLoopSeconds(EVENT_MINUTES + RESTORE_MINUTES + REBOUND_MINUTES));
            recordHistory(loop, historyByRegion);
        });
    }

    private static void recordHistory(ClosedLoop loop, ListMultimap<String, ControllerState> history) {
        loop.regions.forEach(
                (name, region) -> history.put(name, region.getEvent(EVENT_ID).controllerState()));
    }

    /** Runs an event at {@code quoteRatio} times the day's quote, and calls {@code handleEnd} at its end. */
    Outcome runDay(Day day, int deviceCount, double quoteRatio, Consumer<ClosedLoop> handleEnd) {
        ClosedLoop loop = createLoop(day, deviceCount);
        EventSpec.Builder spec = loop.createSpec(EVENT_ID, 1, START_SECONDS, toLoopSeconds(EVENT_MINUTES))
                .setRestoreWindowMillis(toMillis(RESTORE_MINUTES))
                .setPriority(90);
        double quotedWatts = loop.quoteCapacity(spec.build()).values().stream()
                .mapToDouble(quote -> quote.getPlan().getSustainedCapacityWatts())
                .sum();
        double targetWatts = quoteRatio * quotedWatts;
        loop.submitEvent(spec.setTargetWatts(Math.round(targetWatts)));
        loop.runUntil(toLoopSeconds(EVENT_MINUTES) + 1);
        List<Double> shedRatios = IntStream.iterate(
                        0, minute -> minute < EVENT_MINUTES, minute -> minute + INTERVAL_MINUTES)
                .mapToObj(minute -> loop.getTrueShedWatts(
                                toLoopSeconds(Math.max(minute, SETTLING_MINUTES)),
                                toLoopSeconds(minute + INTERVAL_MINUTES))
                        / targetWatts)
                .toList();
        int alarmMinutes = loop.regions.values().stream()
                .flatMap(region -> region.getEvent(EVENT_ID).rounds().stream())
                .filter(round ->
                        round.measurement().getAlarmsList().contains(DispatchAlarm.DISPATCH_ALARM_UNSUSTAINABLE))
                .mapToInt(round -> (int) ((round.measurement().getTimeMillis() - spec.getStartMillis()) / toMillis(1)))
                .min()
                .orElse(-1);
        handleEnd.accept(loop);
        return new Outcome(quotedWatts, shedRatios, alarmMinutes);
    }

    private ClosedLoop createLoop(Day day, int deviceCount) {
        LoopFleet timed = fleet.withBehavior(
                Map.of("time_factor", timeFactor, "start_hour", day.startHour() - START_SECONDS * timeFactor / 3600.0));
        LoopFleet today = timed.withBehavior(
                Map.of("weather", Map.of("high_celsius", day.highCelsius(), "range_celsius", day.rangeCelsius())));
        long midnightMillis = ClosedLoop.DEFAULT_ORIGIN_MILLIS + day.seed() * ClosedLoop.DAY_MILLIS;
        long originMillis = midnightMillis + toMillis(60 * day.startHour());
        var loop = new ClosedLoop(today, regionFractions, deviceCount, day.seed(), originMillis);
        ApplianceModel earlier =
                timed.withBehavior(Map.of("weather", VARYING_WEATHER)).createModel(day.seed(), originMillis);
        ApplianceModel present = today.createModel(day.seed(), originMillis);
        double errorCelsius = WEATHER_ERROR_CELSIUS * new RandomStream(day.seed(), 0, "weather error").nextGaussian();
        long readingsStartMillis = midnightMillis - toMillis(60 * READING_HOUR_COUNT);
        loop.regions.values().forEach(region -> {
            addEarlierEvents(region);
            region.presenceRoundCount = 10;
            region.qualifyMeters();
            region.commitLoads(earlier, readingsStartMillis, READING_HOUR_COUNT);
            region.importWeather(
                    readingsStartMillis,
                    READING_HOUR_COUNT + 48,
                    timeMillis -> timeMillis < midnightMillis
                            ? earlier.getOutdoorCelsius(timeMillis)
                            : present.getOutdoorCelsius(timeMillis) + errorCelsius);
        });
        loop.putProgram(Program.newBuilder().setMaxEventDurationMillis(toMillis(60 * day.limitHours())));
        loop.runUntil(START_SECONDS);
        return loop;
    }

    void addEarlierEvents(LoopCell region) {
        List<ControllerState> history = historyByRegion.get(region.name);
        history.subList(Math.max(0, history.size() - HISTORY_DAY_COUNT), history.size())
                .forEach(region::addEarlierEvent);
    }

    private long toMillis(int applianceMinutes) {
        return applianceMinutes * 60_000L / timeFactor;
    }

    private int toLoopSeconds(int eventMinute) {
        return START_SECONDS + eventMinute * 60 / timeFactor;
    }
}
