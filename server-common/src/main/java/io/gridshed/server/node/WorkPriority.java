package io.gridshed.server.node;

/**
 * The three priorities of a node's work. A lower priority is a higher nice value, which needs no privilege. A container's CPU quota
 * ignores nice values, so background work also has fewer threads than the node has processors, and waits for {@link CommandBursts}.
 */
public enum WorkPriority {
    /** The replicated logs, read barriers, and the short steps of a command: requests, quotes, rounds and the survey that one awaits. */
    CONSENSUS(0),

    /**
     * The gateway's threads, and the flush of readings that their uploads wait for. A burst keeps each of them busy. Read barriers must
     * still run at once, or the send window closes.
     */
    COMMANDS(4),

    /** Everything else: results, payment runs, exports, searches, meter surveys and compaction. A starved thread delays the
     * safepoints of the whole JVM, so this is not the lowest value.
     */
    BACKGROUND(10);

    private final int niceIncrement;

    WorkPriority(int niceIncrement) {
        this.niceIncrement = niceIncrement;
    }

    /** This cannot be undone, and threads inherit it, so the thread must start none that a higher priority shares. */
    public void applyToCurrentThread() {
        ThreadPriorities.lowerCurrentThread(niceIncrement);
    }

    /** Returns how many threads may compute in the background at once: three quarters of the processors, and at least one. */
    public static int getBackgroundThreadCount() {
        return Math.max(1, 3 * Runtime.getRuntime().availableProcessors() / 4);
    }
}
