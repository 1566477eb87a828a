package io.gridshed.replication.raft;

import static io.gridshed.replication.raft.FollowerAppendTest.createHeader;
import static io.gridshed.replication.raft.FollowerAppendTest.createObserver;
import static io.gridshed.replication.raft.TestGroup.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.replication.LogPeer;
import io.gridshed.replication.consensus.Envelope;
import io.gridshed.replication.proto.FileProgress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileChunkReader;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;

/** Sends the messages of node 1 to a real node 0. It commits nothing. */
final class TestLeader implements AutoCloseable {
    static final long TERM = 100;

    private final ManagedChannel channel;

    private TestLeader(ManagedChannel channel) {
        this.channel = channel;
    }

    /** Creates and starts node 0, which does not wait for its peers. */
    static TestLeader startFollower(TestGroup group) {
        OfflineReplicas.createGroup(group.getOptions(0));
        return restartFollower(group);
    }

    static TestLeader restartFollower(TestGroup group) {
        OfflineReplicas.acceptDataLoss(group.getOptions(0));
        group.startNodes(0);
        return new TestLeader(FollowerAppendTest.openChannel(group.getOptions(0)));
    }

    static List<LogEntryProto> createValues(long startIndex, long endIndex) {
        return LongStream.range(startIndex, endIndex)
                .mapToObj(index -> LogEntryProto.newBuilder()
                        .setTerm(TERM)
                        .setIndex(index)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setClientId(ClientId.randomId().toByteString())
                                .setLogData(
                                        ByteString.copyFrom(Envelope.encodeEnvelope(0, index, TERM, new byte[] {'a'}))))
                        .build())
                .toList();
    }

    static LogEntryProto createMembership(long term, long index, List<LogPeer> voters) {
        var configuration = RaftConfigurationProto.newBuilder();
        voters.forEach(
                voter -> configuration.addPeers(RatisTypes.toRaftPeer(voter).getRaftPeerProto()));
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build();
    }

    /** Writes a snapshot with the one value {@code "snapshot"} and no membership. */
    static SnapshotStore writeSnapshot(Path groupDirectory, TermIndex lastEntry) throws IOException {
        var store = new SnapshotStore(groupDirectory);
        store.init(null);
        store.writeSnapshot(lastEntry, null, ListStateMachine.createSnapshot(List.of("snapshot")));
        return store;
    }

    /** Copies the files of a new snapshot in {@code directory}, and returns a heartbeat and the chunk with its manifest. */
    List<InstallSnapshotRequestProto> createChunks(Path directory, TermIndex lastEntry, LogEntryProto membership)
            throws IOException {
        SnapshotStore store = writeSnapshot(directory, lastEntry);
        String requestId = UUID.randomUUID().toString();
        var sender = new SnapshotSender(
                requestId,
                store.prepareTransfer(store.getLatestSnapshot()),
                request -> CompletableFuture.completedFuture(PeerProtocol.parseMessage(
                        FileProgress.parser(),
                        ClientCalls.blockingUnaryCall(
                                channel,
                                new PeerProtocol(TestGroup.GROUP_NAME).getTransferMethod(),
                                CallOptions.DEFAULT,
                                request.toByteArray()))));
        TestGroup.awaitCondition().until(() -> sender.continueTransfer(Duration.ofSeconds(1)));
        FileInfo manifest = store.getLatestSnapshot().getFiles().getFirst();
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader())
                .setLeaderTerm(TERM)
                .setLastRaftConfigurationLogEntryProto(membership);
        var chunk = SnapshotChunkProto.newBuilder().setRequestId(requestId).setTermIndex(lastEntry.toProto());
        InstallSnapshotRequestProto heartbeat = request.setSnapshotChunk(chunk).build();
        try (var reader = FileChunkReader.newInstance(manifest, directory.relativize(manifest.getPath()))) {
            chunk.setRequestIndex(1)
                    .addFileChunks(reader.readFileChunk(1 << 20))
                    .setDone(true);
        }
        return List.of(heartbeat, request.setSnapshotChunk(chunk).build());
    }

    /** Appends {@code entries} in the term of the last one, and expects an acknowledgement. */
    void appendEntries(TermIndex previous, List<LogEntryProto> entries) {
        AppendEntriesReplyProto reply = getResult(sendEntries(entries.getLast().getTerm(), previous, entries));
        assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
        assertThat(reply.getMatchIndex()).isEqualTo(entries.getLast().getIndex());
    }

    CompletableFuture<AppendEntriesReplyProto> sendEntries(long term, TermIndex previous, List<LogEntryProto> entries) {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader())
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .addAllEntries(entries);
        if (previous != null) {
            request.setPreviousLog(previous.toProto());
        }
        var reply = new CompletableFuture<AppendEntriesReplyProto>();
        RaftServerProtocolServiceGrpc.newStub(channel)
                .appendEntries(createObserver(reply))
                .onNext(request.build());
        return reply;
    }

    InstallSnapshotReplyProto sendChunk(InstallSnapshotRequestProto chunk) {
        var reply = new CompletableFuture<InstallSnapshotReplyProto>();
        RaftServerProtocolServiceGrpc.newStub(channel)
                .installSnapshot(createObserver(reply))
                .onNext(chunk);
        return getResult(reply);
    }

    /** Asks for a vote in the next term. */
    CompletableFuture<RequestVoteReplyProto> requestVote(TermIndex lastEntry) {
        var reply = new CompletableFuture<RequestVoteReplyProto>();
        var request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader())
                .setCandidateTerm(TERM + 1)
                .setCandidateLastEntry(lastEntry.toProto());
        RaftServerProtocolServiceGrpc.newStub(channel).requestVote(request.build(), createObserver(reply));
        return reply;
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
