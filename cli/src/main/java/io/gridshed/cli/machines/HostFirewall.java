package io.gridshed.cli.machines;

import io.gridshed.cli.deployment.FaultyNetwork;
import io.gridshed.cli.process.Programs;
import io.gridshed.client.config.ClusterConfig;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Breaks links between machines of one node each, with an nftables set of the hosts whose packets this machine drops. */
final class HostFirewall implements FaultyNetwork {
    private static final String TABLE = "ip gridshed_faults";

    private final ClusterConfig config;
    private final boolean isEnabled;
    private final Set<String> blockedAddresses = new TreeSet<>();

    /** @param isEnabled whether the timeline breaks links. That needs root and {@code nft}, so it is tried at once. */
    HostFirewall(ClusterConfig config, boolean isEnabled) {
        this.config = config;
        this.isEnabled = isEnabled;
        healLinks();
    }

    /** {@code destinationIds} is the node of this machine. */
    @Override
    public synchronized void setPartitioned(
            List<String> sourceIds, List<String> destinationIds, boolean isPartitioned) {
        for (String sourceId : sourceIds) {
            String address = new InetSocketAddress(config.getNode(sourceId).host(), 0)
                    .getAddress()
                    .getHostAddress();
            if (!isPartitioned) {
                blockedAddresses.remove(address);
            } else if (!destinationIds.contains(sourceId)) {
                blockedAddresses.add(address);
            }
        }
        replaceTable();
    }

    @Override
    public synchronized void healLinks() {
        blockedAddresses.clear();
        if (isEnabled) {
            replaceTable();
        }
    }

    @Override
    public boolean silenceNode(String nodeId) {
        return false;
    }

    @Override
    public List<String> connectNode(String nodeId) {
        return List.of();
    }

    @Override
    public void close() {
        healLinks();
    }

    /** The statements are one transaction. Without blocked addresses, no table remains. */
    private void replaceTable() {
        String script = "add table %1$s; delete table %1$s".formatted(TABLE);
        if (!blockedAddresses.isEmpty()) {
            script +=
                    "; add table %1$s; add chain %1$s input { type filter hook input priority 0; }; add rule %1$s input ip saddr { %2$s } drop"
                            .formatted(TABLE, String.join(", ", blockedAddresses));
        }
        Programs.runProgram(List.of("nft", script));
    }
}
