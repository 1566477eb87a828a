package io.gridshed.cli.deployment;

import java.util.EnumSet;
import java.util.Set;

/** The path from one node to another, in one direction. It carries data only while nothing blocks it. */
final class ServerLink {
    enum Blocker {
        PARTITION,
        SOURCE_POWER,
        DESTINATION_POWER
    }

    private final long delayNanos;
    private final Set<Blocker> blockers = EnumSet.noneOf(Blocker.class);

    ServerLink(long delayNanos) {
        this.delayNanos = delayNanos;
    }

    long getDelayNanos() {
        return delayNanos;
    }

    synchronized void setBlocked(Blocker blocker, boolean isBlocked) {
        if (isBlocked) {
            blockers.add(blocker);
        } else {
            blockers.remove(blocker);
            notifyAll();
        }
    }

    synchronized void waitUntilOpen() throws InterruptedException {
        while (!blockers.isEmpty()) {
            wait();
        }
    }
}
