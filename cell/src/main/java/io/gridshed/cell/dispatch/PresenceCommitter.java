package io.gridshed.cell.dispatch;

import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cellstate.selection.PresenceSource;
import io.gridshed.dispatch.PresencePlanner;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.server.task.TimedWaiter;
import java.time.Duration;
import java.util.Optional;

/** Keeps the committed candidate table current while this node leads, one entry at a time. Not thread-safe. */
final class PresenceCommitter {
    /** The pause after each entry. It limits presence to about 1.4 MB/s per follower, and leaves the log to rounds. */
    private static final Duration ENTRY_INTERVAL = Duration.ofMillis(50);

    private static final long BLOCK_CHECK_INTERVAL_MILLIS = 1000;

    private final ControlPlane control;
    private final DispatchLog log;
    private final TimedWaiter waiter;
    private final PresencePlanner planner;
    private long blockCheckMillis;

    PresenceCommitter(ControlPlane control, PresenceSource source, DispatchLog log, TimedWaiter waiter) {
        this.control = control;
        this.log = log;
        this.waiter = waiter;
        planner = new PresencePlanner(control.getState(), source);
    }

    Duration getPollInterval() {
        return planner.getPollInterval();
    }

    void commitDueChanges() throws InterruptedException {
        long nowMillis = control.getRegionTimeMillis();
        for (PresenceEntry entry : planner.planPresenceChanges(nowMillis)) {
            if (!commitEntry(entry)) {
                return;
            }
        }
        if (Math.abs(nowMillis - blockCheckMillis) >= BLOCK_CHECK_INTERVAL_MILLIS) {
            blockCheckMillis = nowMillis;
            Optional<PresenceEntry> entry;
            do {
                entry = planner.planReindexing(control.getRegionTimeMillis());
            } while (entry.isPresent() && commitEntry(entry.get()) && planner.isReindexingUrgent());
        }
    }

    private boolean commitEntry(PresenceEntry entry) throws InterruptedException {
        boolean isCommitted = control.isLeader() && log.commitPresence(entry);
        waiter.sleepFor(ENTRY_INTERVAL);
        return isCommitted;
    }
}
