package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.StatusView;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Consumer;

/**
 * The newest status of each device that a shard has heard without a recent read barrier. The node may have missed the revocation of its key.
 * Only that shard's thread calls it.
 */
final class DeferredStatuses {
    /** A copy of a status, with the key generation that authenticated it and the times of its arrival. */
    record Entry(
            int deviceIndex,
            int keyGeneration,
            long regionTimeMillis,
            long arrivalNanos,
            long getAppliedEpoch,
            long getAppliedIndex,
            boolean isCurtailing,
            boolean isOptedOut,
            int optOutCounter,
            int powerWatts,
            int powerAgeMillis,
            boolean isReachable)
            implements StatusView {}

    private final BarrierScheduler barriers;
    private final Int2ObjectOpenHashMap<Entry> entries = new Int2ObjectOpenHashMap<>();
    private long checkedBarrierNumber;

    DeferredStatuses(BarrierScheduler barriers) {
        this.barriers = barriers;
    }

    void addStatus(int deviceIndex, int keyGeneration, long regionTimeMillis, long arrivalNanos, StatusView status) {
        Entry previous = entries.get(deviceIndex);
        if (previous == null
                || previous.keyGeneration() != keyGeneration
                || !getSequenceNumber(previous).isNewerThan(getSequenceNumber(status))) {
            entries.put(
                    deviceIndex,
                    new Entry(
                            deviceIndex,
                            keyGeneration,
                            regionTimeMillis,
                            arrivalNanos,
                            status.getAppliedEpoch(),
                            status.getAppliedIndex(),
                            status.isCurtailing(),
                            status.isOptedOut(),
                            status.optOutCounter(),
                            status.powerWatts(),
                            status.powerAgeMillis(),
                            status.isReachable()));
        }
    }

    /** Removes the entries at whose arrival the newest barrier was recent or had not started, and requests a barrier for the others. */
    void drainEntries(Consumer<Entry> consumer) {
        if (entries.isEmpty()) {
            return;
        }
        BarrierScheduler.Barrier barrier = barriers.getNewestCompleted();
        if (barrier.number() != checkedBarrierNumber) {
            checkedBarrierNumber = barrier.number();
            for (var iterator = entries.values().iterator(); iterator.hasNext(); ) {
                Entry entry = iterator.next();
                if (barrier.isRecentAt(entry.arrivalNanos())) {
                    iterator.remove();
                    consumer.accept(entry);
                }
            }
            entries.trim();
        }
        if (!entries.isEmpty()) {
            barriers.requestSyncBarrier();
        }
    }

    private static SequenceNumber getSequenceNumber(StatusView status) {
        return new SequenceNumber(status.getAppliedEpoch(), status.getAppliedIndex());
    }
}
