package io.gridshed.server.http;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.client.http.ProblemType;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.ToLongFunction;

/** Bounds the rounds that a node's responses hold in memory. The status of a 7-day event has 60,000 for each region. */
public final class RoundBudget {
    /** Fewer rounds are bounded by the number of reads, and never wait. */
    private static final int MAX_FREE_ROUND_COUNT = 1000;

    /** A round takes about 1 kB, and the budget is a 16th of the heap. */
    private static final int HEAP_BYTES_PER_ROUND = 16 << 10;

    private final int maxRoundCount;
    private final Semaphore freeRounds;
    private final Duration queueTimeout;

    public RoundBudget() {
        this(Runtime.getRuntime().maxMemory(), Duration.ofSeconds(2));
    }

    RoundBudget(long heapBytes, Duration queueTimeout) {
        maxRoundCount = Ints.saturatedCast(heapBytes / HEAP_BYTES_PER_ROUND);
        freeRounds = new Semaphore(maxRoundCount, /* fair= */ true);
        this.queueTimeout = queueTimeout;
    }

    /** Returns {@code route} with a handler that waits until its rounds fit, or fails with status 429. */
    public Route limitRoute(Route route, ToLongFunction<Request> estimateRoundCount) {
        return route.withHandler((request, output) -> {
            int reservedCount = reserveRounds(estimateRoundCount.applyAsLong(request));
            try {
                route.handler().handleRequest(request, output);
            } finally {
                freeRounds.release(reservedCount);
            }
        });
    }

    int reserveRounds(long roundCount) {
        if (roundCount <= MAX_FREE_ROUND_COUNT) {
            return 0;
        }
        int reservedCount = (int) Math.min(roundCount, maxRoundCount);
        if (!Uninterruptibles.tryAcquireUninterruptibly(freeRounds, reservedCount, queueTimeout)) {
            throw ProblemType.OVERLOADED.createException(
                    "This node is sending its limit of %d rounds. Retry, or skip known rounds with after_round."
                            .formatted(maxRoundCount));
        }
        return reservedCount;
    }
}
