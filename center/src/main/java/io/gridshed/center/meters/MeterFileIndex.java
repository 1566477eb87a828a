package io.gridshed.center.meters;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.proto.premises.MeterPeriod;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Optional;
import java.util.stream.Stream;

/** The periods that a meter file states, as hashes, so that the file need not be held. Not thread-safe. */
final class MeterFileIndex {
    /** From the hash of a meter and start to that of the whole period. */
    private final Long2IntMap periodHashes = new Long2IntOpenHashMap();

    // From the hash of a home and a time to that of the meter.
    private final Long2IntMap meterHashesByStart = new Long2IntOpenHashMap();
    private final Long2IntMap meterHashesByEnd = new Long2IntOpenHashMap();

    void addPeriod(MeterPeriod period) {
        periodHashes.put(computeStartHash(period), period.hashCode());
        int meterHash = period.getMeterId().hashCode();
        if (period.getStartMillis() > 0) {
            meterHashesByStart.put(computeHash(period.getStartMillis() + " " + period.getHomeId()), meterHash);
        }
        if (period.getEndMillis() < Long.MAX_VALUE) {
            meterHashesByEnd.put(computeHash(period.getEndMillis() + " " + period.getHomeId()), meterHash);
        }
    }

    /** Returns whether a row has the meter and the start of {@code period}. */
    boolean hasStart(MeterPeriod period) {
        return periodHashes.containsKey(computeStartHash(period));
    }

    boolean hasPeriod(MeterPeriod period) {
        return hasStart(period) && periodHashes.get(computeStartHash(period)) == period.hashCode();
    }

    /** Returns the row that repeats {@code stored}, with its end or without one. */
    Optional<MeterPeriod> findRepetition(MeterPeriod stored) {
        return Stream.of(stored, stored.toBuilder().setEndMillis(Long.MAX_VALUE).build())
                .filter(this::hasPeriod)
                .findFirst();
    }

    /** Returns whether another meter's row for the home of {@code period} starts at {@code timeMillis}. */
    boolean hasOtherStart(MeterPeriod period, long timeMillis) {
        return hasOtherMeter(meterHashesByStart, period, timeMillis);
    }

    /** Returns whether another meter's row for the home of {@code period} ends at {@code timeMillis}. */
    boolean hasOtherEnd(MeterPeriod period, long timeMillis) {
        return hasOtherMeter(meterHashesByEnd, period, timeMillis);
    }

    static long computeHash(String text) {
        return Hashing.farmHashFingerprint64().hashBytes(text.getBytes(UTF_8)).asLong();
    }

    private static boolean hasOtherMeter(Long2IntMap meterHashes, MeterPeriod period, long timeMillis) {
        int meterHash = period.getMeterId().hashCode();
        return meterHashes.getOrDefault(computeHash(timeMillis + " " + period.getHomeId()), meterHash) != meterHash;
    }

    private static long computeStartHash(MeterPeriod period) {
        return computeHash(period.getStartMillis() + " " + period.getMeterId());
    }
}
