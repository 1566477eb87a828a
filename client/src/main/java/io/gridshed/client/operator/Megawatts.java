package io.gridshed.client.operator;

import java.util.Collection;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds figures in megawatts, which the API rounds to a watt. */
public final class Megawatts {
    private static final double WATTS_PER_MW = 1e6;

    private Megawatts() {}

    public static double addValues(double firstMw, double secondMw) {
        return Math.round((firstMw + secondMw) * WATTS_PER_MW) / WATTS_PER_MW;
    }

    /** Returns null if no item has a value. */
    public static <T> @Nullable Double sumPresentValues(
            Collection<T> items, Function<T, @Nullable Double> getMegawatts) {
        return items.stream()
                .flatMap(item -> Stream.ofNullable(getMegawatts.apply(item)))
                .reduce(Megawatts::addValues)
                .orElse(null);
    }

    public static <T> double sumValues(Collection<T> items, ToDoubleFunction<T> getMegawatts) {
        return items.stream().mapToDouble(getMegawatts).reduce(0, Megawatts::addValues);
    }
}
