package io.gridshed.registry.results;

import java.time.Instant;

/** Derives result version numbers from the time, so that a rebuilt site reuses none. */
public final class VersionNumbers {
    /** Counted from here, the time in seconds fits a result version until 2088. */
    private static final Instant VERSION_ORIGIN = Instant.parse("2020-01-01T00:00:00Z");

    private VersionNumbers() {}

    /** Returns a number above that of every version before {@code timeMillis}. An event gets far fewer than one per second. */
    public static int computeMinVersion(long timeMillis) {
        return Math.clamp(timeMillis / 1000 - VERSION_ORIGIN.getEpochSecond(), 1, Integer.MAX_VALUE);
    }
}
