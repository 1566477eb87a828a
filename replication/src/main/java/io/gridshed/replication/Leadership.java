package io.gridshed.replication;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Holds whether a node leads, and delivers changes as {@link LeadershipListener} specifies. Thread-safe. */
public final class Leadership {
    private final List<LeadershipListener> listeners = new CopyOnWriteArrayList<>();
    private volatile boolean isLeader;

    public boolean isLeader() {
        return isLeader;
    }

    /** Registers {@code listener}, and calls it at once if the node leads. */
    public synchronized void addListener(LeadershipListener listener) {
        listeners.add(listener);
        if (isLeader) {
            listener.onLeadershipChange(true);
        }
    }

    /** Notifies the listeners if {@code newValue} differs from the current value. */
    public synchronized void setLeader(boolean newValue) {
        if (newValue != isLeader) {
            isLeader = newValue;
            listeners.forEach(listener -> listener.onLeadershipChange(newValue));
        }
    }
}
