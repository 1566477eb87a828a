package io.gridshed.settlement.verification;

/** Receives the readings of one device. */
@FunctionalInterface
interface ReadingConsumer {
    void acceptReading(int intervalOffset, int wattHours, int flags);

    /** Receives the first {@code count} of {@code wattHours}, at least 1, for consecutive intervals with equal flags. */
    default void acceptRun(int firstIntervalOffset, int[] wattHours, int count, int flags) {
        for (int i = 0; i < count; i++) {
            acceptReading(firstIntervalOffset + i, wattHours[i], flags);
        }
    }
}
