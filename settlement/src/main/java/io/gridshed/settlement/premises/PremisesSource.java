package io.gridshed.settlement.premises;

import io.gridshed.settlement.readings.ReadingSource;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/** Reads the premises meters of a region as of an index of its readings log. Thread-safe. */
public interface PremisesSource {
    /** Returns the length of the shortest interval that a meter can have. Every other is a multiple of it. */
    int getIntervalSeconds();

    /**
     * Returns a source whose device {@code i} is the home {@code getHomeId.apply(i)}, or has no readings if that is empty. Its energy
     * is the import less the export of all its meters, and is missing if any of them is, or is {@linkplain ValueStatus#markShared shared}.
     * Its last change is the commit of a file.
     *
     * @param intervalSeconds a divisor of {@link #getIntervalSeconds}. A longer value is a long row.
     */
    ReadingSource createHomeSource(int intervalSeconds, IntFunction<String> getHomeId);

    /** Returns those of {@code homeIds} that have a shared reading from {@code startMillis} to {@code endMillis}. */
    Set<String> findSharedHomes(List<String> homeIds, long readingsIndex, long startMillis, long endMillis);
}
