package io.gridshed.files.format;

import com.google.common.base.Ascii;

/** Input from a user is invalid. The message is complete and is shown as it is; the CLI exits with status 2. */
public class InvalidInputException extends RuntimeException {
    private static final int MAX_QUOTED_LENGTH = 80;

    public InvalidInputException(String message) {
        super(message);
    }

    public InvalidInputException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Shortens a user's value to the length that a message may quote. */
    public static String truncateValue(String value) {
        return Ascii.truncate(value, MAX_QUOTED_LENGTH, "...");
    }
}
