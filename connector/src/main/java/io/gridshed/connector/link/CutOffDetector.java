package io.gridshed.connector.link;

import io.gridshed.connector.link.ProcessProbe.Readiness;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a process that is cut off from its cell from a cell that is down. In the second case no process would accept the
 * equipment's login, and only its present connection can clear a limit at the expiry. Only the link's thread calls this.
 */
final class CutOffDetector {
    private static final int PROBE_INTERVAL_MILLIS = 3000;

    /** After a cell's outage, another process may be ready a moment before this one. */
    private static final int REQUIRED_PROBE_COUNT = 2;

    private final ProcessProbe probe;
    private @Nullable CompletableFuture<Readiness> result;
    private int successfulProbeCount;
    private boolean isCellDown;
    private long nextProbeMillis = Long.MIN_VALUE;

    CutOffDetector(ProcessProbe probe) {
        this.probe = probe;
    }

    /** Returns whether no process had a serving node at the last probe. */
    boolean isCellDown() {
        return isCellDown;
    }

    /** Returns true after each probe that shows the process to be cut off. */
    boolean detectCutOff(boolean hasServingNode, long nowMillis) {
        if (hasServingNode) {
            successfulProbeCount = 0;
            isCellDown = false;
            result = null;
        } else if (result == null && nowMillis >= nextProbeMillis) {
            result = probe.probeOtherProcesses();
        } else if (result != null && result.isDone()) {
            isCellDown = result.join() == Readiness.NOT_READY;
            successfulProbeCount = result.join() == Readiness.READY ? successfulProbeCount + 1 : 0;
            result = null;
            nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
            return successfulProbeCount >= REQUIRED_PROBE_COUNT;
        }
        return false;
    }
}
