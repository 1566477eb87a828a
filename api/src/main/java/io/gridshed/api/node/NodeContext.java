package io.gridshed.api.node;

import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.config.ClusterDirectory;
import io.gridshed.api.config.ClusterSecrets;
import io.gridshed.api.config.NodeConfig;
import io.gridshed.api.config.RegionConfig;
import io.gridshed.api.rpc.RpcChannels;
import io.gridshed.core.time.TimeSource;
import io.gridshed.replication.LogOptions;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;

/**
 * What every subsystem of one server process shares.
 *
 * @param dataDirectory holds all durable state of the node; each subsystem uses a subdirectory
 * @param timeSource the host's clocks, which may step; region time is kept by the region's clock
 */
public record NodeContext(
        ClusterConfig config,
        NodeConfig node,
        ClusterSecrets secrets,
        Path dataDirectory,
        TimeSource timeSource,
        RpcChannels channels,
        PrometheusMeterRegistry metrics)
        implements AutoCloseable {

    public static NodeContext openContext(ClusterDirectory directory, String nodeId) {
        ClusterConfig config = directory.readConfig();
        NodeConfig node = config.getNode(nodeId);
        ClusterSecrets secrets = directory.getSecrets();
        return new NodeContext(
                config,
                node,
                secrets,
                directory.getNodeDirectory(nodeId),
                SystemTimeSource.INSTANCE,
                new RpcChannels(config, node, secrets),
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    }

    public LogOptions getLogOptions(LogKind kind) {
        return kind.getOptions(config, node, secrets, dataDirectory);
    }

    /** Opens a new file in the data directory. It is deleted when it is closed or the process ends. */
    public SeekableByteChannel openTemporaryFile() throws IOException {
        return Files.newByteChannel(
                Files.createDirectories(dataDirectory).resolve("temporary-" + UUID.randomUUID()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Returns the region of a cell node. */
    public RegionConfig getRegion() {
        return config.getRegion(node.site());
    }

    /** Returns the other nodes of this node's site, voters or not. */
    public List<NodeConfig> getPeers() {
        return config.getSiteNodes(node.site()).stream()
                .filter(peer -> !peer.id().equals(node.id()))
                .toList();
    }

    @Override
    public void close() {
        channels.close();
        metrics.close();
    }
}
