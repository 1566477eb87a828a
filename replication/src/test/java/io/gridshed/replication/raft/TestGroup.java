package io.gridshed.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.awaitility.core.ConditionFactory;

/** Replicas in this process, on real sockets with mutual TLS and real directories. A node is its index. */
final class TestGroup implements AutoCloseable {
    static final String HOST = "127.0.0.1";
    static final String GROUP_NAME = "test";
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final Path root;
    private final LogOptions.Tls tls;
    private final LogOptions.Tuning tuning;
    private String bindHost = HOST;
    private volatile boolean isCertificateKnown = true;
    private final List<LogPeer> peers = new ArrayList<>();
    private final Map<Integer, List<LogPeer>> outdatedPeers = new ConcurrentHashMap<>();
    private final Map<Integer, LogOptions.Tls> tlsByNode = new ConcurrentHashMap<>();
    private final List<DatagramSocket> portReservations = new ArrayList<>();
    private final Map<Integer, ReplicatedLog> logs = new ConcurrentHashMap<>();
    private final Map<Integer, ListStateMachine> stateMachines = new ConcurrentHashMap<>();
    private final Map<Integer, Throwable> fatalErrors = new ConcurrentHashMap<>();

    TestGroup(Path root, int voterCount, long snapshotEntryCount) throws IOException {
        this.root = root;
        tls = TestCertificates.createIdentity("tls").trustItself();
        tuning = new LogOptions.Tuning(
                LogOptions.Tuning.CONTROL.electionTimeout(),
                TIMEOUT,
                LogOptions.Tuning.CONTROL.barrierTimeout(),
                snapshotEntryCount,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                1);
        for (int node = 0; node < voterCount; node++) {
            addPeer(true);
        }
    }

    /** Returns a created, running and ready group that takes no snapshots. */
    static TestGroup startVoters(Path root, int voterCount) throws IOException {
        return new TestGroup(root, voterCount, Long.MAX_VALUE).createAndStart();
    }

