package io.gridshed.agent.released;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.session.DeviceEndpoint;
import io.gridshed.protocol.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The settings, cipher and buffers that all agents on one thread share. Not thread-safe. */
final class AgentRuntime {
    private static final int MAX_NODE_LIST_COUNT = 64;

    final AgentSettings settings;
    final RandomGenerator random;
    final DeviceEndpoint endpoint = new DeviceEndpoint();
    final ByteWriter output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    private final Map<NodeList, NodeList> nodeLists = new HashMap<>();

    /** {@code random} supplies jitter and nonces. On a real device it must be a {@link java.security.SecureRandom}. */
    AgentRuntime(AgentSettings settings, RandomGenerator random) {
        this.settings = settings;
        this.random = random;
    }

    /** Returns one shared instance for equal lists. */
    NodeList internNodeList(NodeList nodeList) {
        if (nodeLists.size() == MAX_NODE_LIST_COUNT) {
            nodeLists.clear();
        }
        return nodeLists.computeIfAbsent(nodeList, key -> key);
    }

    /** Returns a uniform value from {@code delayMillis} to a quarter more. */
    long addJitter(long delayMillis) {
        return delayMillis + random.nextLong(delayMillis / 4 + 1);
    }
}
