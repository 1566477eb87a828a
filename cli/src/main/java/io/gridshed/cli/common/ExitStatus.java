package io.gridshed.cli.common;

/** The exit statuses of every command. */
public final class ExitStatus {
    public static final int SUCCESS = 0;
    /** A refusal or a failed check. */
    public static final int FAILURE = 1;
    /** Invalid usage or input. */
    public static final int INVALID_INPUT = 2;
    /** The request is pending, or its outcome is unknown. */
    public static final int PENDING = 3;

    private ExitStatus() {}
}
