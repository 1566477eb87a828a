package io.gridshed.simulator.dispatch;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.forecast.ForecastHour;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.appliance.ApplianceModel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Runs a fleet through a season of varying weather and two power outages, and forecasts each next day at 07:00 from its readings.
 * Each day's imported temperatures are off by a random offset until they are observed.
 */
final class ForecastStudy implements ReadingSource {
    private static final int TIME_FACTOR = 6;
    private static final long HOUR_MILLIS = 3_600_000 / TIME_FACTOR;
    private static final long ORIGIN_MILLIS = ClosedLoop.DEFAULT_ORIGIN_MILLIS;
    private static final int FORECAST_HOUR = 7;
    private static final int SCORED_HOUR_STEP = 3;
    private static final int DURATION_HOURS = 4;
    private static final int REPORT_SECONDS = 30;

    /** The day-ahead P50, against the preview at the event's start with the true weather. */
    final ForecastScore sustained = new ForecastScore();
    /** The day-ahead shed in an event's first hour if every device were commanded, against the true one. */
    final ForecastScore firstHour = new ForecastScore();

    private final LoopCell region;
    private final ApplianceModel model;
    private final SplittableRandom random;
    private final int hourCount;
    private final int[][] wattHoursByDevice;
    private final long[] counters;
    private final Map<Integer, ForecastHour> forecastsByHour = new HashMap<>();
    private final Map<Integer, Double> firstHourWattsByHour = new HashMap<>();

    ForecastStudy(LoopFleet fleet, int deviceCount, long seed, int dayCount) {
        LoopFleet season = fleet.withBehavior(Map.of(
                "time_factor",
                TIME_FACTOR,
                "start_hour",
                0,
                "weather",
                QuoteStudy.VARYING_WEATHER,
                "power_outages",
                List.of(
                        Map.of("start_hour", 2 * 24 + 13, "duration_h", 6),
                        Map.of("start_hour", 5 * 24 + 8, "duration_h", 12, "fraction", 0.5))));
        region = new ClosedLoop(season, ClosedLoop.ONE_REGION, deviceCount, seed).regions.get("north");
        model = season.createModel(seed, ORIGIN_MILLIS);
        random = new SplittableRandom(seed);
        hourCount = 24 * dayCount;
        wattHoursByDevice = new int[deviceCount][hourCount];
        counters = new long[deviceCount];
    }

    /**
     * Arguments: fleet ({@code physical} or a {@link FieldFleet} variant); device count; seed; the days before the first
     * forecast; the days that are forecast; the number of earlier events; the standard deviation of each weather forecast's offset.
     */
    public static void main(String[] arguments) {
        boolean isPhysical = arguments[0].equals("physical");
        LoopFleet fleet = isPhysical ? LoopFleet.PHYSICAL : FieldFleet.createVariant(arguments[0], 1);
        int deviceCount = Integer.parseInt(arguments[1]);
        long seed = Long.parseLong(arguments[2]);
        int firstDay = Integer.parseInt(arguments[3]);
        var study = new ForecastStudy(fleet, deviceCount, seed, firstDay + Integer.parseInt(arguments[4]) + 1);
        var events = new QuoteStudy(fleet, TIME_FACTOR, ClosedLoop.ONE_REGION);
        for (int day = 1; day <= Integer.parseInt(arguments[5]); day++) {
            events.runEarlierDay(QuoteStudy.Day.drawDay(seed - day), 4 * deviceCount);
        }
        events.addEarlierEvents(study.region);
        study.runSeason(firstDay, Double.parseDouble(arguments[6]));
        System.out.println("sustained: " + study.sustained);
        System.out.println("first hour: " + study.firstHour);
    }

    void runSeason(int firstDay, double weatherErrorCelsius) {
        int surveyedHour = 0;
        for (int hour = 1; hour < hourCount; hour++) {
            boolean isScored = hour >= 24 * firstDay && hour % SCORED_HOUR_STEP == 0;
            boolean isForecastDue = hour >= 24 * firstDay && hour % 24 == FORECAST_HOUR;
            if (isScored || isForecastDue) {
                region.reportAllDevices(toMillis(hour), REPORT_SECONDS);
            }
            recordReadings(hour);
            if (isScored) {
                scoreHour(hour);
            } else if (isForecastDue) {
                region.commitLoads(this, toMillis(surveyedHour), hour - surveyedHour);
                surveyedHour = hour;
                forecastNextDay(hour, weatherErrorCelsius * random.nextGaussian());
            }
        }
    }

