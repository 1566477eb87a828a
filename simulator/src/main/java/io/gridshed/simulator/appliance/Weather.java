package io.gridshed.simulator.appliance;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.simulator.fleet.settings.Distribution;
import io.gridshed.simulator.random.RandomStream;
import java.util.Arrays;

/** The outdoor temperature of one fleet: half cosines between each day's low at 04:00 and its high at 16:00. Immutable. */
public final class Weather {
    private static final double LOW_HOUR = 4;
    private static final int REPETITION_DAY_COUNT = 365;

    /** The scenario key {@code behavior.weather}. Each value is drawn once per appliance day. */
    public record Settings(Distribution highCelsius, Distribution rangeCelsius) {
        private static final Distribution DEFAULT_HIGH_CELSIUS = Distribution.ofConstant(37);
        private static final Distribution DEFAULT_RANGE_CELSIUS = Distribution.ofConstant(12);
        static final Settings DEFAULT = new Settings(DEFAULT_HIGH_CELSIUS, DEFAULT_RANGE_CELSIUS);

        public Settings {
            highCelsius = requireNonNullElse(highCelsius, DEFAULT_HIGH_CELSIUS);
            rangeCelsius = requireNonNullElse(rangeCelsius, DEFAULT_RANGE_CELSIUS);
        }
    }

    /** Each day's low, and then its high. */
    private final double[] extremeCelsius = new double[2 * REPETITION_DAY_COUNT];

    Weather(Settings settings, long seed) {
        Arrays.setAll(extremeCelsius, index -> {
            var random = new RandomStream(seed, index / 2, "weather");
            double highCelsius = settings.highCelsius().drawValue(random);
            return index % 2 == 1
                    ? highCelsius
                    : highCelsius - settings.rangeCelsius().drawValue(random);
        });
    }

    /** @param hour a value of {@link ApplianceClock#getHour} */
    double getOutdoorCelsius(double hour) {
        double position = (hour - LOW_HOUR) / 12;
        long index = (long) Math.floor(position);
        double fromCelsius = extremeCelsius[Math.floorMod(index, extremeCelsius.length)];
        double toCelsius = extremeCelsius[Math.floorMod(index + 1, extremeCelsius.length)];
        return (fromCelsius + toCelsius + (fromCelsius - toCelsius) * Math.cos((position - (double) index) * Math.PI))
                / 2;
    }
}
