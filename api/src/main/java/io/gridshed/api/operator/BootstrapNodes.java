package io.gridshed.api.operator;

import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.config.NodePort;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;

/** The addresses at which devices reach a region. */
public final class BootstrapNodes {
    private BootstrapNodes() {}

    public static NodeList createNodeList(ClusterConfig config, String region) {
        return new NodeList(config.getSiteNodes(region).stream()
                .map(node -> new NodeAddress(
                        node.publicHost(),
                        node.getPort(NodePort.DEVICE_UDP),
                        node.getPort(NodePort.BACKLOG_UDP),
                        node.getPort(NodePort.MQTT)))
                .toList());
    }
}
