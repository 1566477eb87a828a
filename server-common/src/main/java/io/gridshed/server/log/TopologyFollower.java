package io.gridshed.server.log;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.proto.cell.TopologyRecord;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.task.TaskRunner;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a node the topology of its site's log and, for each log that the node leads, adds and removes members. */
public final class TopologyFollower {
    private static final Logger LOG = LoggerFactory.getLogger(TopologyFollower.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final NodeContext context;
    private final Supplier<TopologyRecord> getRecord;
    private final Map<String, ReplicatedLog> logs;
    private final TaskRunner tasks;
    private int version;
    private volatile LoggedTopology logged;

    private TopologyFollower(NodeContext context, Supplier<TopologyRecord> getRecord, Map<String, ReplicatedLog> logs) {
        this.context = context;
        this.getRecord = getRecord;
        this.logs = logs;
        tasks = context.createTaskRunner();
        logged = new LoggedTopology(context.config().getTopology(), List.of(), List.of());
    }

    /** Returns the follower's tasks, which the caller closes. */
    public static TaskRunner startFollower(
            NodeContext context, Supplier<TopologyRecord> getRecord, Map<String, ReplicatedLog> logs) {
        var follower = new TopologyFollower(context, getRecord, logs);
        follower.tasks.repeatTask("topology", POLL_INTERVAL, follower::applyTopology);
        return follower.tasks;
    }

    /** Gives the node's configuration the topology of {@code record} at once. After a failure, the follower's task repeats that. */
    public static void adoptTopology(NodeContext context, TopologyRecord record) {
        try {
            if (record.getVersion() > context.config().topologyVersion()) {
                context.liveConfig()
                        .applyTopology(LoggedTopology.parseRecord(record).topology(), context.node());
            }
        } catch (IOException | RuntimeException e) {
            LOG.error("Cannot adopt topology_version={}", record.getVersion(), e);
        }
    }

    private void applyTopology() throws IOException {
        TopologyRecord record = getRecord.get();
        if (record.getVersion() > version) {
            logged = LoggedTopology.parseRecord(record);
            context.liveConfig().applyTopology(logged.topology(), context.node());
            if (version == 0) {
                for (LogKind kind : LogKind.getKinds(context.node())) {
                    tasks.repeatTask("members-" + kind.getLogName(), POLL_INTERVAL, () -> updateMembers(kind));
                }
            }
            version = record.getVersion();
        }
        context.liveConfig().setRetired(isRetired());
    }

    /** A removed node serves on while the listed voters are no majority without it, as when it is the only one. */
    private boolean isRetired() {
        List<String> removedIds = logged.removedNodeIds();
        if (!removedIds.contains(context.node().id())) {
            return false;
        }
        String logName = LogKind.getKinds(context.node()).getFirst().getLogName();
        List<LogPeer> voters = Objects.requireNonNull(logs.get(logName)).getStatus().members().stream()
                .filter(LogPeer::isVoter)
                .toList();
        return voters.stream()
                        .filter(voter -> !removedIds.contains(voter.nodeId()))
                        .count()
                > voters.size() / 2;
    }

    /** A replaced voter keeps its vote until every added node runs. */
    private void updateMembers(LogKind kind) throws InterruptedException {
        ReplicatedLog log = Objects.requireNonNull(logs.get(kind.getLogName()));
        LogStatus status = log.getStatus();
        LoggedTopology current = logged;
        if (!status.isLeader()
                || current.topology().version() < context.config().topologyVersion()) {
            return;
        }
        ClusterConfig config = context.config().withTopology(current.topology());
        List<LogPeer> additions = kind.getPeers(config, context.node().site()).stream()
                .filter(peer -> current.addedNodeIds().contains(peer.nodeId())
                        && status.members().stream()
                                .noneMatch(member -> member.nodeId().equals(peer.nodeId())))
                .toList();
        List<LogPeer> runningAdditions = additions.stream()
                .filter(peer -> context.channels().isConnected(peer.nodeId()))
                .toList();
        List<LogPeer> members = Stream.concat(
                        status.members().stream()
                                .filter(member -> runningAdditions.size() < additions.size()
                                        || !current.removedNodeIds().contains(member.nodeId())),
                        runningAdditions.stream())
                .toList();
        if (!members.equals(status.members())) {
            List<String> nodeIds = members.stream().map(LogPeer::nodeId).toList();
            try {
                log.changeMembers(members).get();
                LOG.info("log={} has members={}", kind.getLogName(), nodeIds);
            } catch (ExecutionException e) {
                LOG.info("log={} has not confirmed members={}: {}", kind.getLogName(), nodeIds, e.getMessage());
            }
        }
    }
}
