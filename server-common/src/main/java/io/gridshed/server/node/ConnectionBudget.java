package io.gridshed.server.node;

import com.google.common.base.Suppliers;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the connections of one port, so that they cannot take the file descriptors of the logs or of another port.
 *
 * <p>A new connection is never refused: it evicts the oldest one that has not authenticated. Those have a small budget
 * of their own, and borrow what authenticated ones leave unused, so that handshakes in a reconnect storm do not evict
 * each other. Silent connections leave half of it to those that have begun their handshake. Thread-safe.
 */
public final class ConnectionBudget<C> {
    private static final int MIN_RESERVED_FILE_COUNT = 512;
    private static final int MAX_PENDING_COUNT = 1000;
    private static final UnixOperatingSystemMXBean SYSTEM =
            (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    /** Every request needs the limit, and reading it is a system call. */
    private static final Supplier<Long> OPEN_FILE_LIMIT =
            Suppliers.memoizeWithExpiration(SYSTEM::getMaxFileDescriptorCount, Duration.ofMillis(10));

    private final Supplier<Limits> limitsSupplier;
    private final Duration loginTimeout;
    private final LongSupplier monotonicNanos;
    private final Consumer<C> closer;
    private final SequencedMap<C, Long> pendingSinceNanos = new LinkedHashMap<>();
    /** The pending connections that have sent nothing, and the others. */
    private final SequencedSet<C> silentConnections = new LinkedHashSet<>();

    private final SequencedSet<C> handshakingConnections = new LinkedHashSet<>();
    private final SequencedSet<C> idleConnections = new LinkedHashSet<>();
    private final SequencedSet<C> activeConnections = new LinkedHashSet<>();

    /** The most connections of a port that have not authenticated, and that have. */
    public record Limits(int pendingCount, int authenticatedCount) {
        public static Limits computeHttpsLimits(int openFileLimit) {
            return new Limits(Math.min(MAX_PENDING_COUNT, openFileLimit / 80), openFileLimit / 25);
        }

        /** A center node has no devices, so its operators get more. */
        public static Limits computeCenterLimits(int openFileLimit) {
            return new Limits(computeHttpsLimits(openFileLimit).pendingCount(), openFileLimit / 4);
        }

        /** MQTT gets what remains after HTTPS and a reserve for logs, snapshots and connections between nodes. */
        public static Limits computeMqttLimits(int openFileLimit, int maxConnectionCount) {
            Limits https = computeHttpsLimits(openFileLimit);
            int remainingCount = openFileLimit
                    - Math.max(MIN_RESERVED_FILE_COUNT, openFileLimit / 20)
                    - https.authenticatedCount()
                    - 2 * https.pendingCount();
            return new Limits(https.pendingCount(), Math.clamp(remainingCount, 0, maxConnectionCount));
        }
    }

    /** @param closer closes a connection without blocking */
    public ConnectionBudget(
            Supplier<Limits> limitsSupplier, Duration loginTimeout, LongSupplier monotonicNanos, Consumer<C> closer) {
        this.limitsSupplier = limitsSupplier;
        this.loginTimeout = loginTimeout;
        this.monotonicNanos = monotonicNanos;
        this.closer = closer;
    }

    /** Returns this process's limit as of at most 10 ms ago. An administrator can change it while the process runs. */
    public static int readOpenFileLimit() {

        return (int) Math.min(OPEN_FILE_LIMIT.get(), Integer.MAX_VALUE);
    }

    public void addConnection(C connection) {
        synchronized (this) {
            pendingSinceNanos.put(connection, monotonicNanos.getAsLong());
            silentConnections.add(connection);
        }
        closeExcessConnections();
    }

    /** Records that {@code connection} has sent its first bytes. */
    public synchronized void markHandshaking(C connection) {
        if (silentConnections.remove(connection)) {
            handshakingConnections.add(connection);
        }
    }

    /**
     * Counts {@code connection} as authenticated and in use, at the expense of the longest idle one.
     *
     * @return false if the budget is in use, or the connection has been closed
     */
    public boolean tryActivate(C connection) {
        return tryActivate(connection, 1);
    }

    /** As {@link #tryActivate(Object)}, but only while less than {@code budgetFraction} of the budget is in use. */
    public synchronized boolean tryActivate(C connection, double budgetFraction) {
        if (activeConnections.size() >= budgetFraction * limitsSupplier.get().authenticatedCount()
                || (!removePending(connection) && !idleConnections.remove(connection))) {
            return false;
        }
        activeConnections.add(connection);
        return true;
    }

    /** Lets a new client evict {@code connection}, if it is active, until it is activated again. */
    public synchronized void markIdle(C connection) {
        if (activeConnections.remove(connection)) {
            idleConnections.add(connection);
        }
    }

    public synchronized void removeConnection(C connection) {
        removePending(connection);
        idleConnections.remove(connection);
        activeConnections.remove(connection);
    }

    /** Returns the number of open connections, authenticated or not. */
    public synchronized int getConnectionCount() {
        return pendingSinceNanos.size() + idleConnections.size() + activeConnections.size();
    }

    /** Closes the connections past their login timeout or above the present limits. Call this every second. */
    public void closeExcessConnections() {
        removeExcessConnections(limitsSupplier.get()).forEach(closer);
    }

    private synchronized List<C> removeExcessConnections(Limits limits) {
        List<C> excess = new ArrayList<>();
        while (idleConnections.size() + activeConnections.size() > limits.authenticatedCount()) {
            excess.add(idleConnections.isEmpty() ? activeConnections.removeLast() : idleConnections.removeFirst());
        }
        long nowNanos = monotonicNanos.getAsLong();
        while (!pendingSinceNanos.isEmpty()
                && nowNanos - pendingSinceNanos.firstEntry().getValue() >= loginTimeout.toNanos()) {
            excess.add(pendingSinceNanos.firstEntry().getKey());
            removePending(excess.getLast());
        }
        while (getConnectionCount() > limits.pendingCount() + limits.authenticatedCount()) {
            excess.add((silentConnections.size() > handshakingConnections.size()
                            ? silentConnections
                            : handshakingConnections)
                    .getFirst());
            removePending(excess.getLast());
        }
        return excess;
    }

    private boolean removePending(C connection) {
        silentConnections.remove(connection);
        handshakingConnections.remove(connection);
        return pendingSinceNanos.remove(connection) != null;
    }
}
