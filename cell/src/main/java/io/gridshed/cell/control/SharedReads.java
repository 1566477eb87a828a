package io.gridshed.cell.control;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one read per key at a time. The callers that arrive during a read share the next one, so each gets a value that
 * was read after its call, and many callers cost no more than one that polls continuously. Thread-safe.
 */
final class SharedReads<K, V> {
    private final Function<K, V> read;
    private final LoadingCache<K, Entry> entries =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Entry()));

    private final class Entry {
        final ReentrantLock lock = new ReentrantLock(/* fair= */ true);
        final AtomicLong startedReadCount = new AtomicLong();
        long valueReadNumber;

        @Nullable
        V value;
    }

    SharedReads(Function<K, V> read) {
        this.read = read;
    }

    V readValue(K key) {
        Entry entry = entries.getUnchecked(key);
        long earlierReadCount = entry.startedReadCount.get();
        entry.lock.lock();
        try {
            if (entry.value == null || entry.valueReadNumber <= earlierReadCount) {
                long readNumber = entry.startedReadCount.incrementAndGet();
                entry.value = read.apply(key);
                entry.valueReadNumber = readNumber;
            }
            return entry.value;
        } finally {
            entry.lock.unlock();
        }
    }
}
