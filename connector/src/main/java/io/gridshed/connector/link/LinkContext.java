package io.gridshed.connector.link;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the parts of one link share. Only the link's thread uses the maps.
 *
 * @param numbers issues the numbers of streams and requests
 * @param attachments by device identifier
 * @param cells by region: the connector's own, and those to which attached devices have moved
 */
record LinkContext(
        LinkThread thread,
        LinkTransport transport,
        MeterRegistry metrics,
        int readingIntervalSeconds,
        AtomicLong numbers,
        Map<String, Attachment> attachments,
        Map<String, CellClient> cells,
        CompletableFuture<Void> restartRequest) {}
