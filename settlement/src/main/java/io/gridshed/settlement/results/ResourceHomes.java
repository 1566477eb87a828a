package io.gridshed.settlement.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.proto.results.TimeRange;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Optional;

/** The homes of a market resource that one region measures. They are known by their hashes, so that 8M fit in one message. */
public final class ResourceHomes {
    private final Long2ObjectMap<List<TimeRange>> excludedTimesByHash = new Long2ObjectOpenHashMap<>();

    public static long hashHomeId(String homeId) {
        return Hashing.sha256().hashString(homeId, UTF_8).asLong();
    }

    /** @param excludedTimes those in which another region measures the homes' revenue meters */
    public void addHomes(List<Long> homeHashes, List<TimeRange> excludedTimes) {
        homeHashes.forEach(hash -> excludedTimesByHash.put(hash.longValue(), excludedTimes));
    }

    /** Returns nothing for a home outside the resource. */
    Optional<List<TimeRange>> findExcludedTimes(String homeId) {
        return Optional.ofNullable(excludedTimesByHash.get(hashHomeId(homeId)));
    }

    boolean containsHome(String homeId) {
        return findExcludedTimes(homeId).isPresent();
    }
}
