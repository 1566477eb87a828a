package io.gridshed.cell.control;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.client.config.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Decides what the times of other sites say about the time with which a cell has started. */
final class SiteComparison {
    /** Two sites agree if both can be within the maximum skew of real time. */
    private static final long TOLERANCE_MILLIS = 2 * ControlTiming.MAX_SERVER_SKEW.toMillis();

    private SiteComparison() {}

    sealed interface Outcome {}

    /** @param isConfirmed whether the center, or a majority of the sites, agrees */
    record Uncontradicted(boolean isConfirmed) implements Outcome {}

    /** More sites agree on {@code timeMillis} than on any other time. */
    record Outvoted(long timeMillis) implements Outcome {}

    /** Two different times have equally many sites. */
    record Tied() implements Outcome {}

    /**
     * @param wallMillis the median of the cell's wall clocks. It counts as a site if it has left {@code regionMillis}, as
     *     it does when the hosts' clocks are repaired.
     * @param siteTimes by site, for the other sites that answered
     * @param siteCount of the sites that were asked, and this cell
     */
    static Outcome compareTimes(long regionMillis, long wallMillis, Map<String, Long> siteTimes, int siteCount) {
        long supporterCount = countAgreeing(List.copyOf(siteTimes.values()), regionMillis);
        Long centerMillis = siteTimes.get(ClusterConfig.CENTER);
        var uncontradicted = new Uncontradicted((centerMillis != null && areAgreeing(centerMillis, regionMillis))
                || 2 * (supporterCount + 1) > siteCount);
        if (supporterCount == siteTimes.size()) {
            return uncontradicted;
        }
        List<Long> times = new ArrayList<>(siteTimes.values());
        times.add(regionMillis);
        if (!areAgreeing(wallMillis, regionMillis)) {
            times.add(wallMillis);
        }
        long maxCount = times.stream()
                .mapToLong(time -> countAgreeing(times, time))
                .max()
                .orElseThrow();
        List<Long> winners = times.stream()
                .filter(time -> countAgreeing(times, time) == maxCount)
                .sorted()
                .toList();
        if (!areAgreeing(winners.getFirst(), winners.getLast())) {
            return new Tied();
        }
        long winnerMillis = winners.get(winners.size() / 2);
        return areAgreeing(winnerMillis, regionMillis) ? uncontradicted : new Outvoted(winnerMillis);
    }

    private static long countAgreeing(List<Long> times, long timeMillis) {
        return times.stream().filter(other -> areAgreeing(other, timeMillis)).count();
    }

    private static boolean areAgreeing(long firstMillis, long secondMillis) {
        return Math.abs(firstMillis - secondMillis) <= TOLERANCE_MILLIS;
    }
}
