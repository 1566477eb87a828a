package io.gridshed.server.node;

import com.google.common.base.Suppliers;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.format.InvalidInputException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes whose certificates a node accepts: those of its configuration, and those that the file has gained since,
 * because a new node joins before the others restart. Thread-safe.
 */
public final class KnownNodes {
    private static final Logger LOG = LoggerFactory.getLogger(KnownNodes.class);
    private static final Duration MIN_READ_INTERVAL = Duration.ofSeconds(1);

    private final ClusterConfig startConfig;
    private final Supplier<ClusterConfig> storedConfig;

    public KnownNodes(ClusterConfig config) {
        startConfig = config;
        storedConfig = () -> config;
    }

    public KnownNodes(ClusterConfig config, ClusterDirectory directory) {
        startConfig = config;
        storedConfig = Suppliers.memoizeWithExpiration(() -> readConfig(directory), MIN_READ_INTERVAL);
    }

    public Optional<String> findSite(String nodeId) {
        return findListedSite(startConfig, nodeId).or(() -> findListedSite(storedConfig.get(), nodeId));
    }

    /** Returns the connectors that the file has now, so that one can be added or revoked without a restart. */
    public List<ConnectorConfig> listConnectors() {
        return storedConfig.get().connectors();
    }

    private ClusterConfig readConfig(ClusterDirectory directory) {
        try {
            return directory.readConfig();
        } catch (InvalidInputException | UncheckedIOException e) {
            LOG.warn("Cannot look for new nodes: {}", e.getMessage());
            return startConfig;
        }
    }

    private static Optional<String> findListedSite(ClusterConfig config, String nodeId) {
        return config.nodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .map(NodeConfig::site)
                .findAny();
    }
}
