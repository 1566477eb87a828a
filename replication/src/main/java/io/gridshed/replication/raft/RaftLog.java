package io.gridshed.replication.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.Leadership;
import io.gridshed.replication.LeadershipListener;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.SuspendAwareTicker;
import io.gridshed.replication.consensus.CatchUp;
import io.gridshed.replication.consensus.CheckpointProposer;
import io.gridshed.replication.consensus.ElectionDeadline;
import io.gridshed.replication.consensus.LogPosition;
import io.gridshed.replication.consensus.Members;
import io.gridshed.replication.consensus.PreVoteOrder;
import io.gridshed.replication.consensus.ProposalTracker;
import io.gridshed.replication.consensus.QuorumBarrier;
import io.gridshed.replication.consensus.ReachabilityProbe;
import io.gridshed.replication.consensus.RestartRule;
import io.gridshed.replication.consensus.SlowFlushDetector;
import io.gridshed.replication.consensus.SnapshotSchedule;
import io.gridshed.replication.consensus.SoleVoterCheck;
import io.gridshed.replication.consensus.VoteFilter;
import io.gridshed.replication.consensus.VoterDiscovery;
import io.gridshed.replication.proto.ReplicaStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link ReplicatedLog} on Apache Ratis. */
public final class RaftLog implements ReplicatedLog {
    private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
    private static final Duration FOLLOWER_SILENCE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(2);
    private static final Duration LEADER_SILENCE_TIMEOUT = Duration.ofSeconds(5);

    /** A removed node's other log may need its vote to remove it too. */
    private static final Duration REMOVAL_EXIT_DELAY = Duration.ofSeconds(10);

    private static final long NOT_LEADING = -1;

    private final LogOptions options;
    private final CheckpointProposer checkpoints;
    private final ReplicaDirectory directory;
    private final VoteFilter voteFilter = new VoteFilter();
    private final Leadership leadership = new Leadership();
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final ProposalTracker proposals;
    private final SnapshotStore snapshots;
    private final StateMachineAdapter adapter;
    private final GuardedTransport transport;
    private final RaftServer server;
    private final LocalReplica replica;
    private final PeerClient peers;
    private final VoterDiscovery discovery;
    private final QuorumBarrier barrier;
    private final ProposalSender sender;
    private final Thread monitorThread;

    /** Keeps {@link #close} from overlapping a start in the background. */
    private final Object startLock = new Object();

    /** Runs barrier rounds, timeouts and leadership listeners. */
    private final ScheduledThreadPoolExecutor timerThread;

    /** Submits proposals, which blocks while the disk is behind. */
    private final ScheduledThreadPoolExecutor senderThread;

    /** Replaces stalled connections and discovers voters, which blocks for seconds. */
    private final ScheduledThreadPoolExecutor reconnectThread;

    /** Runs {@link LeaderSupervisor}, which waits for peers. */
    private final ScheduledThreadPoolExecutor supervisorThread;

    private volatile boolean isStarted;
    private volatile @Nullable CatchUp catchUp;
    private long ledTerm = NOT_LEADING;

    private enum StartMode {
        CHECK_SOLE_VOTER,
        AS_STORED,
        AS_NON_MEMBER
    }

