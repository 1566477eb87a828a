package io.gridshed.server.http;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import io.gridshed.server.node.CommandBursts;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the scans of all requests take turns on half of the processors. A virtual thread keeps its carrier until it
 * blocks, so a few unthrottled scans would stop every other request, and the delivery of cancels.
 */
public final class ScanThrottle {
    private static final int SLICE_LENGTH = 1000;
    private static final Semaphore PERMITS =
            new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2), /* fair= */ true);

    private ScanThrottle() {}

    /** Returns {@code source.filter(isMatch)}. It holds no permit while the caller consumes an element. A scan of several slices waits during a burst. */
    public static <T> Stream<T> filterStream(Stream<T> source, Predicate<? super T> isMatch) {
        Iterator<T> elements = source.iterator();
        return Streams.stream(new AbstractIterator<List<T>>() {
                    private boolean hasMore = true;
                    private boolean isFirstSlice = true;

                    @Override
                    protected @Nullable List<T> computeNext() {
                        if (!hasMore) {
                            return endOfData();
                        }
                        if (!isFirstSlice) {
                            CommandBursts.PROCESS.awaitTurn();
                        }
                        isFirstSlice = false;
                        List<T> matches = new ArrayList<>();
                        hasMore = runSlice(() -> scanSlice(elements, isMatch, matches));
                        return matches;
                    }
                })
                .flatMap(List::stream);
    }

    /** Returns the result of {@code slice}, which computes for some milliseconds and does not wait for the network. */
    @SuppressWarnings("ThreadPriorityCheck") // The yield frees a carrier; no result depends on the scheduler.
    public static <T> T runSlice(Supplier<T> slice) {
        PERMITS.acquireUninterruptibly();
        try {
            return slice.get();
        } finally {
            PERMITS.release();
            // With one processor, the holder of the only permit would otherwise keep the only carrier.
            Thread.yield();
        }
    }

    /** Returns whether {@code elements} has more. */
    private static <T> boolean scanSlice(Iterator<T> elements, Predicate<? super T> isMatch, List<T> matches) {
        for (int count = 0; count < SLICE_LENGTH && elements.hasNext(); count++) {
            T element = elements.next();
            if (isMatch.test(element)) {
                matches.add(element);
            }
        }
        return elements.hasNext();
    }
}
