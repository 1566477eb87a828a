package io.gridshed.core.verification;

/** Receives the readings of one device. */
@FunctionalInterface
interface ReadingConsumer {
    void acceptReading(int intervalOffset, int wattHours, int flags);
}
