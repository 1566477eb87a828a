package io.gridshed.dispatch.forecast;

import io.gridshed.dispatch.forecast.RobustRegression.Observation;
import io.gridshed.proto.forecast.TimeSeries;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.math3.linear.ArrayRealVector;
import org.apache.commons.math3.linear.RealVector;
import org.apache.commons.math3.stat.StatUtils;
import org.jspecify.annotations.Nullable;

/** One type's hourly load as a function of the local hour, the weekend and, optionally, the temperature. Immutable once fitted. */
final class HourlyRegression {
    private static final int HOURS_PER_DAY = 24;
    private static final double HALF_LIFE_DAYS = 14;
    /** With fewer days, the held-out errors say too little, and {@link #UNVALIDATED_ERROR_FRACTION} of the load is assumed. */
    private static final int MINIMUM_VALIDATED_DAY_COUNT = 4;

    private static final double UNVALIDATED_ERROR_FRACTION = 0.2;
    /** Observations replace the imported forecasts, so the error of those cannot be measured here. */
    private static final double TEMPERATURE_ERROR_CELSIUS = 1.2;

    /** A term that grows by 1 for each {@code scaleCelsius} by which the mean of the last {@code hourCount} hours passes the threshold. */
    private record Hinge(int hourCount, double thresholdCelsius, double scaleCelsius) {}

    /** A building follows the outdoor temperature with a delay, and its equipment saturates. */
    private static final List<Hinge> HINGES = List.of(
            new Hinge(1, 18, 10),
            new Hinge(4, 18, 10),
            new Hinge(4, 26, 10),
            new Hinge(4, 34, 10),
            new Hinge(24, 18, 10),
            new Hinge(1, 14, -10),
            new Hinge(4, 14, -10),
            new Hinge(4, 0, -10),
            new Hinge(24, 14, -10));

    // The features are a constant, an indicator of each hour, one of each weekend hour, and the hinges.
    private static final int FIRST_WEEKEND_INDEX = 1 + HOURS_PER_DAY;
    private static final int FIRST_HINGE_INDEX = FIRST_WEEKEND_INDEX + HOURS_PER_DAY;
    private static final int FEATURE_COUNT = FIRST_HINGE_INDEX + HINGES.size();
    private static final double CONSTANT_PENALTY = 1e-4;
    private static final double PENALTY = 0.01;
    private static final double WEEKEND_PENALTY = 1;

    /** A load ratio and its standard error. */
    record Prediction(double ratio, double errorRatio) {}

    private final @Nullable Temperatures temperatures;
    private final ZoneId zone;
    private final long hourMillis;
    private RealVector coefficients = new ArrayRealVector();
    /** By hour of the day. It is empty if too few days are known. */
    private double[] errorRatios = {};

    private HourlyRegression(@Nullable Temperatures temperatures, ZoneId zone, long hourMillis) {
        this.temperatures = temperatures;
        this.zone = zone;
        this.hourMillis = hourMillis;
    }

    /** Returns nothing unless each hour of the day has a load, and a temperature if {@code temperatures} is given. */
    static Optional<HourlyRegression> fitLoads(TimeSeries loads, @Nullable Temperatures temperatures, long hourMillis) {
        if (loads.getValuesCount() < HOURS_PER_DAY) {
            return Optional.empty();
        }
        var regression = new HourlyRegression(temperatures, ZoneId.of(loads.getTimeZone()), hourMillis);
        return regression.fitCoefficients(loads) ? Optional.of(regression) : Optional.empty();
    }

    boolean canPredict(long hourStartMillis) {
        return temperatures == null
                || temperatures.findCelsius(hourStartMillis + hourMillis / 2).isPresent();
    }

    Prediction predictHour(long hourStartMillis) {
        double ratio = Math.max(0, createFeatures(hourStartMillis, 0).dotProduct(coefficients));
        double weatherErrorRatio = createFeatures(hourStartMillis, TEMPERATURE_ERROR_CELSIUS / 2)
                .subtract(createFeatures(hourStartMillis, -TEMPERATURE_ERROR_CELSIUS / 2))
                .dotProduct(coefficients);
        return new Prediction(
                ratio,
                Math.hypot(
                        weatherErrorRatio,
                        errorRatios.length == 0
                                ? UNVALIDATED_ERROR_FRACTION * ratio
                                : errorRatios[getHourOfDay(hourStartMillis)]));
    }

