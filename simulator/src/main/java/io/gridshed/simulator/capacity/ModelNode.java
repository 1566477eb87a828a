package io.gridshed.simulator.capacity;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One machine: its link, its connections to its peers, and the gateway process while it has power. */
final class ModelNode {
    private static final int PORT_COUNT = 3;
    private static final int MAX_VOTER_COUNT = 6;

    final int nodeIndex;
    final NodeLink link;

    private final ModelCell cell;

    /** By peer. Messages with data have a connection apart from that of barriers and acknowledgements. */
    private final Map<Integer, PeerStream> dataStreams = new HashMap<>();

    private final Map<Integer, PeerStream> controlStreams = new HashMap<>();
    private @Nullable ModelGateway gateway;
    private boolean isRunning;

    ModelNode(ModelCell cell, int nodeIndex) {
        this.cell = cell;
        this.nodeIndex = nodeIndex;
        link = new NodeLink(cell.events, cell.parameters);
    }

    /** Ports are unique in the cell. The backlog port and the MQTT port follow this one. */
    static int getDevicePort(int nodeIndex) {
        return 1 + PORT_COUNT * nodeIndex;
    }

    static int getNodeIndex(int port) {
        return (port - 1) / PORT_COUNT;
    }

    static String formatAddress(int nodeIndex) {
        int port = getDevicePort(nodeIndex);
        return "node" + nodeIndex + ":" + port + "/" + (port + 1) + "/" + (port + 2);
    }

    void startProcess() {
        isRunning = true;
        gateway = new ModelGateway(cell, this);
    }

    void cutPower() {
        isRunning = false;
        getGateway().deviceThread.stopThread();
        getGateway().backlogThread.stopThread();
    }

    boolean isRunning() {
        return isRunning;
    }

    /** Returns the last process that was started. */
    ModelGateway getGateway() {
        return Objects.requireNonNull(gateway);
    }

    void receiveDatagram(int port, byte[] datagram) {
        if (isRunning) {
            ModelThread thread =
                    port == getDevicePort(nodeIndex) ? getGateway().deviceThread : getGateway().backlogThread;
            link.inbound.submitPacket(link.getDatagramMicros(datagram.length), () -> thread.receiveDatagram(datagram));
        }
    }

    void sendDatagram(int port, byte[] datagram) {
        link.outbound.submitPacket(link.getDatagramMicros(datagram.length), () -> cell.sendToHome(port, datagram));
    }

    /** Runs {@code delivery} when the message arrives, if both nodes still run. */
    void sendToPeer(ModelNode peer, int byteCount, Runnable delivery) {
        if (peer.nodeIndex == nodeIndex) {
            delivery.run();
        } else if (isRunning && peer.isRunning) {
            (byteCount > 0 ? dataStreams : controlStreams)
                    .computeIfAbsent(peer.nodeIndex, _ -> new PeerStream(cell.events, link, peer.link))
                    .sendMessage(byteCount, () -> {
                        if (isRunning && peer.isRunning) {
                            delivery.run();
                        }
                    });
        }
    }

    /** Sends a request to every voter, and runs {@code completion} when a majority has answered. */
    void callMajority(int byteCount, Runnable completion) {
        int[] answerCount = {0};
        List<ModelNode> voters = cell.nodes.subList(0, Math.min(cell.nodes.size(), MAX_VOTER_COUNT));
        for (ModelNode peer : voters) {
            sendToPeer(
                    peer,
                    byteCount,
                    () -> peer.sendToPeer(this, 0, () -> {
                        if (++answerCount[0] == voters.size() / 2 + 1) {
                            completion.run();
                        }
                    }));
        }
    }
}
