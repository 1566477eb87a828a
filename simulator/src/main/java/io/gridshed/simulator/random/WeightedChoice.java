package io.gridshed.simulator.random;

import com.google.common.base.Preconditions;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Maps a uniform value to one of several items, in proportion to their weights. Immutable. */
public final class WeightedChoice<T> {
    private final List<T> items;
    private final double[] cumulativeWeights;

    public WeightedChoice(List<T> candidates, ToDoubleFunction<T> weightOf) {
        items = candidates.stream()
                .filter(item -> weightOf.applyAsDouble(item) > 0)
                .toList();
        Preconditions.checkArgument(!items.isEmpty(), "No item has a positive weight");
        cumulativeWeights = items.stream().mapToDouble(weightOf).toArray();
        for (int index = 1; index < cumulativeWeights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    /** @param uniform a value in [0, 1) */
    public T chooseItem(double uniform) {
        int last = cumulativeWeights.length - 1;
        int result = Arrays.binarySearch(cumulativeWeights, uniform * cumulativeWeights[last]);
        return items.get(Math.min(last, result >= 0 ? result + 1 : -result - 1));
    }
}