    /**
     * Restores the newest snapshot into {@code stateMachine} and starts the replica. Does not wait for peers.
     *
     * @throws UncheckedIOException if the port is taken, or the directory is locked or corrupt
     */
    public static ReplicatedLog startLog(LogOptions options, StateMachine stateMachine) {
        RaftLog log = createLog(options, stateMachine, CompletableFuture.completedFuture(null));
        try {
            log.startReplica(StartMode.CHECK_SOLE_VOTER);
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
        log.monitorThread.start();
        return log;
    }

    /**
     * Like {@link #startLog}, but returns at once, and reads the disk in the background when {@code precondition} has
     * completed in any way. Until then the log is not ready. A failure to start is a fatal error of the log.
     */
    public static ReplicatedLog startLogAfter(
            CompletableFuture<?> precondition, LogOptions options, StateMachine stateMachine) {
        RaftLog log = createLog(options, stateMachine, precondition);
        log.monitorThread.start();
        return log;
    }

    private static RaftLog createLog(LogOptions options, StateMachine stateMachine, CompletableFuture<?> precondition) {
        RatisSettings.disableProcessExit();
        try {
            return new RaftLog(options, stateMachine, precondition);
        } catch (IOException | RuntimeException e) {
            throw createStartFailure(options, e);
        }
    }

    private static UncheckedIOException createStartFailure(LogOptions options, Exception cause) {
        return new UncheckedIOException(
                "Cannot start log " + options.groupName() + " on port="
                        + options.getLocalPeer().port() + " in directory=" + options.directory() + ": "
                        + Throwables.getRootCause(cause),
                new IOException(cause));
    }

    private RaftLog(LogOptions options, StateMachine stateMachine, CompletableFuture<?> precondition)
            throws IOException {
        this.options = options;
        checkpoints = new CheckpointProposer(options, stateMachine);
        directory = OfflineReplicas.openDirectory(options);
        timerThread = createExecutor(options.groupName() + "-timer");
        senderThread = createExecutor(options.groupName() + "-sender");
        reconnectThread = createExecutor(options.groupName() + "-reconnect");
        supervisorThread = createExecutor(options.groupName() + "-supervisor");
        monitorThread = Thread.ofPlatform()
                .name(options.groupName() + "-monitor")
                .daemon()
                .unstarted(() -> runMonitor(precondition));
        proposals = new ProposalTracker(options.groupName(), options.tuning().appendTimeout());
        snapshots = new SnapshotStore(directory.getGroupDirectory());
        adapter =
                new StateMachineAdapter(stateMachine, options, directory, snapshots, proposals, new AdapterListener());

        var parameters = new Parameters();
        GrpcConfigKeys.TLS.setConf(parameters, RatisSettings.createTlsConfig(options));
        var protocol = new PeerProtocol(options.groupName());
        var peerService = protocol.createService(
                this::getReplica, this::fenceTerm, this::getAppenders, snapshots.getReceiver(), this::addPeers);
        var callerFilter = new CallerFilter(
                options.nodeId(),
                protocol.getStatusMethod().getFullMethodName(),
                options.getCallerSite(),
                this::isUnknownCallerAccepted);
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters, (builder, _) -> builder.addService(peerService).intercept(callerFilter));
        transport = new GuardedTransport(
                new GrpcFactory(parameters),
                voteFilter,
                new PreVoteOrder(options.tuning().electionTimeout(), Ticker.systemTicker()),
                new ElectionDeadline(
                        options.tuning().electionTimeout().multipliedBy(2),
                        SuspendAwareTicker.SYSTEM,
                        new LocalCandidacy()),
                directory,
                snapshots,
                this::getPeers,
                this::failLog);
        parameters.put(GuardedRpcType.TRANSPORT_PARAMETER, transport, GuardedTransport.class);

        // A voter on an empty directory learns the membership from a leader, so it can never found a group.
        List<RaftPeer> initialPeers =
                directory.isInitialized() || !options.getLocalPeer().isVoter()
                        ? options.peers().stream().map(RatisTypes::toRaftPeer).toList()
                        : List.of();
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(options.nodeId()))
                .setGroup(RaftGroup.valueOf(RatisTypes.toGroupId(options.groupName()), initialPeers))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.createProperties(options, directory.getRoot()))
                .setParameters(parameters)
                .setStateMachine(adapter)
                .build();
        peers = new PeerClient(options);
        replica = new LocalReplica(server, options, directory, snapshots, peers, this::isReady, checkpoints);
        discovery = new VoterDiscovery(options.nodeId(), replica, peers);
        sender = new ProposalSender(options, proposals, replica, peers, senderThread, this::runGuarded);
        barrier = new QuorumBarrier(options, replica, peers, adapter.getAppliedPosition(), timerThread);
    }

    /** Returns the replica's last entry instead of starting it, if {@link SoleVoterCheck} must come first. */
    private Optional<TermIndex> startReplica(StartMode mode) {
        synchronized (startLock) {
            try {
                if (isStarted || isStopped.get()) {
                    return Optional.empty();
                }
                Optional<TermIndex> soleVoterEntry = prepareFiles(mode);
                if (soleVoterEntry.isEmpty()) {
                    startServer();
                }
                return soleVoterEntry;
            } catch (IOException | RuntimeException e) {
                throw createStartFailure(options, e);
            }
        }
    }

    private Optional<TermIndex> prepareFiles(StartMode mode) throws IOException {
        boolean hasOtherVoters = !options.getOtherVoters().isEmpty();
        try (var storedLog = new StoredLog(directory, snapshots)) {
            storedLog.repairFiles(hasOtherVoters);
            if (mode == StartMode.AS_NON_MEMBER) {
                storedLog.overrideMembership(options.getOtherVoters());
            }
            return mode == StartMode.CHECK_SOLE_VOTER && hasOtherVoters && !directory.isDataLossAccepted()
                    ? storedLog.findLastEntryOfSoleVoter(options.nodeId())
                    : Optional.empty();
        }
    }

    private void startServer() throws IOException {
        server.start();
        replica.checkLogIsContiguous();
        if (directory.consumeDataLossAcceptance()) {
            LOG.warn(
                    "Node {} trusts its copy of log {} at an operator's request",
                    options.nodeId(),
                    options.groupName());
            ReplicaStatus status = replica.getStatus();
            voteFilter.updateBounds(new RestartRule.Bounds(status.getTerm(), LogPosition.getLastEntry(status)));
        }
        isStarted = true;
        sender.markServerStarted();
        schedulePeriodicTask(timerThread, TICK_INTERVAL, this::runTick);
        schedulePeriodicTask(timerThread, SlowFlushDetector.SAMPLE_INTERVAL, replica::sampleFlush);
        schedulePeriodicTask(timerThread, ReachabilityProbe.PROBE_INTERVAL, replica.getReachability()::startProbe);
        var supervisor = new LeaderSupervisor(options, replica, peers, transport, () -> {
            var _ = sender.proposeEntry(null);
        });
        schedulePeriodicTask(supervisorThread, TICK_INTERVAL, () -> {
            replica.checkTermIsStored();
            supervisor.superviseLeader();
        });
        schedulePeriodicTask(supervisorThread, ANNOUNCEMENT_INTERVAL, this::announceMembers);
        schedulePeriodicTask(reconnectThread, Duration.ofSeconds(1), discovery::queryVoters);
        schedulePeriodicTask(
                reconnectThread,
                Duration.ofSeconds(1),
                () -> transport
                        .getAppenders()
                        .forEach(appender -> appender.reconnectIfSilent(FOLLOWER_SILENCE_TIMEOUT)));
    }

    @Override
    public CompletableFuture<AppliedEntry> appendEntry(byte[] entry) {
        ReplicatedLog.checkEntrySize(entry);
        return checkpoints.appendAfterCheckpoint(ready, () -> sender.proposeEntry(entry));
    }

    @Override
    public CompletableFuture<Long> readBarrier() {
        return isStopped.get()
                ? CompletableFuture.failedFuture(
                        new LogUnavailableException("Log " + options.groupName() + " is closed"))
                : barrier.awaitBarrier();
    }

    @Override
    public CompletableFuture<Void> awaitReady() {
        return ready.copy();
    }

    @Override
    public LogStatus getStatus() {
        return new LogStatus(
                options.nodeId(),
                isReady(),
                leadership.isLeader(),
                replica.findLeader()
                        .filter(_ -> hasLeaderContact())
                        .map(LogPeer::nodeId)
                        .orElse(null),
                replica.getInfo().getCurrentTerm(),
                adapter.getAppliedPosition().getPosition().index(),
                replica.getMembers(),
                replica.getHealth().isStalled());
    }

    /** A non-voter never stands for election, so Ratis never makes it forget a leader. */
    private boolean hasLeaderContact() {
        return replica.getInfo().isLeader()
                || transport.getLeaderContactTime().elapsedTimeMs() < LEADER_SILENCE_TIMEOUT.toMillis();
    }

    @Override
    public void addLeaderHealthCheck(String name, BooleanSupplier isHealthy) {
        replica.getHealth().addCheck(name, isHealthy);
    }

    @Override
    public void addLeadershipListener(LeadershipListener listener) {
        leadership.addListener(listener);
    }

    @Override
    public CompletableFuture<Void> transferLeadership() {
        return replica.getInfo().isLeader()
                ? CompletableFuture.completedFuture(transport.getAppenders())
                        .thenComposeAsync(replica::transferLeadership, senderThread)
                : CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<LogPeer> members) {
        checkArgument(members.stream().anyMatch(LogPeer::isVoter), "members=%s has no voter", members);
        return replica.findLeader()
                .map(leader -> peers.changeMembers(leader, members))
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new LogUnavailableException("Log " + options.groupName() + " has no leader")));
    }

    @Override
    public CompletableFuture<Long> exportSnapshot(Path exportDirectory) {
        var exporter = new SnapshotExporter(options, snapshots, adapter, sender, isStopped::get, this::failLog);
        return readBarrier()
                .thenApplyAsync(index -> exporter.writeExport(index, exportDirectory), Thread::startVirtualThread);
    }

    @Override
    public void requestSnapshot() {
        adapter.getSnapshotSchedule().requestSnapshot();
        // A snapshot starts only with an entry.
        var _ = sender.proposeEntry(null);
    }

    @Override
    public synchronized void close() {
        stopLog();
        synchronized (startLock) {
            monitorThread.interrupt();
        }
        peers.close();
        // RaftServer.close would release the directory only in the background.
        replica.close();
        try {
            server.close();
        } catch (IOException e) {
            LOG.warn("Cannot close log {}", options.groupName(), e);
        }
        List.of(timerThread, senderThread, reconnectThread, supervisorThread).forEach(ThreadPoolExecutor::shutdown);
        if (monitorThread.isAlive() && !monitorThread.equals(Thread.currentThread())) {
            Uninterruptibles.joinUninterruptibly(monitorThread);
        }
    }

    private boolean isReady() {
        return ready.isDone() && !isStopped.get();
    }

    /** A new replica may have to catch up from the node that it replaces, which its configuration no longer lists. */
    private boolean isUnknownCallerAccepted(String nodeId) {
        return !directory.isInitialized()
                || replica.getMembers().stream().map(LogPeer::nodeId).anyMatch(nodeId::equals)
                || (isStarted && discovery.isNewVoter(nodeId));
    }

    private void addPeers(List<LogPeer> members) {
        CatchUp started = catchUp;
        if (started != null && !ready.isDone()) {
            started.addPeers(members);
        }
    }

    /** A follower refuses appends until it has heard from the voters, and its configuration may list none of them. */
    private void announceMembers() {
        List<LogPeer> members = replica.getMembers();
        Set<String> silentIds = transport.getAppenders().stream()
                .filter(appender -> appender.getSilence().compareTo(ANNOUNCEMENT_INTERVAL) > 0)
                .map(appender -> appender.getFollowerId().toString())
                .collect(Collectors.toSet());
        members.stream()
                .filter(member -> silentIds.contains(member.nodeId()))
                .forEach(follower -> peers.announceMembers(follower, members));
    }

    private PeerClient getPeers() {
        return peers;
    }

    private LocalReplica getReplica() {
        if (!isStarted || isStopped.get()) {
            throw new LogUnavailableException("Log " + options.groupName() + " is not running");
        }
        return replica;
    }

    private CompletableFuture<?> fenceTerm(long term) {
        return transport.fenceTerm(term);
    }

    private List<FollowerAppender> getAppenders() {
        return transport.getAppenders();
    }

    private void runMonitor(CompletableFuture<?> precondition) {
        try {
            precondition.handle((_, _) -> true).get();
            Optional<TermIndex> soleVoterEntry = startReplica(StartMode.CHECK_SOLE_VOTER);
            if (soleVoterEntry.isPresent()) {
                boolean isOutdated =
                        SoleVoterCheck.isDiskOutdated(options, peers, RatisTypes.toPosition(soleVoterEntry.get()));
                startReplica(isOutdated ? StartMode.AS_NON_MEMBER : StartMode.AS_STORED);
            }
            var started = new CatchUp(options, replica, peers, voteFilter);
            catchUp = started;
            started.runUntilReady(() -> sender.proposeEntry(null));
            directory.markInitialized();
            checkpoints.commitCheckpoint(replica, peers, sender::proposeEntry);
            LOG.info("Node {} has caught up with log {}", options.nodeId(), options.groupName());
            ready.complete(null);
            timerThread.execute(this::updateLeadership);
            new FailoverTrigger(options, server, replica, transport::getLeaderContactTime, transport.getPreVoteOrder())
                    .watchLeader();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException | ExecutionException | RuntimeException e) {
            failLog(e);
        }
    }

    private void runTick() {
        if (replica.hasStopped()) {
            if (stopLog()) {
                LOG.warn(
                        "Log {} has stopped. Unless an error precedes this, the node has left the group",
                        options.groupName());
                closeAndReport(new IllegalStateException(
                        "The Raft server stopped after an error or its removal from the group"));
            }
            return;
        }
        updateLeadership();
        replica.updateHealth();
        proposals.failExpired();
        peers.closeSilentConnections();
        SnapshotSchedule schedule = adapter.getSnapshotSchedule();
        if (isReady() && (schedule.detectEndOfBulkLoad() || schedule.detectCostlyInterval())) {
            // A snapshot starts only with an entry. If this one fails, the next one starts it.
            var _ = sender.proposeEntry(null);
        }
        if (proposals.hasQueued()) {
            sender.scheduleSend();
        }
    }

    private void updateLeadership() {
        long term = isReady() && replica.getInfo().isLeaderReady()
                ? replica.getInfo().getCurrentTerm()
                : NOT_LEADING;
        if (term != ledTerm) {
            ledTerm = term;
            // Another node may have led in between, so listeners see the end of every term.
            leadership.setLeader(false);
            leadership.setLeader(term != NOT_LEADING);
            LOG.debug(
                    "stage={} log={} term={}",
                    term == NOT_LEADING ? "following" : "leading",
                    options.groupName(),
                    term);
        }
    }

    /** Stops answering. Returns false if the log had already stopped. */
    private boolean stopLog() {
        if (isStopped.getAndSet(true)) {
            return false;
        }
        proposals.close();
        ready.completeExceptionally(new LogUnavailableException("Log " + options.groupName() + " is closed"));
        timerThread.execute(this::updateLeadership);
        return true;
    }

    private void failLog(Throwable error) {
        if (stopLog()) {
            LOG.error("Log {} in directory={} has failed", options.groupName(), options.directory(), error);
            closeAndReport(error);
        }
    }

    /** Closes the replica on a new thread, since the caller may be one that closing waits for. */
    private void closeAndReport(Throwable error) {
        boolean mayBeRemoved = isStarted && !replica.getInfo().isAlive();
        Thread.ofPlatform().name(options.groupName() + "-failure").start(() -> {
            Uninterruptibles.sleepUninterruptibly(mayBeRemoved ? REMOVAL_EXIT_DELAY : Duration.ZERO);
            options.fatalErrorHandler().accept(error);
            close();
        });
    }

    private void runGuarded(Runnable task) {
        try {
            if (!isStopped.get()) {
                task.run();
            }
        } catch (RuntimeException | Error e) {
            failLog(e);
        }
    }

    private void schedulePeriodicTask(ScheduledThreadPoolExecutor executor, Duration interval, Runnable task) {
        var _ = executor.scheduleWithFixedDelay(() -> runGuarded(task), 0, interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns an executor that discards tasks once it is shut down; their futures end by timeout or on close. */
    private static ScheduledThreadPoolExecutor createExecutor(String name) {
        return new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    }

    private final class LocalCandidacy implements ElectionDeadline.Candidacy {
        @Override
        public boolean isCandidate(long term) {
            return !isStopped.get()
                    && replica.getInfo().isCandidate()
                    && replica.getInfo().getCurrentTerm() == term;
        }

        @Override
        public boolean isMajority(Set<String> otherVoterIds) {
            return Members.isMajority(replica.getVoterSets(), Sets.union(otherVoterIds, Set.of(options.nodeId())));
        }
    }

    private final class AdapterListener implements StateMachineAdapter.Listener {
        @Override
        public void onEntryCommitted() {
            // Wakes the senders so that they announce the new commit index.
            transport.getAppenders().forEach(FollowerAppender::notifyLogAppender);
        }

        @Override
        public void onLeaderChange() {
            if (isStarted) {
                sender.scheduleSend();
                timerThread.execute(() -> runGuarded(RaftLog.this::updateLeadership));
            }
        }

        @Override
        public void onFatalError(Throwable error) {
            failLog(error);
        }
    }
}
