package io.gridshed.replication.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ticker;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.consensus.CheckpointProposer;
import io.gridshed.replication.consensus.Envelope;
import io.gridshed.replication.consensus.Members;
import io.gridshed.replication.consensus.MembershipSteps;
import io.gridshed.replication.consensus.PeerCaller;
import io.gridshed.replication.consensus.ReachabilityProbe;
import io.gridshed.replication.consensus.ReplicaView;
import io.gridshed.replication.consensus.StallDetector;
import io.gridshed.replication.proto.MemberList;
import io.gridshed.replication.proto.ReplicaStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.LeaderNotReadyException;
import org.apache.ratis.protocol.exceptions.LeaderSteppingDownException;
import org.apache.ratis.protocol.exceptions.ResourceUnavailableException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.JavaUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queries and commands to this process's Ratis server. Thread-safe. A command may block while the disk is behind. */
final class LocalReplica implements ReplicaView {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReplica.class);
    private static final Duration TERM_WRITE_TIMEOUT = Duration.ofSeconds(10);

    private final RaftServer server;
    private final RaftServer.Division division;
    private final RaftGroupId groupId;
    private final LogOptions options;
    private final ReplicaDirectory directory;
    private final SnapshotStore snapshots;
    private final BooleanSupplier readiness;
    private final CheckpointProposer checkpoints;
    private final BackoffProperties timeouts;
    private final ReachabilityProbe reachability;
    private final ReplicaHealth health = new ReplicaHealth();
    private final StallDetector termWriteDetector = new StallDetector(TERM_WRITE_TIMEOUT, Ticker.systemTicker());
    private final ClientId clientId = ClientId.randomId();
    private final Map<Set<LogPeer>, CompletableFuture<Void>> changesByMembers = new HashMap<>();
    private final AtomicLong nextCallId = new AtomicLong();
    private volatile @Nullable Membership membership;

    private record Membership(
            RaftConfiguration configuration,
            List<LogPeer> members,
            List<List<LogPeer>> voterSets,
            List<MemberList> voterLists) {
        static Membership convertConfiguration(RaftConfiguration configuration) {
            List<LogPeer> members = new ArrayList<>(RatisTypes.toLogPeers(configuration.getAllPeers(), true));
            members.addAll(RatisTypes.toLogPeers(configuration.getAllPeers(RaftPeerRole.LISTENER), false));
            List<List<LogPeer>> voterSets = Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
                    .filter(peers -> !peers.isEmpty())
                    .map(peers -> RatisTypes.toLogPeers(peers, true))
                    .toList();
            return new Membership(
                    configuration,
                    List.copyOf(members),
                    voterSets,
                    voterSets.stream().map(Members::toMemberList).toList());
        }
    }

    LocalReplica(
            RaftServer server,
            LogOptions options,
            ReplicaDirectory directory,
            SnapshotStore snapshots,
            PeerCaller peers,
            BooleanSupplier readiness,
            CheckpointProposer checkpoints)
            throws IOException {
        this.server = server;
        this.options = options;
        this.directory = directory;
        this.snapshots = snapshots;
        this.readiness = readiness;
        this.checkpoints = checkpoints;
        groupId = RatisTypes.toGroupId(options.groupName());
        division = server.getDivision(groupId);
        timeouts = BackoffProperties.installProperties(division, directory);
        reachability = new ReachabilityProbe(options.nodeId(), this, peers);
        health.addCheck("inbound_connections", reachability::isReachable);
    }

    DivisionInfo getInfo() {
        return division.getInfo();
    }

    /** Returns whether Ratis has stopped the server, or has closed the log after a write error. */
    boolean hasStopped() {
        return !getInfo().isAlive() || !division.getRaftLog().isOpened();
    }

    ReplicaHealth getHealth() {
        return health;
    }

    void sampleFlush() {
        if (!hasStopped()) {
            health.sampleFlush(division);
        }
    }

    void updateHealth() {
        health.updateHealth(division);
        var _ = timeouts.updateTimeout();
    }

    ReachabilityProbe getReachability() {
        return reachability;
    }

    /** Throws if a write of the term has failed, after which Ratis carries on. One thread calls this regularly. */
    void checkTermIsStored() {
        long term = getInfo().getCurrentTerm();
        long storedTerm = getStoredTerm();
        // No lock covers every write of the term. One that is merely slow has a temporary file.
        boolean isBeingWritten = storedTerm < term
                && Files.isRegularFile(directory.getSegmentDirectory().resolve("raft-meta.tmp"));
        checkState(
                !termWriteDetector.detectStall(storedTerm, isBeingWritten ? storedTerm : term),
                "Cannot write term=%s to directory=%s",
                term,
                directory.getSegmentDirectory());
    }

    /** The result exceeds the term that Ratis reports after a vote of {@link InitializingVoter}. */
    private long getStoredTerm() {
        try {
            return division.getRaftStorage().getMetadataFile().getMetadata().getTerm();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void close() {
        division.close();
    }

    /** Throws if entries between the snapshot and the log are missing; Ratis would wait for them forever. */
    void checkLogIsContiguous() throws IOException {
        long startIndex = division.getRaftLog().getStartIndex();
        long snapshotIndex = snapshots.getLastEntry().getIndex();
        if (startIndex > snapshotIndex + 1) {
            throw new IOException("The log has startIndex=" + startIndex + " but snapshotIndex=" + snapshotIndex);
        }
    }

    @Override
    public ReplicaStatus getStatus() {
        // Readiness is read first: a reply that claims it must report an entry from after the catch-up.
        boolean isReady = readiness.getAsBoolean();
        // Likewise the fence: the entry must include every append that preceded it.
        long fencedTerm = directory.getFencedTerm();
        TermIndex lastEntry = RatisTypes.getLastEntry(division, snapshots);
        RaftPeerId leaderId = getInfo().getLeaderId();
        return ReplicaStatus.newBuilder()
                .setNodeId(options.nodeId())
                .setTerm(Math.max(getInfo().getCurrentTerm(), getStoredTerm()))
                .setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .setIsInitialized(directory.isInitialized())
                .setIsReady(isReady)
                .setPreparedCheckpoint(checkpoints.getPreparedCheckpoint())
                .setFencedTerm(fencedTerm)
                .setLeaderId(leaderId == null ? "" : leaderId.toString())
                .setIsStalled(health.isStalled())
                .setIsDiskSlow(health.isDiskSlow())
                .setUnreachableLeaderId(reachability.getUnreachableLeaderId())
                .addAllFailedChecks(health.getFailedChecks())
                .addAllVoterSets(getMembership().voterLists())
                .build();
    }

    @Override
    public List<List<LogPeer>> getVoterSets() {
        return getMembership().voterSets();
    }

    @Override
    public List<LogPeer> getMembers() {
        return getMembership().members();
    }

    /** Every barrier and status reads the membership, so it is converted once per configuration. */
    @SuppressWarnings("ReferenceEquality") // A configuration is immutable.
    private Membership getMembership() {
        RaftConfiguration configuration = division.getRaftConf();
        Membership current = membership;
        if (current == null || current.configuration() != configuration) {
            current = Membership.convertConfiguration(configuration);
            membership = current;
        }
        return current;
    }

    @Override
    public Optional<LogPeer> findLeader() {
        RaftPeerId leaderId = getInfo().getLeaderId();
        return leaderId == null
                ? Optional.empty()
                : getMembers().stream()
                        .filter(peer -> peer.nodeId().equals(leaderId.toString()))
                        .findFirst();
    }

    /** Appends an enveloped entry if this replica leads. Returns a future of true if it certainly did not. */
    CompletableFuture<Boolean> proposeEntry(byte[] entry) {
        if (!getInfo().isLeaderReady()
                || Envelope.decodeEnvelope(ByteBuffer.wrap(entry)).term()
                        != getInfo().getCurrentTerm()) {
            return CompletableFuture.completedFuture(true);
        }
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(groupId)
                .setCallId(nextCallId.incrementAndGet())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        return submitCommand(() -> server.submitClientRequestAsync(request)).handle((_, error) -> isRefusal(error));
    }

    /** Replaces the members, if this replica leads. A failure can leave some of the steps done. */
    synchronized CompletableFuture<Void> changeMembers(List<LogPeer> members, List<FollowerAppender> appenders) {
        // Ratis refuses a second request while a new member catches up, even an equal one.
        changesByMembers.values().removeIf(CompletableFuture::isDone);
        return changesByMembers.computeIfAbsent(Set.copyOf(members), _ -> startChange(members, appenders));
    }

    private CompletableFuture<Void> startChange(List<LogPeer> members, List<FollowerAppender> appenders) {
        Map<String, Duration> silences = appenders.stream()
                .collect(Collectors.toMap(
                        appender -> appender.getFollowerId().toString(), FollowerAppender::getSilence));
        // Voters that are down go first, so that each step has a majority. The leader goes last, since it then stops.
        return changeMembers(
                members,
                Comparator.comparing(
                        (LogPeer voter) -> silences.getOrDefault(voter.nodeId(), Duration.ofMillis(-1)),
                        Comparator.reverseOrder()));
    }

    private CompletableFuture<Void> changeMembers(List<LogPeer> target, Comparator<LogPeer> removalOrder) {
        List<LogPeer> current = getMembers();
        List<LogPeer> next = MembershipSteps.planNextStep(current, target, removalOrder);
        // The comparison keeps a concurrent change from turning this step into one of several voters.
        var arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(selectPeers(current, true))
                .setListenersInCurrentConf(selectPeers(current, false))
                .setServersInNewConf(selectPeers(next, true))
                .setListenersInNewConf(selectPeers(next, false))
                .build();
        var request =
                new SetConfigurationRequest(clientId, server.getId(), groupId, nextCallId.incrementAndGet(), arguments);
        CompletableFuture<Void> step = submitCommand(() -> server.setConfigurationAsync(request));
        // Ratis completes a step in the middle of its own processing of the commit.
        return next.equals(target)
                ? step
                : step.thenComposeAsync(
                        _ -> changeMembers(target, removalOrder),
                        Thread.ofPlatform()
                                .name(options.groupName() + "-membership")
                                .daemon()::start);
    }

    /** Becomes a follower without a successor. */
    CompletableFuture<Void> stepDown() {
        return transferLeadershipTo(null);
    }

    /** Makes a voter the leader. Blocks for seconds. The caller repeats the call if this replica still leads. */
    void transferLeadership(String successorId) {
        try {
            transferLeadershipTo(RaftPeerId.valueOf(successorId)).join();
        } catch (CompletionException refusal) {
            // Ratis refuses a transfer before the first commit of the term, and during a membership change.
            try {
                if (getInfo().isLeader()) {
                    server.getServerRpc()
                            .startLeaderElection(RatisTypes.createElectionRequest(
                                    options.groupName(), options.nodeId(), getStatus(), successorId));
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn(
                        "Cannot hand log {} over to node {}: {}; {}",
                        options.groupName(),
                        successorId,
                        refusal.getMessage(),
                        e.toString());
            }
        }
    }

    /** Hands leadership to the responsive voter with the longest log. */
    CompletableFuture<Void> transferLeadership(List<FollowerAppender> appenders) {
        Optional<FollowerAppender> successor = appenders.stream()
                .filter(appender -> division.getRaftConf().getPeer(appender.getFollowerId()) != null)
                .filter(appender ->
                        appender.getSilence().compareTo(options.tuning().electionTimeout()) < 0)
                .max(Comparator.comparingLong(appender -> appender.getFollower().getMatchIndex()));
        if (successor.isEmpty()) {
            return CompletableFuture.failedFuture(
                    new LogUnavailableException("No other voter of log " + options.groupName() + " is reachable"));
        }
        return transferLeadershipTo(successor.get().getFollowerId());
    }

    private CompletableFuture<Void> transferLeadershipTo(@Nullable RaftPeerId successorId) {
        var request = new TransferLeadershipRequest(
                clientId,
                server.getId(),
                groupId,
                nextCallId.incrementAndGet(),
                successorId,
                options.tuning().electionTimeout().multipliedBy(6).toMillis());
        return submitCommand(() -> server.transferLeadershipAsync(request));
    }

    /** {@code NotLeaderException} is no refusal: a deposed leader also reports it for entries that it appended. */
    private static boolean isRefusal(@Nullable Throwable error) {
        Throwable cause = error == null ? null : JavaUtils.unwrapCompletionException(error);
        return cause instanceof LeaderNotReadyException
                || cause instanceof LeaderSteppingDownException
                || cause instanceof ResourceUnavailableException;
    }

    private static List<RaftPeer> selectPeers(List<LogPeer> members, boolean areVoters) {
        return members.stream()
                .filter(member -> member.isVoter() == areVoters)
                .map(RatisTypes::toRaftPeer)
                .toList();
    }

    private static CompletableFuture<Void> submitCommand(Callable<CompletableFuture<RaftClientReply>> command) {
        try {
            return command.call().thenAccept(reply -> {
                if (reply.getException() != null) {
                    throw new CompletionException(reply.getException());
                }
            });
        } catch (Exception e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
