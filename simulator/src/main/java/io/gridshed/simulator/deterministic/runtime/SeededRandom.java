package io.gridshed.simulator.deterministic.runtime;

import io.gridshed.simulator.random.RandomStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The one source of randomness of a simulation. */
public final class SeededRandom implements RandomGenerator {
    private final RandomStream stream;

    public SeededRandom(long seed) {
        stream = new RandomStream(seed, 0, "deterministic simulation");
    }

    @Override
    public long nextLong() {
        return stream.nextLong();
    }

    public boolean drawBoolean(double probability) {
        return nextDouble() < probability;
    }

    /** Returns a value whose logarithm is uniform, so that every order of magnitude in the range is equally likely. */
    public long drawLogUniform(long minimum, long maximum) {
        return Math.round(minimum * StrictMath.pow((double) maximum / minimum, nextDouble()));
    }

    /** Returns 0 in a quarter of the calls, because one kind of fault can hide the effects of another. */
    public double drawRate(double maximum) {
        return drawBoolean(0.25) ? 0 : nextDouble(maximum);
    }

    public <T> T chooseItem(List<T> items) {
        return items.get(nextInt(items.size()));
    }

    public <T> List<T> shuffleItems(Collection<T> items) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, this);
        return shuffled;
    }
}
