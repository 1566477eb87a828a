package io.gridshed.server.node;

import com.google.common.base.Ticker;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.rpc.NodeChannels;
import io.gridshed.server.rpc.RpcChannels;
import io.gridshed.server.task.TaskRunner;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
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
        LiveConfig liveConfig,
        NodeConfig node,
        ClusterSecrets secrets,
        Path dataDirectory,
        TimeSource timeSource,
        NodeChannels channels,
        PrometheusMeterRegistry metrics,
        NodeRuntime runtime)
        implements AutoCloseable {

    /** Creates the context of a node whose configuration has no file. */
    public NodeContext(
            ClusterConfig config,
            NodeConfig node,
            ClusterSecrets secrets,
            Path dataDirectory,
            TimeSource timeSource,
            NodeChannels channels,
            PrometheusMeterRegistry metrics,
            NodeRuntime runtime) {
        this(new LiveConfig(config), node, secrets, dataDirectory, timeSource, channels, metrics, runtime);
    }

    public static NodeContext openContext(ClusterDirectory directory, String nodeId) {
        return openContext(directory, nodeId, SystemTimeSource.INSTANCE);
    }

    public static NodeContext openContext(ClusterDirectory directory, String nodeId, TimeSource timeSource) {
        var liveConfig = new LiveConfig(directory, nodeId);
        NodeConfig node = directory.readConfig().getNode(nodeId);
        ClusterSecrets secrets = directory.getSecrets();
        var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        return new NodeContext(
                liveConfig,
                node,
                secrets,
                directory.getNodeDirectory(nodeId),
                timeSource,
                new RpcChannels(liveConfig, node, secrets, metrics),
                metrics,
                NodeRuntime.SYSTEM);
    }

    /** Returns the present configuration. Its regions and nodes can change, so do not keep them. */
    public ClusterConfig config() {
        return liveConfig.getConfig();
    }

    /** Returns the monotonic time of {@link #timeSource}. */
    public Ticker createTicker() {
        return new Ticker() {
            @Override
            public long read() {
                return timeSource.getMonotonicNanos();
            }
        };
    }

    /** Creates the runner for a subsystem's background tasks. The subsystem closes it. */
    public TaskRunner createTaskRunner() {
        return new TaskRunner(runtime, metrics);
    }

    public ReplicatedLog startLog(LogKind kind, StateMachine stateMachine) {
        return runtime.startLog(this, kind, stateMachine);
    }

    public LogOptions getLogOptions(LogKind kind) {
        return kind.getOptions(config(), node, secrets, dataDirectory, liveConfig, runtime);
    }

    /** Opens a new file in the data directory. It is deleted when it is closed or the process ends. */
    public SeekableByteChannel openTemporaryFile() {
        try {
            return Files.newByteChannel(
                    Files.createDirectories(dataDirectory).resolve("temporary-" + UUID.randomUUID()),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw StagingStream.createDiskProblem(e);
        }
    }

    /** Returns a stream to a temporary {@code file} that fails with status 429 before the disk is full. */
    public OutputStream openStagingStream(SeekableByteChannel file) {
        // The simulation's file system has no toFile, and its small files never reach a check.
        return new StagingStream(
                Channels.newOutputStream(file), () -> dataDirectory.toFile().getUsableSpace());
    }

    /** Returns the region of a cell node. */
    public RegionConfig getRegion() {
        RegionConfig region = config().getRegionOfCell(node.site());
        return new RegionConfig(node.site(), region.timeZone(), region.holidays());
    }

    /** Returns the other nodes of this node's site, voters or not. */
    public List<NodeConfig> getPeers() {
        return config().getSiteNodes(node.site()).stream()
                .filter(peer -> !peer.id().equals(node.id()))
                .toList();
    }

    /** Returns the peers that are members of {@code log}. An added node counts in no majority before it has joined. */
    public List<NodeConfig> getMemberPeers(ReplicatedLog log) {
        List<String> memberIds =
                log.getStatus().members().stream().map(LogPeer::nodeId).toList();
        return getPeers().stream().filter(peer -> memberIds.contains(peer.id())).toList();
    }

    @Override
    public void close() {
        channels.close();
        metrics.close();
    }
}
