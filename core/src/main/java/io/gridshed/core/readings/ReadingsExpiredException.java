package io.gridshed.core.readings;

import java.time.Instant;

/** A query reaches before the start of the retention period. */
public final class ReadingsExpiredException extends RuntimeException {
    public ReadingsExpiredException(long startMillis, long retainedFromMillis) {
        super("Readings from start=" + Instant.ofEpochMilli(startMillis) + " have expired; the oldest retained time is "
                + Instant.ofEpochMilli(retainedFromMillis));
    }
}
