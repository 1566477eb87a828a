package io.gridshed.center.upgrade;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.UpgradeStatus.Member;
import io.gridshed.client.operator.UpgradeStatus.Role;
import io.gridshed.server.rpc.NodeChannels;
import io.gridshed.server.rpc.UnknownMethodRegistry;
import io.gridshed.server.upgrade.Release;
import io.gridshed.server.upgrade.proto.GetNodeVersionRequest;
import io.gridshed.server.upgrade.proto.NodeVersion;
import io.gridshed.server.upgrade.proto.NodeVersionServiceGrpc;
import io.gridshed.server.upgrade.proto.ProcessVersion;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Asks every node, in parallel, which cluster versions it and its connectors support. */
final class MemberSurvey {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final ClusterConfig config;
    private final Map<String, Future<NodeVersion>> calls = new LinkedHashMap<>();

    /** Starts the calls. */
    MemberSurvey(ClusterConfig config, NodeChannels channels) {
        this.config = config;
        for (NodeConfig node : config.nodes()) {
            calls.put(
                    node.id(),
                    NodeVersionServiceGrpc.newFutureStub(channels.getChannel(node.id(), CALL_TIMEOUT))
                            .withExecutor(MoreExecutors.directExecutor())
                            .getNodeVersion(GetNodeVersionRequest.getDefaultInstance()));
        }
    }

    /** Waits until each node has answered or timed out. */
    List<Member> awaitMembers() {
        List<Member> members = new ArrayList<>();
        Map<String, ProcessVersion> connectorVersions = new HashMap<>();
        for (NodeConfig node : config.nodes()) {
            Optional<NodeVersion> answer = awaitAnswer(node.id());
            answer.ifPresent(version -> version.getConnectorProcessesMap()
                    .forEach((id, process) -> connectorVersions.merge(id, process, Release::selectOlderVersion)));
            members.add(createMember(
                    node.id(),
                    node.site(),
                    node.isVoter() ? Role.VOTER : Role.NON_VOTER,
                    answer.map(NodeVersion::getNode).orElse(null)));
        }
        config.connectors().stream()
                .flatMap(connector -> connector.processes().stream())
                .map(process -> createMember(
                        process.id(), process.region(), Role.CONNECTOR, connectorVersions.get(process.id())))
                .forEach(members::add);
        return members;
    }

    private Optional<NodeVersion> awaitAnswer(String nodeId) {
        try {
            return Optional.of(Uninterruptibles.getUninterruptibly(Objects.requireNonNull(calls.get(nodeId))));
        } catch (ExecutionException e) {
            return UnknownMethodRegistry.isMethodUnknown(
                            Status.fromThrowable(e),
                            nodeId,
                            NodeVersionServiceGrpc.getGetNodeVersionMethod().getFullMethodName())
                    ? Optional.of(NodeVersion.newBuilder()
                            .setNode(Release.PREVIOUS_VERSION)
                            .build())
                    : Optional.empty();
        }
    }

    private static Member createMember(String id, String site, Role role, @Nullable ProcessVersion version) {
        return version == null
                ? new Member(id, site, role, null, null)
                : new Member(id, site, role, version.getRelease(), version.getMaxClusterVersion());
    }
}
