package io.gridshed.server.node;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.config.ReloadingKeyManager;
import io.gridshed.client.config.ReloadingTrustManager;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogOptions.CallerSite;
import io.gridshed.replication.LogPeer;
import java.nio.file.Path;
import java.util.List;

/** The three kinds of replicated log, and how a node's configuration maps to each one's options. */
public enum LogKind {
    CENTER("center", NodePort.CONTROL_LOG, LogOptions.Tuning.CONTROL),
    CONTROL("control", NodePort.CONTROL_LOG, LogOptions.Tuning.CONTROL),
    READINGS("readings", NodePort.READINGS_LOG, LogOptions.Tuning.BULK);

    private final String logName;
    private final NodePort port;

    @SuppressWarnings("ImmutableEnumChecker") // Tuning is a record of immutable values.
    private final LogOptions.Tuning tuning;

    LogKind(String logName, NodePort port, LogOptions.Tuning tuning) {
        this.logName = logName;
        this.port = port;
        this.tuning = tuning;
    }

    /** Returns the logs of which {@code node} holds a replica. */
    public static List<LogKind> getKinds(NodeConfig node) {
        if (node.isCenter()) {
            return List.of(CENTER);
        }
        return node.isVoter() ? List.of(CONTROL, READINGS) : List.of(CONTROL);
    }

    public String getLogName() {
        return logName;
    }

    /** Returns the nodes of {@code site} that hold a replica of this log. */
    public List<NodeConfig> getMembers(ClusterConfig config, String site) {
        return config.getSiteNodes(site).stream()
                .filter(node -> getKinds(node).contains(this))
                .toList();
    }

    public List<LogPeer> getPeers(ClusterConfig config, String site) {
        return getMembers(config, site).stream()
                .map(peer -> new LogPeer(peer.id(), peer.host(), peer.getPort(port), peer.isVoter()))
                .toList();
    }

    /** Returns the options of the replica on {@code node}. A fatal error of the replica ends the process. */
    public LogOptions getOptions(ClusterConfig config, NodeConfig node, ClusterSecrets secrets, Path nodeDirectory) {
        return getOptions(config, node, secrets, nodeDirectory, new LiveConfig(config), NodeRuntime.SYSTEM);
    }

    LogOptions getOptions(
            ClusterConfig config,
            NodeConfig node,
            ClusterSecrets secrets,
            Path nodeDirectory,
            LiveConfig liveConfig,
            NodeRuntime runtime) {
        return new LogOptions(
                node.isCenter() ? logName : node.site() + "-" + logName,
                node.id(),
                getPeers(config, node.site()),
                node.bindHost(),
                nodeDirectory.resolve(logName + "-log"),
                () -> new LogOptions.Tls(
                        new ReloadingKeyManager(
                                secrets.getNodeCertificateFile(node.id()), secrets.getNodeKeyFile(node.id())),
                        new ReloadingTrustManager(secrets.getAuthorityCertificateFile())),
                tuning,
                callerId -> liveConfig
                        .findSite(callerId)
                        .map(site -> site.equals(node.site()) ? CallerSite.SAME : CallerSite.OTHER)
                        .orElse(CallerSite.UNKNOWN),
                runtime::haltNode);
    }
}
