package io.gridshed.migration.v4.center;

import java.time.Instant;

/** Where a chain of result versions continues after a restore or rebuild may have lost some of them. */
public final class VersionNumbersV4 {
    /** Counted from here, the time in seconds fits a result version until 2088. */
    private static final Instant ORIGIN = Instant.parse("2020-01-01T00:00:00Z");

    private VersionNumbersV4() {}

    /** The time in seconds exceeds every lost version, because an event gets far fewer than one version per second. */
    public static int computeMinVersion(long nowMillis) {
        return Math.toIntExact(Math.max(0, nowMillis / 1000 - ORIGIN.getEpochSecond()));
    }
}
