package io.gridshed.settlement.readings;

/** Tells retention which readings are the evidence of published results. */
@FunctionalInterface
public interface RetentionPins {
    /**
     * Returns whether any reading from {@code startMillis} to {@code endMillis} (exclusive) must be kept. Thread-safe.
     * The answer must depend only on the applied entries of the readings log.
     */
    boolean isPinned(long startMillis, long endMillis);
}