    static ConditionFactory awaitCondition() {
        return await().atMost(TIMEOUT).pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(20));
    }

    static <T> T getResult(CompletableFuture<T> future) {
        return future.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }

    TestGroup createAndStart() {
        int[] nodes = IntStream.range(0, peers.size()).toArray();
        IntStream.of(nodes).forEach(node -> OfflineReplicas.createGroup(getOptions(node)));
        startNodes(nodes);
        awaitReady(nodes);
        return this;
    }

    /** Adds a node to the configuration of later starts, and returns it. */
    int addPeer(boolean isVoter) {
        peers.add(new LogPeer("n" + peers.size(), HOST, reservePort(), isVoter));
        return peers.size() - 1;
    }

    /** Adds a voter with a new identifier at the address of {@code lostNode}, and returns it. */
    int addReplacement(int lostNode) {
        peers.add(new LogPeer("n" + peers.size(), HOST, getPeer(lostNode).port(), true));
        return peers.size() - 1;
    }

    /** Makes later starts listen on {@code host}, so that a proxy can take the addresses that the peers dial. */
    void setBindHost(String host) {
        bindHost = host;
    }

    /** All nodes share one certificate, whose subject is no member. */
    void refuseCertificate() {
        isCertificateKnown = false;
    }

    /** Gives each of the first {@code nodeCount} nodes a certificate with its identifier. Call this before they start. */
    TestGroup issueCertificates(int nodeCount) {
        List<TestCertificates.Identity> identities = IntStream.range(0, nodeCount)
                .mapToObj(node -> TestCertificates.createIdentity("n" + node))
                .toList();
        for (int node = 0; node < nodeCount; node++) {
            tlsByNode.put(node, identities.get(node).trustIdentities(identities));
        }
        return this;
    }

    /** Keeps later peers out of the configuration of {@code node}. Callers then need certificates of their own. */
    void freezeConfiguration(int node) {
        outdatedPeers.put(node, List.copyOf(peers));
    }

    List<LogPeer> getPeers(int... nodes) {
        return IntStream.of(nodes).mapToObj(this::getPeer).toList();
    }

    /** Repeats the change until the log confirms it. */
    void changeMembers(int viaNode, int... nodes) {
        awaitCondition()
                .ignoreExceptions()
                .until(() -> getResult(getLog(viaNode).changeMembers(getPeers(nodes))) == null);
    }

    ReplicaDirectory openDirectory(int node) throws IOException {
        return new ReplicaDirectory(
                getDirectory(node), GROUP_NAME, getPeer(node).nodeId());
    }

    /** Returns the entries in the node's segment files, in order. */
    List<LogEntryProto> readStoredEntries(int node) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (Path file : MoreFiles.listFiles(openDirectory(node).getSegmentDirectory())) {
            LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
            if (segment != null) {
                entries.addAll(StoredLog.readEntries(segment));
            }
        }
        entries.sort(Comparator.comparingLong(LogEntryProto::getIndex));
        return entries;
    }

    LogPeer getPeer(int node) {
        return peers.get(node);
    }

    LogOptions getOptions(int node) {
        List<LogPeer> configuredPeers = outdatedPeers.getOrDefault(node, peers);
        return new LogOptions(
                GROUP_NAME,
                getPeer(node).nodeId(),
                configuredPeers,
                bindHost,
                getDirectory(node),
                () -> tlsByNode.getOrDefault(node, tls),
                tuning,
                callerId -> isCertificateKnown
                                && (!outdatedPeers.containsKey(node)
                                        || configuredPeers.stream()
                                                .anyMatch(peer -> peer.nodeId().equals(callerId)))
                        ? LogOptions.CallerSite.SAME
                        : LogOptions.CallerSite.UNKNOWN,
                error -> fatalErrors.put(node, error));
    }

    Path getDirectory(int node) {
        return root.resolve("n" + node);
    }

    void startNodes(int... nodes) {
        for (int node : nodes) {
            stateMachines.put(node, new ListStateMachine());
            logs.put(node, RaftLog.startLog(getOptions(node), getStateMachine(node)));
        }
    }

    void awaitReady(int... nodes) {
        IntStream.of(nodes).forEach(node -> getResult(getLog(node).awaitReady()));
    }

    void stopNodes(int... nodes) {
        try (var executor =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
            IntStream.of(nodes).mapToObj(logs::remove).forEach(log -> executor.execute(log::close));
        }
    }

    ReplicatedLog getLog(int node) {
        return logs.get(node);
    }

    ListStateMachine getStateMachine(int node) {
        return stateMachines.get(node);
    }

    Throwable getFatalError(int node) {
        return fatalErrors.get(node);
    }

    int awaitLeader() {
        Callable<Integer> findLeader = () -> logs.keySet().stream()
                .filter(node -> getLog(node).getStatus().isLeader())
                .findFirst()
                .orElse(null);
        return awaitCondition().until(findLeader, Objects::nonNull);
    }

    AppliedEntry appendValue(int node, String value) {
        return getResult(getLog(node).appendEntry(value.getBytes(UTF_8)));
    }

    /** Returns the node's state after a read barrier, which it repeats while the log is unavailable. */
    List<String> readValues(int node) {
        awaitCondition()
                .ignoreExceptionsMatching(error -> error.getCause() instanceof LogUnavailableException)
                .until(() -> getResult(getLog(node).readBarrier()) >= 0);
        return getStateMachine(node).getValues();
    }

    void eraseDisk(int node) throws IOException {
        DurableFiles.deleteTree(getDirectory(node));
    }

    /** Copies the stopped node's directory, for {@link #rollBackDisk}. */
    void saveDisk(int node) throws IOException {
        Path source = getDirectory(node);
        for (Path path : DurableFiles.listTree(source)) {
            Files.copy(path, root.resolve("saved" + node).resolve(source.relativize(path)));
        }
    }

    void rollBackDisk(int node) throws IOException {
        eraseDisk(node);
        Files.move(root.resolve("saved" + node), getDirectory(node));
    }

    @Override
    public void close() {
        stopNodes(logs.keySet().stream().mapToInt(Integer::intValue).toArray());
        portReservations.forEach(DatagramSocket::close);
    }

    /**
     * Searches below the ephemeral range, where no outbound connection takes a port while its node is stopped. A UDP
     * socket on the same number keeps concurrent groups from choosing it.
     */
    private int reservePort() {
        while (true) {
            int port = ThreadLocalRandom.current().nextInt(8_000, 10_000);
            try {
                portReservations.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                return port;
            } catch (IOException _) {
                // The port is taken.
            }
        }
    }
}
