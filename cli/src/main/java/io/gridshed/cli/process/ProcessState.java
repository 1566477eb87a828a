package io.gridshed.cli.process;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a node or a connector process says of itself.
 *
 * @param hasCaughtUp whether it can be told to restart. Unlike {@code isReady}, it holds for a draining node.
 * @param isLeader whether it leads any log
 * @param startedAt identifies the process. Those of 0.3.0 do not report it.
 */
public record ProcessState(
        boolean isReady,
        boolean hasCaughtUp,
        boolean isLeader,
        boolean isDraining,
        @Nullable Instant startedAt) {
    public static final ProcessState UNREACHABLE = new ProcessState(false, false, false, false, null);
}
