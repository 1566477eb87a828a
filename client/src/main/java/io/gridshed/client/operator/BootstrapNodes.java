package io.gridshed.client.operator;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.protocol.message.NodeList;

/** The addresses at which devices reach a region. */
public final class BootstrapNodes {
    private BootstrapNodes() {}

    public static NodeList createNodeList(ClusterConfig config, String region) {
        return ClusterConfig.createNodeList(config.nodes(), region);
    }
}
