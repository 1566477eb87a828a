package io.gridshed.core.verification;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Sums over the controls of one stratum, for each interval of the window and the rebound period. A treated device's
 * baseline is its profile times {@code readingSums[t] / profileSums[t]}.
 *
 * @param reportingCount the number of controls with a usable reading in the window
 * @param profileSums in units of 1/2520 Wh; without profiles, the number of controls with that reading
 */
public record ControlSums(StratumKey key, long reportingCount, long[] readingSums, long[] profileSums) {
    /** Adds the sums of equal strata, and orders the result by stratum. Integer sums make the order irrelevant. */
    public static List<ControlSums> mergeSums(Collection<ControlSums> first, Collection<ControlSums> second) {
        Map<StratumKey, ControlSums> merged = new TreeMap<>();
        first.forEach(sums -> merged.merge(sums.key, sums, ControlSums::addSums));
        second.forEach(sums -> merged.merge(sums.key, sums, ControlSums::addSums));
        return List.copyOf(merged.values());
    }

    /** Returns the SHA-256 of the reporting count and each pair of sums, as little-endian 64-bit integers. */
    public String computeHash() {
        Hasher hasher = Hashing.sha256().newHasher().putLong(reportingCount);
        for (int position = 0; position < readingSums.length; position++) {
            hasher.putLong(readingSums[position]).putLong(profileSums[position]);
        }
        return hasher.hash().toString();
    }

    private ControlSums addSums(ControlSums other) {
        return new ControlSums(
                key,
                reportingCount + other.reportingCount,
                addArrays(readingSums, other.readingSums),
                addArrays(profileSums, other.profileSums));
    }

    private static long[] addArrays(long[] first, long[] second) {
        return IntStream.range(0, first.length)
                .mapToLong(index -> Math.addExact(first[index], second[index]))
                .toArray();
    }
}
