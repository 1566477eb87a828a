package io.gridshed.server.node;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.Topology;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's configuration: its {@code cluster.yaml}, with the logged topology if that has a higher version. Thread-safe. */
public final class LiveConfig {
    private static final Logger LOG = LoggerFactory.getLogger(LiveConfig.class);
    private static final Duration MIN_READ_INTERVAL = Duration.ofSeconds(1);

    private final Supplier<ClusterConfig> storedConfig;

    /** A copy of the logged topology, from which a starting node knows its peers before it opens the log. */
    private final @Nullable Path topologyFile;

    private final List<Consumer<ClusterConfig>> listeners = new ArrayList<>();
    private volatile ClusterConfig config;
    private volatile boolean isRetired;
    private volatile boolean isDraining;

    /** Creates a configuration that has no files. */
    public LiveConfig(ClusterConfig config) {
        this.config = config;
        storedConfig = this::getConfig;
        topologyFile = null;
    }

    public LiveConfig(ClusterDirectory directory, String nodeId) {
        config = directory.readConfig();
        NodeConfig node = config.getNode(nodeId);
        storedConfig = Suppliers.memoizeWithExpiration(() -> readConfig(directory), MIN_READ_INTERVAL);
        topologyFile = directory.getNodeDirectory(nodeId).resolve("topology.yaml");
        if (Files.exists(topologyFile)) {
            Topology topology = Mappers.readYamlFile(topologyFile, Topology.class);
            if (isApplicable(topology, node)) {
                config = config.withTopology(topology);
            }
        }
    }

    public ClusterConfig getConfig() {
        return config;
    }

    /** Returns whether the logged topology has removed this node, so that the other nodes refuse its calls. It may still vote. */
    public boolean isRetired() {
        return isRetired;
    }

    public void setRetired(boolean newValue) {
        isRetired = newValue;
    }

    /** Returns whether this node is handing its work to the others, so that clients should prefer those. */
    public boolean isDraining() {
        return isDraining;
    }

    public void setDraining(boolean newValue) {
        isDraining = newValue;
    }

    /** Calls {@code listener} now, and with each later configuration before {@link #getConfig} returns it. */
    public synchronized void addListener(Consumer<ClusterConfig> listener) {
        listeners.add(listener);
        listener.accept(config);
    }

    /** Like {@link #addListener}, but calls {@code listener} once for each present or future region. */
    public void forEachRegion(Consumer<String> listener) {
        Set<String> knownRegions = new HashSet<>();
        addListener(newConfig ->
                newConfig.getCellNames().stream().filter(knownRegions::add).forEach(listener));
    }

    /** Adopts {@code topology}, if it is newer and lists {@code node} at the address at which it runs. */
    public synchronized void applyTopology(Topology topology, NodeConfig node) throws IOException {
        if (isApplicable(topology, node)) {
            ClusterConfig newConfig = config.withTopology(topology);
            if (topologyFile != null) {
                MoreFiles.createParentDirectories(topologyFile);
                DurableFiles.replaceFile(topologyFile, Mappers.YAML.writeValueAsBytes(topology));
            }
            listeners.forEach(listener -> listener.accept(newConfig));
            config = newConfig;
            LOG.info("Adopted topology_version={}", topology.version());
        }
    }

    /** Returns the site of a node whose certificate is accepted. The file adds those that join while the center is down. */
    public Optional<String> findSite(String nodeId) {
        return config.findNode(nodeId)
                .or(() -> Optional.of(storedConfig.get())
                        .filter(stored -> stored.topologyVersion() >= config.topologyVersion())
                        .flatMap(stored -> stored.findNode(nodeId)))
                .map(NodeConfig::site);
    }

    private boolean isApplicable(Topology topology, NodeConfig node) {
        return topology.version() > config.topologyVersion()
                && topology.nodes().stream()
                        .anyMatch(listed -> listed.id().equals(node.id())
                                && listed.toNodeAddress().equals(node.toNodeAddress()));
    }

    private ClusterConfig readConfig(ClusterDirectory directory) {
        try {
            return directory.readConfig();
        } catch (InvalidInputException | UncheckedIOException e) {
            LOG.warn("Cannot look for new nodes: {}", e.getMessage());
            return config;
        }
    }
}
