package io.gridshed.simulator.dispatch;

import java.util.HashMap;
import java.util.Map;

/** The errors of an hourly forecast, beside those of the actual value 24 hours earlier. */
final class ForecastScore {
    private final Map<Integer, Double> actualsByHour = new HashMap<>();
    private int hourCount;
    private int coveredCount;
    private double actualSum;
    private double forecastSum;
    private double errorSum;

    private double baselineErrorSum;

    void addActual(int hour, double actual) {
        actualsByHour.put(hour, actual);
    }

    /** Needs the actual values of {@code hour} and of the day before. */
    void addForecast(int hour, double p10, double p50, double p90) {
        double actual = actualsByHour.get(hour);
        hourCount++;
        coveredCount += p10 <= actual && actual <= p90 ? 1 : 0;
        actualSum += actual;
        forecastSum += p50;
        errorSum += Math.abs(p50 - actual);

        baselineErrorSum += Math.abs(actualsByHour.get(hour - 24) - actual);
    }

    /** Returns the mean absolute error, relative to the mean actual value. */
    double getErrorFraction() {
        return errorSum / actualSum;
    }

    double getBaselineErrorFraction() {
        return baselineErrorSum / actualSum;
    }

    @Override
    public String toString() {
        return "hour_count=%d error_percent=%.1f baseline_error_percent=%.1f bias_percent=%.1f within_p10_p90_percent=%.0f"
                .formatted(
                        hourCount,
                        100 * getErrorFraction(),
                        100 * getBaselineErrorFraction(),
                        100 * (forecastSum / actualSum - 1),
                        100.0 * coveredCount / hourCount);
    }
}
