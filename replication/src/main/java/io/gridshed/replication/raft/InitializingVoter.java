package io.gridshed.replication.raft;

import io.gridshed.replication.consensus.LogPosition;
import io.gridshed.replication.consensus.VoteFilter;
import io.gridshed.replication.consensus.VoteRequest;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorageMetadata;

/**
 * Votes for a replica that Ratis has not initialized, which refuses every vote request until a leader has contacted it.
 * A group that needs this vote to elect that leader would wait forever. {@link VoteFilter} covers what the replica has
 * forgotten.
 */
final class InitializingVoter {
    private InitializingVoter() {}

    /** The caller holds the lock of {@code division}, and no append is in progress. */
    static RequestVoteReplyProto decideVote(
            RequestVoteRequestProto request, RaftServer.Division division, LogPosition lastEntry, VoteFilter voteFilter)
            throws IOException {
        VoteRequest vote = RatisTypes.toVoteRequest(request);
        voteFilter.checkVote(vote);
        long term = division.getInfo().getCurrentTerm();
        boolean isGranted = vote.candidateLastEntry().compareTo(lastEntry) >= 0
                && (vote.isPreVote() || vote.candidateTerm() > term);
        if (isGranted && !vote.isPreVote()) {
            // Ratis keeps its earlier term until an append arrives, and the filter passes none below this term.
            voteFilter.recordVote(vote.candidateTerm());
            var candidateId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
            division.getRaftStorage()
                    .getMetadataFile()
                    .persist(RaftStorageMetadata.valueOf(vote.candidateTerm(), candidateId));
        }
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(
                        RatisTypes.createReplyHeader(request.getServerRequest()).setSuccess(isGranted))
                .setTerm(term)
                .build();
    }
}
