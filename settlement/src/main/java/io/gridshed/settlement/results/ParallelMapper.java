package io.gridshed.settlement.results;

import java.util.function.Function;
import java.util.stream.Stream;

/** Applies a function to the items of a stream on several threads, a bounded number of items ahead of the consumer. */
public interface ParallelMapper {
    ParallelMapper SEQUENTIAL = Stream::map;

    /** Returns the results in the order of {@code items}. {@code mapper} must not wait for the network or a log. */
    <T, R> Stream<R> mapInOrder(Stream<T> items, Function<T, R> mapper);
}
