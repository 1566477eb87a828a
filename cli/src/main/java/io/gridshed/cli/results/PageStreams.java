package io.gridshed.cli.results;

import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Divides the work on the pages of a result among this machine's cores. */
final class PageStreams {
    /** A page with ten days of readings takes about 100 MB. */
    private static final int CONCURRENT_PAGE_COUNT = Math.clamp(
            Math.min(
                    Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory() >> 28),
            1,
            8);

    private PageStreams() {}

    /** Keeps the order of {@code pages}, also of the exceptions of {@code mapper}. */
    static <T, R> Stream<R> mapInOrder(Stream<T> pages, Function<T, R> mapper) {
        return pages.gather(Gatherers.mapConcurrent(CONCURRENT_PAGE_COUNT, mapper));
    }
}
