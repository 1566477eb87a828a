package io.gridshed.cell.readings;

import java.util.concurrent.CompletableFuture;

/** Appends entries to the readings log: on a voter through its own replica, and on a non-voter through a voter's. */
@FunctionalInterface
public interface EntryAppender {
    /** Returns a future that completes once {@code entry} is durable on a majority. It may be applied more than once. */
    CompletableFuture<?> appendEntry(byte[] entry);
}
