package io.gridshed.simulator.runner;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Overlaps the requests that read the servers' state after a timeline, which may have had thousands of events. */
final class ConcurrentRequests {
    private static final int CONCURRENT_COUNT = 16;

    private ConcurrentRequests() {}

    /** Returns the responses in the order of {@code inputs}. */
    static <T, R> Stream<R> sendRequests(List<T> inputs, Function<T, R> sendRequest) {
        return inputs.stream().gather(Gatherers.mapConcurrent(CONCURRENT_COUNT, sendRequest));
    }
}
