package io.gridshed.gateway;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.digest.DigestStreams;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.gateway.socket.SocketProvider;
import io.gridshed.gateway.udp.StartupListener;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Gateways of one region on real loopback sockets, with the control log and the reading store in memory. */
final class LoopbackCell implements AutoCloseable {
    static final String REGION = "north";

    record Node(
            NodeContext context,
            DigestExchange digests,
            DigestStreams digestStreams,
            Gateway gateway,
            RpcServer rpcServer) {
        DeviceObservations observations() {
            return digests.getObservations();
        }
    }

    final ClusterDirectory directory;
    final ClusterConfig config;
    final MemoryControlLog log;
    final MemoryReadingSink readings = new MemoryReadingSink(Runnable::run);
    final List<Node> nodes = new ArrayList<>();

    LoopbackCell(Path dataDirectory, int deviceCount, Map<String, Object> settingsOverrides) throws IOException {
        directory = ClusterDirectory.locateCluster(dataDirectory);
        config = new ClusterLayout(List.of(REGION), ZoneOffset.UTC, 1, 3, 0, TestDevice.INTERVAL_SECONDS)
                .createConfigOnFreePorts()
                .withSettings("gateway", settingsOverrides);
        SecretGenerator.generateSecrets(
                directory.getSecrets(), config, Instant.ofEpochMilli(SystemTimeSource.INSTANCE.getEpochMillis()));
        directory.writeConfig(config);
        log = new MemoryControlLog(SystemTimeSource.INSTANCE, deviceCount);
    }

    /** Starts the next of the three nodes. */
    Node startNode(SocketProvider provider) throws IOException {
        NodeContext context = NodeContext.openContext(directory, REGION + "-" + (nodes.size() + 1));
        ControlReplica control = log.addReplica(Runnable::run);
        DigestExchange digests =
                DigestExchange.createExchange(context, control.getState().getRegistry());
        Gateway gateway;
        try (var listener = StartupListener.startListening(context.config(), context.node(), provider)) {
            gateway = Gateway.startGateway(
                    context,
                    control,
                    digests,
                    readings,
                    (_, registers) -> CompletableFuture.completedFuture(registers),
                    listener);
        } catch (IOException e) {
            context.close();
            throw e;
        }
        DigestStreams streams = DigestStreams.startStreams(context, digests, control::startReadBarrier);
        nodes.add(new Node(
                context,
                digests,
                streams,
                gateway,
                RpcServer.startServer(context.node(), context.secrets(), List.of(streams))));
        return nodes.getLast();
    }

    @Override
    public void close() {
        for (Node node : nodes) {
            node.gateway().close();
            node.digestStreams().close();
            node.rpcServer().close();
            node.context().close();
        }
    }
}
