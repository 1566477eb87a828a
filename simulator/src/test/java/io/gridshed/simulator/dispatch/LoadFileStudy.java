package io.gridshed.simulator.dispatch;

import static io.gridshed.dispatch.forecast.LoadModel.P90_STANDARD_ERRORS;

import io.gridshed.dispatch.forecast.LoadModel;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.protocol.message.DeviceType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;

/** Forecasts the total of a file of hourly cooling loads, each day at 07:00 for the next day. */
final class LoadFileStudy {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int FIRST_FORECAST_HOUR = 14 * 24 + 7;
    /** The file has no ratings, so its highest total is taken as this load ratio. */
    private static final double PEAK_RATIO = 0.7;

    private LoadFileStudy() {}

    /**
     * Arguments: a readings file that begins at a midnight and has no gaps; a file with {@code interval_start} and
     * {@code temperature_c}; their time zone; the standard deviation of each weather forecast's offset; the seed.
     */
    public static void main(String[] arguments) throws IOException {
        NavigableMap<Long, Double> loads = sumByTime(Path.of(arguments[0]), "energy_wh");
        double peakWattHours = Collections.max(loads.values());
        loads.replaceAll((_, wattHours) -> PEAK_RATIO * wattHours / peakWattHours);
        NavigableMap<Long, Double> temperatures = sumByTime(Path.of(arguments[1]), "temperature_c");
        var random = new SplittableRandom(Long.parseLong(arguments[4]));
        var score = new ForecastScore();
        loads.forEach(
                (timeMillis, ratio) -> score.addActual((int) ((timeMillis - loads.firstKey()) / HOUR_MILLIS), ratio));
        for (int hour = FIRST_FORECAST_HOUR; hour + 41 <= loads.size(); hour += 24) {
            long nowMillis = loads.firstKey() + hour * HOUR_MILLIS;
            double errorCelsius = Double.parseDouble(arguments[3]) * random.nextGaussian();
            var history = TimeSeries.newBuilder().setTimeZone(arguments[2]);
            loads.headMap(nowMillis)
                    .forEach((timeMillis, ratio) ->
                            history.addTimeMillis(timeMillis).addValues(ratio.floatValue()));
            var weather = TimeSeries.newBuilder();
            temperatures.forEach((timeMillis, celsius) -> weather.addTimeMillis(timeMillis + HOUR_MILLIS / 2)
                    .addValues((float) (celsius + (timeMillis < nowMillis ? 0 : errorCelsius))));
            LoadModel model =
                    LoadModel.fitModel(DeviceType.THERMOSTAT, history.build(), weather.build(), HOUR_MILLIS, null);
            for (int later = hour + 17; later < hour + 41; later++) {
                long middleMillis = loads.firstKey() + later * HOUR_MILLIS + HOUR_MILLIS / 2;
                DoubleUnaryOperator predictRatio = standardErrors -> model.createForecast(
                                nowMillis - HOUR_MILLIS / 2,
                                loads.lowerEntry(nowMillis).getValue(),
                                standardErrors)
                        .getLoadRatio(middleMillis);
                score.addForecast(
                        later,
                        predictRatio.applyAsDouble(-P90_STANDARD_ERRORS),
                        predictRatio.applyAsDouble(0),
                        predictRatio.applyAsDouble(P90_STANDARD_ERRORS));
            }
        }
        System.out.println(score);
    }

    private static NavigableMap<Long, Double> sumByTime(Path file, String columnName) throws IOException {
        var sums = new TreeMap<Long, Double>();
        try (CsvReader reader = CsvReader.openReader(file, List.of("interval_start", columnName))) {
            Column time = reader.getColumn("interval_start");
            Column value = reader.getColumn(columnName);
            while (reader.nextRow()) {
                sums.merge(time.getInstant(null).toEpochMilli(), value.getDouble(), Double::sum);
            }
        }
        return sums;
    }
}
