package io.gridshed.cell.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.server.cell.proto.DerivedRound;
import io.gridshed.server.cell.proto.RegionRoundServiceGrpc;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.task.Signal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Has the other voters expand a compact round before it is proposed. A committed round stops every node that derives
 * other sets, so it must be known that those are a minority. Thread-safe.
 */
final class RoundConfirmer {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_ANNOUNCED_BYTES = 256 * 1024;

    private final NodeContext context;
    private final Consumer<RuntimeException> fatalErrorHandler;
    private final Supplier<List<NodeConfig>> getPeers;

    RoundConfirmer(
            NodeContext context, Supplier<List<NodeConfig>> getPeers, Consumer<RuntimeException> fatalErrorHandler) {
        this.context = context;
        this.getPeers = getPeers;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /**
     * Returns whether a majority, this node included, derives the round's checksum. If a majority agrees on another
     * checksum, this node's state is wrong, which is fatal.
     */
    boolean confirmRound(RoundEntry compact) throws InterruptedException {
        List<NodeConfig> allPeers = getPeers.get();
        List<NodeConfig> otherVoters =
                allPeers.stream().filter(NodeConfig::isVoter).toList();
        // Only its non-voters can contradict a sole voter.
        List<NodeConfig> peers = otherVoters.isEmpty() ? allPeers : otherVoters;
        int majorityCount = (peers.size() + 1) / 2 + 1;
        int expectedChecksum = compact.getDerivation().getChecksum();
        var progress = new Signal(context.runtime().getWaiter());
        List<ListenableFuture<DerivedRound>> calls = peers.stream()
                .map(peer -> startCall(peer, compact, progress::notifyWaiter))
                .toList();
        while (true) {
            boolean areAllDone = calls.stream().allMatch(Future::isDone);
            Multiset<Integer> checksums = HashMultiset.create(List.of(expectedChecksum));
            calls.stream()
                    .filter(call -> call.state() == Future.State.SUCCESS)
                    .forEach(call -> checksums.add(call.resultNow().getChecksum()));
            if (checksums.count(expectedChecksum) >= majorityCount) {
                return true;
            }
            if (checksums.entrySet().stream().anyMatch(entry -> entry.getCount() >= majorityCount)) {
                fatalErrorHandler.accept(new IllegalStateException("A round of event_id=" + compact.getEventId()
                        + " has checksum=" + expectedChecksum + " on this node, but its cell derives checksums="
                        + checksums + ": see \"A node stops at a round's checksum\" in docs/tasks/runbooks.md"));
                return false;
            }
            if (areAllDone || !progress.awaitNotification(CALL_TIMEOUT)) {
                return false;
            }
        }
    }

    /** See {@link ControlPlane#announceRound}. A larger round would take longer to send twice than to expand. */
    void announceRound(RoundEntry compact) {
        if (compact.getSerializedSize() <= MAX_ANNOUNCED_BYTES) {
            for (NodeConfig peer : getPeers.get()) {
                var _ = startCall(peer, compact, () -> {});
            }
        }
    }

    private ListenableFuture<DerivedRound> startCall(NodeConfig peer, RoundEntry compact, Runnable listener) {
        ListenableFuture<DerivedRound> call = RegionRoundServiceGrpc.newFutureStub(
                        context.channels().getChannel(peer.id(), CALL_TIMEOUT))
                .withExecutor(MoreExecutors.directExecutor())
                .deriveRound(compact);
        call.addListener(listener, MoreExecutors.directExecutor());
        return call;
    }
}