    @Override
    public int getIntervalSeconds() {
        return (int) (HOUR_MILLIS / 1000);
    }

    @Override
    public ReadingBlock readBlock(ReadingQuery query) {
        var block = new ReadingBlock(query, getIntervalSeconds());
        int firstHour = (int) ((query.startMillis() - ORIGIN_MILLIS) / HOUR_MILLIS);
        int skippedCount = Math.max(0, -firstHour);
        for (int index = query.findNextDevice(0);
                index < query.endDeviceIndex();
                index = query.findNextDevice(index + 1)) {
            block.addReadings(
                    index,
                    skippedCount,
                    wattHoursByDevice[index],
                    firstHour + skippedCount,
                    block.getIntervalCount() - skippedCount,
                    0);
        }
        return block;
    }

    @Override
    public long getLastChangeIndex(long startMillis, long endMillis) {
        return 1;
    }

    private void recordReadings(int endHour) {
        for (int index = 0; index < counters.length; index++) {
            LoopDevice device = region.devices.get(index);
            device.advanceTo(toMillis(endHour));
            long counter = Math.round(device.appliance.getReportedWattHours());
            wattHoursByDevice[index][endHour - 1] = (int) (counter - counters[index]);
            counters[index] = counter;
        }
    }

    private void forecastNextDay(int hour, double offsetCelsius) {
        importWeather(hour, offsetCelsius);
        List<ForecastHour> hours = region.planner
                .forecastCapacity(createSpec(hour), toMillis(hour))
                .getHoursList();
        int midnightHour = hour - FORECAST_HOUR + 24;
        for (int later = midnightHour; later < midnightHour + 24; later += SCORED_HOUR_STEP) {
            forecastsByHour.put(later, hours.get(later - hour));
            firstHourWattsByHour.put(
                    later, getFirstHourWatts(region.planner.quoteCapacity(createSpec(later), toMillis(hour))));
        }
    }

    private void scoreHour(int hour) {
        importWeather(hour, 0);
        sustained.addActual(
                hour,
                region.planner
                        .quoteCapacity(createSpec(hour), toMillis(hour))
                        .getPlan()
                        .getSustainedCapacityWatts());
        firstHour.addActual(hour, measureFirstHourWatts(hour));
        ForecastHour forecast = forecastsByHour.get(hour);
        if (forecast != null) {
            sustained.addForecast(hour, forecast.getP10Watts(), forecast.getP50Watts(), forecast.getP90Watts());
            firstHour.addForecast(hour, Double.NaN, firstHourWattsByHour.get(hour), Double.NaN);
        }
    }

    /** The truth includes the few devices that an emergency holds out. */
    private static double getFirstHourWatts(CapacityQuote quote) {
        return quote.getHourlyCapacityWatts(0) * quote.getCandidateCount() / quote.getDispatchableCount();
    }

    /** Curtails a copy of each online appliance. */
    private double measureFirstHourWatts(int hour) {
        double wattHours = 0;
        for (int index = 0; index < counters.length; index++) {
            if (region.devices.get(index).isOnline) {
                Appliance copy = region.devices.get(index).appliance.copyState();
                copy.startCurtailment(
                        switch (region.state.getRegistry().getDeviceType(index)) {
                            case THERMOSTAT -> new Action.SetpointOffset(20);
                            case WATER_HEATER -> new Action.WaterHeaterShed();
                            case BATTERY -> new Action.BatteryDischarge(Integer.MAX_VALUE);
                            case EV_CHARGER -> new Action.ChargingLimit(0);
                        },
                        ComfortLimit.APPLIANCE_DEFAULT);
                copy.advanceTo(toMillis(hour + 1));
                wattHours += copy.getBaselineEnergyWattHours() - copy.getEnergyWattHours();
            }
        }
        return wattHours * TIME_FACTOR;
    }

    private void importWeather(int hour, double errorCelsius) {
        region.importWeather(
                ORIGIN_MILLIS,
                hour + 60,
                timeMillis -> model.getOutdoorCelsius(timeMillis) + (timeMillis > toMillis(hour) ? errorCelsius : 0));
    }

    private static EventSpec createSpec(int hour) {
        return EventSpec.newBuilder()
                .setPriority(90)
                .setStartMillis(toMillis(hour))
                .setEndMillis(toMillis(hour + DURATION_HOURS))
                .build();
    }

    private static long toMillis(int hour) {
        return ORIGIN_MILLIS + hour * HOUR_MILLIS;
    }
}
