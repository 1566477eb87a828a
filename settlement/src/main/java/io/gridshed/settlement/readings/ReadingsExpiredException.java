package io.gridshed.settlement.readings;

import java.time.Instant;

/** A query reaches before the start of the retention period. */
public final class ReadingsExpiredException extends RuntimeException {
    public ReadingsExpiredException(String message) {
        super(message);
    }

    public ReadingsExpiredException(long startMillis, long expiredUntilMillis) {
        super("Readings from start=" + Instant.ofEpochMilli(startMillis)
                + " are incomplete: retention has deleted readings until " + Instant.ofEpochMilli(expiredUntilMillis));
    }
}
