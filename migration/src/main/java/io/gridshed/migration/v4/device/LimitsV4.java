package io.gridshed.migration.v4.device;

import java.nio.charset.StandardCharsets;

/** The value ranges of message fields. */
public final class LimitsV4 {
    /** The longest device identifier and the longest event identifier, in bytes of UTF-8. */
    public static final int MAX_IDENTIFIER_LENGTH = 64;

    private LimitsV4() {}

    /** Throws {@link IllegalArgumentException} if {@code value} is outside the closed range. */
    public static void checkRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(name + "=" + value + " is outside " + minimum + ".." + maximum);
        }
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
