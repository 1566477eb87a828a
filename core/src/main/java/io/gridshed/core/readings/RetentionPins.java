package io.gridshed.core.readings;

/** Tells retention which readings are the evidence of published results. */
@FunctionalInterface
public interface RetentionPins {
    /**
     * Returns whether any reading from {@code startMillis} to {@code endMillis} (exclusive) must be kept. Called on the
     * apply thread of the readings log; the answer must depend only on that log's entries.
     */
    boolean isPinned(long startMillis, long endMillis);
}