    private boolean fitCoefficients(TimeSeries loads) {
        long newestMillis = loads.getTimeMillis(loads.getValuesCount() - 1);
        double dayMillis = (double) HOURS_PER_DAY * hourMillis;
        int[] indexes = IntStream.range(0, loads.getValuesCount())
                .filter(i -> newestMillis - loads.getTimeMillis(i) < LoadModel.HISTORY_DAY_COUNT * dayMillis
                        && canPredict(loads.getTimeMillis(i)))
                .toArray();
        int[] hoursOfDay = Arrays.stream(indexes)
                .map(i -> getHourOfDay(loads.getTimeMillis(i)))
                .toArray();
        if (Arrays.stream(hoursOfDay).distinct().count() < HOURS_PER_DAY) {
            return false;
        }
        var penalties = new double[FEATURE_COUNT];
        Arrays.fill(penalties, PENALTY);
        Arrays.fill(penalties, FIRST_WEEKEND_INDEX, FIRST_HINGE_INDEX, WEEKEND_PENALTY);
        penalties[0] = CONSTANT_PENALTY;
        var fit = RobustRegression.fitObservations(
                Arrays.stream(indexes)
                        .mapToObj(i -> new Observation(
                                createFeatures(loads.getTimeMillis(i), 0),
                                loads.getValues(i),
                                Math.pow(
                                        0.5,
                                        (double) (newestMillis - loads.getTimeMillis(i)) / dayMillis / HALF_LIFE_DAYS),
                                Math.floorDiv(getLocalHour(loads.getTimeMillis(i)), HOURS_PER_DAY)))
                        .toList(),
                penalties);
        coefficients = fit.coefficients();
        if (indexes.length >= MINIMUM_VALIDATED_DAY_COUNT * HOURS_PER_DAY) {
            errorRatios = IntStream.range(0, HOURS_PER_DAY)
                    .mapToDouble(hour -> estimateErrorRatio(fit.heldOutErrors(), hoursOfDay, hour))
                    .toArray();
        }
        return true;
    }

    /** Returns the deviation of the normal distribution whose P10 to P90 spans 80% of the errors in {@code hour} and its two neighbors. */
    private static double estimateErrorRatio(List<Double> errors, int[] hoursOfDay, int hour) {
        double[] magnitudes = IntStream.range(0, hoursOfDay.length)
                .filter(i -> Math.floorMod(hoursOfDay[i] - hour + 1, HOURS_PER_DAY) <= 2)
                .mapToDouble(i -> Math.abs(errors.get(i)))
                .toArray();
        return StatUtils.percentile(magnitudes, 80) / LoadModel.P90_STANDARD_ERRORS;
    }

    private RealVector createFeatures(long hourStartMillis, double offsetCelsius) {
        var features = new double[FEATURE_COUNT];
        int hourOfDay = getHourOfDay(hourStartMillis);
        DayOfWeek day = LocalDate.ofEpochDay(Math.floorDiv(getLocalHour(hourStartMillis), HOURS_PER_DAY))
                .getDayOfWeek();
        features[0] = 1;
        features[1 + hourOfDay] = 1;
        features[FIRST_WEEKEND_INDEX + hourOfDay] = day == DayOfWeek.SATURDAY || day == DayOfWeek.SUNDAY ? 1 : 0;
        for (int i = 0; temperatures != null && i < HINGES.size(); i++) {
            Hinge hinge = HINGES.get(i);
            double celsius = offsetCelsius
                    + temperatures.computeMeanCelsius(hourStartMillis + hourMillis / 2, hinge.hourCount(), hourMillis);
            features[FIRST_HINGE_INDEX + i] = Math.max(0, (celsius - hinge.thresholdCelsius()) / hinge.scaleCelsius());
        }
        return new ArrayRealVector(features, false);
    }

    private int getHourOfDay(long timeMillis) {
        return Math.floorMod(getLocalHour(timeMillis), HOURS_PER_DAY);
    }

    private long getLocalHour(long timeMillis) {
        return Math.floorDiv(timeMillis, hourMillis)
                + zone.getRules().getOffset(Instant.ofEpochMilli(timeMillis)).getTotalSeconds() / 3600;
    }
}
