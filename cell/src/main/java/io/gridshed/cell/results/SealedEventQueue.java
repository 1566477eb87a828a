package io.gridshed.cell.results;

import com.google.common.collect.Maps;
import io.gridshed.cellstate.SealedEvents;
import io.gridshed.proto.cell.SealedEventKey;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Decides when the {@link VersionScheduler} examines a sealed event: after its seal, at the times that the scheduler requests, beside
 * another event's new version, and in a sweep of all events for late readings. Not thread-safe.
 */
final class SealedEventQueue {
    /** At one pass per second, an hourly sweep covers 720,000 events. */
    private static final int SWEEP_BATCH_SIZE = 200;

    private final long sweepIntervalMillis;
    private final Long2LongMap dueMillisBySequence = new Long2LongOpenHashMap();
    /** Negative before the first pass, whose sweep covers the earlier events. */
    private long knownEventCount = -1;
    /** The seal sequence that the sweep visits next. It descends, and 0 ends the sweep. */
    private long sweepSequence;

    private long sweepStartMillis;

    SealedEventQueue(long sweepIntervalMillis) {
        this.sweepIntervalMillis = sweepIntervalMillis;
    }

    void scheduleEvent(SealedEventKey key, long dueMillis) {
        dueMillisBySequence.mergeLong(key.getSealSequence(), dueMillis, Math::min);
    }

    List<SealedEventKey> pollDueKeys(SealedEvents sealed, long nowMillis) {
        long eventCount = sealed.getTotals().getEventCount();
        Set<Long> sequences = new TreeSet<>(Maps.filterValues(dueMillisBySequence, dueMillis -> dueMillis <= nowMillis)
                .keySet());
        dueMillisBySequence.keySet().removeAll(sequences);
        if (knownEventCount >= 0) {
            LongStream.rangeClosed(knownEventCount + 1, eventCount).forEach(sequences::add);
        }
        // After a reset of region time, sweepStartMillis may be far in the future.
        if (knownEventCount < 0
                || (sweepSequence == 0 && Math.abs(nowMillis - sweepStartMillis) >= sweepIntervalMillis)) {
            sweepSequence = eventCount;
            sweepStartMillis = nowMillis;
        }
        knownEventCount = eventCount;
        for (int count = 0; count < SWEEP_BATCH_SIZE && sweepSequence > 0; count++) {
            sequences.add(sweepSequence--);
        }
        return sequences.stream().map(sealed::getKey).toList();
    }
}
