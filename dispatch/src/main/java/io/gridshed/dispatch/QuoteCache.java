package io.gridshed.dispatch;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.CapacityQuote;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Keeps the quotes that rounds repeat for a future start, since each scans the scope. Thread-safe. */
final class QuoteCache {
    private static final long LIFETIME_MILLIS = 120_000;

    private record Entry(CapacityQuote quote, long timeMillis) {}

    private final Map<EventSpec, Entry> entries = new ConcurrentHashMap<>();

    CapacityQuote getQuote(EventSpec spec, long nowMillis, Supplier<CapacityQuote> createQuote) {
        entries.values().removeIf(entry -> Math.abs(nowMillis - entry.timeMillis()) >= LIFETIME_MILLIS);
        Entry entry = entries.get(spec);
        if (entry == null) {
            entry = new Entry(createQuote.get(), nowMillis);
            entries.put(spec, entry);
        }
        return entry.quote();
    }
}
