package io.gridshed.replication.raft;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Passes a leader's entries and snapshot chunks to Ratis, so that the log, the snapshot and the membership agree.
 * {@link AppendSerializer} must order the calls.
 */
final class FollowerLog {
    private final RaftServer server;
    private final RaftServer.Division division;
    private final SnapshotStore snapshots;
    private final SoleVoterGuard soleVoterGuard;

    FollowerLog(
            RaftServer server, RaftServer.Division division, SnapshotStore snapshots, SoleVoterGuard soleVoterGuard) {
        this.soleVoterGuard = soleVoterGuard;
        this.server = server;
        this.division = division;
        this.snapshots = snapshots;
    }

    CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request) throws IOException {
        if (isLeaderOrCandidate()) {
            recognizeLeader(request.getServerRequest(), request.getLeaderTerm());
        }
        return runAsFollower(request.getLeaderTerm(), () -> {
            TermIndex lastEntry = TermIndex.valueOf(request.getEntriesList().getLast());
            if (division.getRaftConf().getLogEntryIndex() > lastEntry.getIndex() && hasDurableEntry(lastEntry)) {
                return acknowledgeRetransmission(request, lastEntry);
            }
            CompletableFuture<AppendEntriesReplyProto> reply = server.appendEntriesAsync(request);
            if (isMembershipMissing(request.getEntriesList())) {
                // Ratis adopts the request's memberships, and drops them again if it then truncates conflicting
                // entries. The repetition finds no conflict, and writes nothing.
                var _ = server.appendEntriesAsync(
                        request.toBuilder().setLeaderCommit(-1).build());
            }
            return reply;
        });
    }

    InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        recognizeLeader(request.getServerRequest(), request.getLeaderTerm());
        InstallSnapshotReplyProto reply = runAsFollower(request.getLeaderTerm(), () -> installChunk(request));
        snapshots.adoptReceivedSnapshot();
        return reply;
    }

    /**
     * Runs {@code action} under the lock with which Ratis guards the term, the role and each vote. Ratis itself releases
     * it between checking a leader's term and changing the log, so a vote could be decided on the shorter log.
     */
    private <T> T runAsFollower(long leaderTerm, CheckedSupplier<T, IOException> action) throws IOException {
        synchronized (division) {
            // A change of role waits for threads that need the lock. An outdated leader causes none.
            if (isLeaderOrCandidate() && leaderTerm >= division.getInfo().getCurrentTerm()) {
                throw new IOException("The replica is no follower of leaderTerm=" + leaderTerm);
            }
            T result = action.get();
            soleVoterGuard.updatePause(division);
            return result;
        }
    }

    private boolean isLeaderOrCandidate() {
        return division.getInfo().isLeader() || division.getInfo().isCandidate();
    }

    /** Makes the replica follow the sender, unless its term is outdated, by a heartbeat that commits nothing. */
    private void recognizeLeader(RaftRpcRequestProto header, long leaderTerm) throws IOException {
        var _ = server.appendEntriesAsync(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header)
                .setLeaderTerm(leaderTerm)
                .setLeaderCommit(-1)
                .setInitializing(true)
                .build());
    }

    /** For the request itself, Ratis would drop every later membership, although its entry stays in the log. */
    private CompletableFuture<AppendEntriesReplyProto> acknowledgeRetransmission(
            AppendEntriesRequestProto request, TermIndex lastEntry) throws IOException {
        AppendEntriesRequestProto heartbeat = request.toBuilder()
                .clearEntries()
                .setPreviousLog(lastEntry.toProto())
                .build();
        return server.appendEntriesAsync(heartbeat).thenApply(reply -> {
            var result = reply.toBuilder().setIsHearbeat(false);
            if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
                result.setMatchIndex(lastEntry.getIndex()).setNextIndex(lastEntry.getIndex() + 1);
            }
            return result.build();
        });
    }

    private boolean isMembershipMissing(List<LogEntryProto> entries) {
        return entries.stream()
                .anyMatch(entry -> entry.hasConfigurationEntry()
                        && entry.getIndex() > division.getRaftConf().getLogEntryIndex()
                        && division.getRaftLog().contains(TermIndex.valueOf(entry)));
    }

    private boolean hasDurableEntry(TermIndex entry) {
        return division.getRaftLog().contains(entry) && division.getRaftLog().getFlushIndex() >= entry.getIndex();
    }

    /** Ratis adopts a chunk's membership even if it refuses or skips the chunk, so it sees only those that it stores. */
    private InstallSnapshotReplyProto installChunk(InstallSnapshotRequestProto request) throws IOException {
        if (request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
            return createChunkReply(request, InstallSnapshotResult.NOT_LEADER);
        }
        RaftLog log = division.getRaftLog();
        TermIndex lastEntry = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
        if (log.getLastCommittedIndex() >= lastEntry.getIndex() || hasDurableEntry(lastEntry)) {
            // The log has all that the snapshot has, and later entries of it may be acknowledged.
            return createChunkReply(request, InstallSnapshotResult.SUCCESS);
        }
        checkReplicaIsIdle();
        if (request.getSnapshotChunk().getRequestIndex() == 0) {
            snapshots.deletePartialTransfers();
        }
        return request.getSnapshotChunk().getDone()
                ? snapshots
                        .getReceiver()
                        .installFiles(
                                request.getSnapshotChunk().getRequestId(), () -> installLastChunk(request, lastEntry))
                : server.installSnapshot(request.toBuilder()
                        .clearLastRaftConfigurationLogEntryProto()
                        .build());
    }

    private InstallSnapshotReplyProto installLastChunk(InstallSnapshotRequestProto request, TermIndex lastEntry)
            throws IOException {
        RaftLog log = division.getRaftLog();
        if (log.getNextIndex() > lastEntry.getIndex()) {
            // These entries contradict the snapshot. Ratis would keep them, with the rest of their segment.
            IOUtils.getFromFuture(log.truncate(lastEntry.getIndex()), () -> "truncate");
        }
        var chunk = request.toBuilder();
        if (request.hasLastRaftConfigurationLogEntryProto()) {
            // The next append would remove a membership with an index after the snapshot's.
            LogEntryProto membership = request.getLastRaftConfigurationLogEntryProto();
            chunk.setLastRaftConfigurationLogEntryProto(
                    membership.toBuilder().setIndex(Math.min(membership.getIndex(), lastEntry.getIndex())));
        }
        return server.installSnapshot(chunk.build());
    }

    /**
     * An installation discards queued log writes without completing them. It also rewrites {@code raft-meta.conf}, as
     * does applying the first entry of a term, through one temporary file without a lock. The leader repeats a refused
     * transfer.
     */
    private void checkReplicaIsIdle() throws IOException {
        if (division.getStateMachine().getLifeCycleState() == LifeCycle.State.PAUSED) {
            throw new IOException("The previous snapshot is still being restored");
        }
        RaftLog log = division.getRaftLog();
        long appliedIndex = division.getStateMachine().getLastAppliedTermIndex().getIndex();
        long commitIndex = log.getLastCommittedIndex();
        if (appliedIndex < commitIndex) {
            throw new IOException("appliedIndex=" + appliedIndex + " is still below commitIndex=" + commitIndex);
        }
        if (log.getFlushIndex() < log.getNextIndex() - 1) {
            throw new IOException("Entries after flushIndex=" + log.getFlushIndex() + " are still being written");
        }
    }

    private InstallSnapshotReplyProto createChunkReply(
            InstallSnapshotRequestProto request, InstallSnapshotResult result) {
        return InstallSnapshotReplyProto.newBuilder()
                .setServerReply(RatisTypes.createReplyHeader(request.getServerRequest())
                        .setSuccess(result == InstallSnapshotResult.SUCCESS))
                .setTerm(division.getInfo().getCurrentTerm())
                .setResult(result)
                .setRequestIndex(request.getSnapshotChunk().getRequestIndex())
                .build();
    }
}
