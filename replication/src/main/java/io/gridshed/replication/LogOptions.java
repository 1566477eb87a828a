package io.gridshed.replication;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;

/**
 * The settings of one node's replica.
 *
 * @param groupName the same on every member and unique in the deployment, such as {@code north-control}
 * @param peers the configured members, this node included; once the log records a membership, that one counts
 * @param directory this replica's own directory
 * @param loadTls is called only by a replica that opens its port
 * @param getCallerSite where the configuration has the node that a certificate names
 * @param fatalErrorHandler called when the replica has stopped for good (corrupt or full disk, exception in the state
 *     machine); a server exits the process
 */
public record LogOptions(
        String groupName,
        String nodeId,
        List<LogPeer> peers,
        String bindHost,
        Path directory,
        Supplier<Tls> loadTls,
        Tuning tuning,
        Function<String, CallerSite> getCallerSite,
        Consumer<Throwable> fatalErrorHandler) {

    public LogOptions {
        peers = List.copyOf(peers);
        if (peers.stream().filter(peer -> peer.nodeId().equals(nodeId)).count() != 1) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " must occur exactly once in peers=" + peers);
        }
    }

    /** Returns this node's entry in {@link #peers}. */
    public LogPeer getLocalPeer() {
        return peers.stream()
                .filter(peer -> peer.nodeId().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the voters in {@link #peers}, without this node. */
    public List<LogPeer> getOtherVoters() {
        return peers.stream()
                .filter(peer -> peer.isVoter() && !peer.nodeId().equals(nodeId))
                .toList();
    }

    /** This node's certificate, and the authorities of its peers, for mutual TLS. */
    public record Tls(KeyManager keyManager, TrustManager trustManager) {}

    /**
     * Timeouts and snapshot thresholds.
     *
     * @param electionTimeout the shortest election timeout; the longest is twice this
     * @param appendTimeout how long an append may take, leader changes included
     * @param barrierTimeout how long a read barrier may take
     * @param snapshotEntryCount a snapshot is taken after this many entries
     * @param snapshotBytes a snapshot is also taken after this many bytes of entries
     * @param bulkLoadBytes and after this many, once large entries have stopped coming
     * @param retainedIntervalCount the log keeps the entries of this many intervals between snapshots
     */
    public record Tuning(
            Duration electionTimeout,
            Duration appendTimeout,
            Duration barrierTimeout,
            long snapshotEntryCount,
            long snapshotBytes,
            long bulkLoadBytes,
            int retainedIntervalCount) {
        /** For the control and center logs, where failover time matters most. */
        public static final Tuning CONTROL = new Tuning(
                Duration.ofMillis(500),
                Duration.ofSeconds(10),
                Duration.ofSeconds(2),
                20_000,
                256L << 20,
                16L << 20,
                1);

        /** For the readings log, where throughput matters most. */
        public static final Tuning BULK = new Tuning(
                Duration.ofSeconds(1),
                Duration.ofSeconds(20),
                Duration.ofSeconds(5),
                100_000,
                32L << 20,
                Long.MAX_VALUE,
                4);
    }

    /** A node of another site may call no method of a log. */
    public enum CallerSite {
        SAME,
        OTHER,
        UNKNOWN
    }
}
