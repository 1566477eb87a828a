package io.gridshed.migration.v4.device;

import java.nio.charset.StandardCharsets;

/** The value ranges of message fields. */
public final class LimitsV4 {
    /** The longest device identifier and the longest event identifier, in bytes of UTF-8. */
    public static final int MAX_IDENTIFIER_LENGTH = 64;

    /** The latest time in a message: the end of the year 9999. Sums of times and durations cannot overflow. */
    public static final long MAX_TIME_MILLIS = 253_402_300_799_999L;

    /** The longest delay that a node can request of a device. */
    public static final int MAX_DELAY_MILLIS = 3_600_000;

    /** No timeout of a device is longer, so a node drops a request that has waited this long. */
    public static final int REQUEST_LIFETIME_MILLIS = 3_000;

    /** The longest delay that a router probe can request of a node. */
    public static final int MAX_PROBE_DELAY_MILLIS = 400_000;

    private LimitsV4() {}

    /** Throws {@link IllegalArgumentException} if {@code value} is outside the closed range. */
    public static void checkRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(name + "=" + value + " is outside " + minimum + ".." + maximum);
        }
    }

    static void checkTime(String name, long millis) {
        checkRange(name, millis, 0, MAX_TIME_MILLIS);
    }

    /** Throws {@link IllegalArgumentException} if {@code value} exceeds {@link #MAX_IDENTIFIER_LENGTH}. */
    public static void checkIdentifier(String name, String value) {
        // A char takes at most 3 bytes, so that short identifiers need no encoding.
        if (value.length() * 3 > MAX_IDENTIFIER_LENGTH
                && value.getBytes(StandardCharsets.UTF_8).length > MAX_IDENTIFIER_LENGTH) {
            throw new IllegalArgumentException(name + "=" + value + " exceeds " + MAX_IDENTIFIER_LENGTH + " bytes");
        }
    }
}
