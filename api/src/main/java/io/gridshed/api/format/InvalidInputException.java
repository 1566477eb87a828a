package io.gridshed.api.format;

/** Input from a user is invalid. The message is complete and is shown as it is; the CLI exits with status 2. */
public class InvalidInputException extends RuntimeException {
    public InvalidInputException(String message) {
        super(message);
    }

    public InvalidInputException(String message, Throwable cause) {
        super(message, cause);
    }
}
