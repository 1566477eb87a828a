package io.gridshed.dispatch.forecast;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.gridshed.dispatch.forecast.HourlyRegression.Prediction;
import io.gridshed.dispatch.plan.LoadForecast;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.protocol.message.DeviceType;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Forecasts the uncurtailed load of one device type. It is a function of the committed loads and temperatures. Thread-safe. */
public final class LoadModel {
    public static final int HISTORY_DAY_COUNT = 56;
    public static final double P90_STANDARD_ERRORS = 1.2816;

    /** The difference between the present load and the regression decays with this time constant. */
    private static final double DEVIATION_HOURS = 6;
    /** A history that ended earlier describes another season. */
    private static final int MAXIMUM_AGE_HOURS = 14 * 24;
    /** The standard error of the present load as a forecast of a distant hour, as a share of it. */
    private static final double CONSTANT_ERROR_FRACTION = 0.5;

    private static final int CACHED_HOUR_COUNT = 256;

    private final TimeSeries loads;
    private final TimeSeries temperatures;
    private final long hourMillis;
    /** A charging battery can shed its charging power, and then discharge. */
    private final double maximumRatio;

    private final boolean isFitted;
    private final LoadingCache<Long, Prediction> predictionsByStartMillis;

    private LoadModel(DeviceType type, TimeSeries loads, TimeSeries temperatures, long hourMillis) {
        this.loads = loads;
        this.temperatures = temperatures;
        this.hourMillis = hourMillis;
        maximumRatio = type == DeviceType.BATTERY ? Double.POSITIVE_INFINITY : 1;
        Optional<HourlyRegression> calendar = HourlyRegression.fitLoads(loads, null, hourMillis);
        // The other types follow habits. A fit would take their daily pattern for an effect of the temperature.
        Optional<HourlyRegression> weather = type == DeviceType.THERMOSTAT
                ? HourlyRegression.fitLoads(loads, new Temperatures(temperatures), hourMillis)
                : Optional.empty();
        isFitted = calendar.isPresent();
        predictionsByStartMillis = CacheBuilder.newBuilder()
                .maximumSize(CACHED_HOUR_COUNT)
                .build(CacheLoader.from(
                        (Long startMillis) -> weather.filter(regression -> regression.canPredict(startMillis))
                                .orElseGet(calendar::orElseThrow)
                                .predictHour(startMillis)));
    }

    /**
     * Returns the model of these series, which is {@code previous} if that rests on the same ones.
     *
     * @param hourMillis the length of an appliance hour
     */
    public static LoadModel fitModel(
            DeviceType type, TimeSeries loads, TimeSeries temperatures, long hourMillis, @Nullable LoadModel previous) {
        return previous != null && previous.hasSeries(loads, temperatures)
                ? previous
                : new LoadModel(type, loads, temperatures, hourMillis);
    }

    public boolean hasSeries(TimeSeries otherLoads, TimeSeries otherTemperatures) {
        return loads.equals(otherLoads) && temperatures.equals(otherTemperatures);
    }

    /** Returns whether recent readings cover each hour of the day. Otherwise the forecast is the present load. */
    public boolean hasHistory(long nowMillis) {
        return isFitted && nowMillis - loads.getTimeMillis(loads.getValuesCount() - 1) < MAXIMUM_AGE_HOURS * hourMillis;
    }

    /**
     * Returns the forecast that starts from {@code presentRatio} at {@code nowMillis}.
     *
     * @param standardErrors how far above the median it is
     */
    public LoadForecast createForecast(long nowMillis, double presentRatio, double standardErrors) {
        boolean hasHistory = hasHistory(nowMillis);
        double deviationRatio = hasHistory ? presentRatio - interpolateHours(nowMillis, Prediction::ratio) : 0;
        return timeMillis -> {
            double retainedFraction =
                    Math.exp(-(double) Math.max(0, timeMillis - nowMillis) / hourMillis / DEVIATION_HOURS);
            double ratio = hasHistory ? interpolateHours(timeMillis, Prediction::ratio) : presentRatio;
            double errorRatio = hasHistory
                    ? interpolateHours(timeMillis, Prediction::errorRatio)
                    : CONSTANT_ERROR_FRACTION * presentRatio;
            return Math.clamp(
                    ratio
                            + retainedFraction * deviationRatio
                            + standardErrors * errorRatio * Math.sqrt(1 - retainedFraction * retainedFraction),
                    0,
                    maximumRatio);
        };
    }

    /** Interpolates linearly between the middles of two hours. */
    private double interpolateHours(long timeMillis, ToDoubleFunction<Prediction> getValue) {
        long offsetMillis = Math.floorMod(timeMillis - hourMillis / 2, hourMillis);
        long startMillis = timeMillis - hourMillis / 2 - offsetMillis;
        double fraction = (double) offsetMillis / hourMillis;
        return (1 - fraction) * getValue.applyAsDouble(predictionsByStartMillis.getUnchecked(startMillis))
                + fraction * getValue.applyAsDouble(predictionsByStartMillis.getUnchecked(startMillis + hourMillis));
    }
}
