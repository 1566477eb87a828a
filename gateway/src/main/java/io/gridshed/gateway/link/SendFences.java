package io.gridshed.gateway.link;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.registry.device.ExpiryEnforcer;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Waits until no process of a connector can send a curtailment that it has read before a change. A process confirms a fence's number
 * once it has discarded its permissions to send. Those of a silent process expire. Thread-safe.
 */
public final class SendFences {
    /** How long after the node's send window a process may write a curtailment to a device or a charger. */
    public static final Duration MAX_TRANSIT_TIME = Duration.ofMillis(500);

    /** The same for a vendor, whose requests cover many devices. It stays within {@code deliver_by}. */
    public static final Duration VENDOR_SEND_TIMEOUT = Duration.ofSeconds(8);

    /** Covers differences of clock rate, and the gap between a process's last check and its socket write. */
    private static final Duration MARGIN = Duration.ofMillis(100);

    private record Wait(
            long fenceNumber,
            ConnectorConfig connector,
            String region,
            long deadlineMillis,
            CompletableFuture<Void> future) {}

    private final AtomicLong lastNumber = new AtomicLong();
    private final Queue<Wait> waits = new ConcurrentLinkedQueue<>();

    SendFences() {}

    long getLastNumber() {
        return lastNumber.get();
    }

    CompletableFuture<Void> startFence(ConnectorConfig connector, String region, long nowMillis) {
        Duration timeout = ControlTiming.LONG_SEND_WINDOW
                .plus(connector.getExpiryEnforcer() == ExpiryEnforcer.VENDOR ? VENDOR_SEND_TIMEOUT : MAX_TRANSIT_TIME)
                .plus(MARGIN);
        var wait = new Wait(
                lastNumber.incrementAndGet(),
                connector,
                region,
                nowMillis + timeout.toMillis(),
                new CompletableFuture<>());
        waits.add(wait);
        return wait.future();
    }

    void completeDueWaits(List<ConnectorSession> sessions, long nowMillis) {
        waits.removeIf(wait -> (nowMillis >= wait.deadlineMillis() || isConfirmed(wait, sessions))
                && wait.future().complete(null));
    }

    /** A process of another region counts too if it is connected, since it has followed a device that moved. */
    private static boolean isConfirmed(Wait wait, List<ConnectorSession> sessions) {
        Set<String> confirmedIds = sessions.stream()
                .filter(session -> session.getSendFenceNumber() >= wait.fenceNumber())
                .map(session -> session.getIdentity().processId())
                .collect(Collectors.toSet());
        return Stream.concat(
                        wait.connector().listProcesses(wait.region()).stream().map(ConnectorProcessConfig::id),
                        sessions.stream()
                                .map(ConnectorSession::getIdentity)
                                .filter(identity -> identity.connectorName()
                                        .equals(wait.connector().name()))
                                .map(identity -> identity.processId()))
                .allMatch(confirmedIds::contains);
    }
}
