package io.gridshed.agent;

import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one transport tries a bootstrap node. The learned nodes may all have been replaced, but a moved device's
 * bootstrap nodes are those of its former region. So they take every other turn, and never replace the learned list.
 * Their redirect can, so a curtailed device first tries the nodes that it had before.
 */
final class BootstrapFallback {
    private final DeviceCore core;

    /** The nodes that the transport has tried since the last reply or redirect. */
    private int triedCount;

    BootstrapFallback(DeviceCore core) {
        this.core = core;
    }

    /** Counts a turn. Returns null if it is a learned node's, as all are until each of those has had two. */
    @Nullable
    NodeAddress selectNode() {
        List<NodeAddress> learnedNodes = core.getNodeList().getNodes();
        int turn = triedCount++ - 2 * learnedNodes.size();
        if (turn < 0 || turn % 2 == 1) {
            return null;
        }
        NodeList bootstrapNodes = core.getCredentials().bootstrapNodes();
        List<NodeAddress> formerNodes = core.getFormerNodes().stream()
                .filter(node -> !bootstrapNodes.getNodes().contains(node))
                .toList();
        List<NodeAddress> otherNodes = Stream.concat(
                        formerNodes.stream(),
                        IntStream.range(0, bootstrapNodes.getNodes().size())
                                .mapToObj(rank -> bootstrapNodes.getRankedNode(
                                        core.getCredentials().deviceId(), rank)))
                .filter(node -> !learnedNodes.contains(node))
                .toList();
        return otherNodes.isEmpty() ? null : otherNodes.get(turn / 2 % otherNodes.size());
    }

    void resetTurns() {
        triedCount = 0;
    }

    void transferState(AgentRecords records) {
        triedCount = records.transferInt(triedCount);
    }
}
