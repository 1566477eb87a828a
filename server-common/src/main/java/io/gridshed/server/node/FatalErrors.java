package io.gridshed.server.node;

import com.google.common.base.Throwables;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops a server whose state can no longer be trusted. The other nodes of its site carry on. */
public final class FatalErrors {
    private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);
    private static final int EXIT_STATUS = 70;
    private static final int INVALID_INPUT_EXIT_STATUS = 2;

    private FatalErrors() {}

    /** Logs {@code cause} and ends the process without shutdown hooks, which could wait for the failed component. */
    public static void haltProcess(Throwable cause) {
        LOG.error("Stopping after a fatal error", cause);
        Runtime.getRuntime()
                .halt(
                        Throwables.getCausalChain(cause).stream().anyMatch(SettingMismatchException.class::isInstance)
                                ? INVALID_INPUT_EXIT_STATUS
                                : EXIT_STATUS);
    }
}
