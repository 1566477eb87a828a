package io.gridshed.simulator.capacity;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import io.gridshed.cellstate.CellState;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.files.format.Mappers;
import io.gridshed.gateway.coap.CoapBinding;
import io.gridshed.gateway.coap.StartupRequests;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.digest.SimulatedDigestStreams;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayDependencies;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.gateway.socket.DatagramOutput;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A production gateway with one shard. No other class of the model depends on the gateway's version. */
final class ModelGateway implements ControlReplica {
    private static final String REGION = "north";
    private static final int PACED_POLL_INTERVAL_MILLIS = 2;
    private static final long DIGEST_POLL_INTERVAL_MICROS = 10_000;

    /** It is only stored: a datagram's connection ID selects its home. */
    private static final PeerAddress DEVICE_ADDRESS =
            PeerAddress.fromSocketAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));

    private static final List<GatewayCounter> HANDLED_COUNTERS = List.of(
            GatewayCounter.HANDSHAKES,
            GatewayCounter.SYNCS,
            GatewayCounter.CONFIRMATIONS,
            GatewayCounter.MESSAGES_UNAUTHORIZED,
            GatewayCounter.MESSAGES_RATE_LIMITED);

    final ModelThread deviceThread;
    final ModelThread backlogThread;

    private final ModelCell cell;
    private final ModelNode node;
    private final DigestExchange digests;
    private final SimulatedDigestStreams digestStreams;
    private final ModelReadingSink readings;
    private final GatewayCore core;

    ModelGateway(ModelCell cell, ModelNode node) {
        this.cell = cell;
        this.node = node;
        int port = ModelNode.getDevicePort(node.nodeIndex);
        double coreCount = cell.parameters.shardCores();
        deviceThread = new ModelThread(cell, node, port, coreCount);
        backlogThread = new ModelThread(cell, node, port + 1, Math.min(1, coreCount));
        readings = new ModelReadingSink(cell, node);
        NodeList nodeList = NodeList.parseNodes(cell.formatNodeList());
        NodeAddress address = NodeAddress.parseAddress(ModelNode.formatAddress(node.nodeIndex));
        Map<NodeAddress, String> zonesByNode = Maps.toMap(
                nodeList.getNodes(),
                peer -> "zone-" + ModelNode.getNodeIndex(peer.devicePort()) % cell.parameters.zoneCount());
        digests = new DigestExchange(
                new NodeRanks(nodeList, zonesByNode, address, getState().getRegistry()), cell);
        digestStreams = new SimulatedDigestStreams(digests);
        cell.events.scheduleTask(0, this::pollDigestStreams);
        core = GatewayCore.createCore(
                scaleSettings(cell.parameters.scale()),
                /* processorCount= */ 1,
                new GatewayDependencies(
                        this,
                        digests,
                        cell.hooks.createSink(cell, node, readings),
                        cell,
                        REGION,
                        Map.of(REGION, nodeList)));
        var binding = new CoapBinding(
                core,
                createDeviceSecrets(),
                cell.random,
                _ -> createOutput(deviceThread),
                _ -> createOutput(backlogThread));
        startThread(
                deviceThread,
                binding.deferStartupRequests(new StartupRequests()).getFirst(),
                binding.createDeviceInput(),
                10);
        startThread(backlogThread, core.getBacklogWorkers().workers().getFirst(), binding.createBacklogInput(), 50);
    }

    static List<Secret> createDeviceSecrets() {
        return List.of(new Secret(new byte[Secret.LENGTH], Secret.Scope.SHARED));
    }

    long getPushCount() {
        return sumCounters(List.of(
                GatewayCounter.PUSHES_FIRST, GatewayCounter.PUSHES_RETRANSMITTED, GatewayCounter.PUSHES_STANDBY));
    }

    long getHandshakeCount() {
        return core.getCounters().getCount(GatewayCounter.HANDSHAKES);
    }

    @Override
    public CellState getState() {
        return cell.log.state;
    }

    @Override
    public long getRegionTimeMillis() {
        return cell.getEpochMillis();
    }

    @Override
    public boolean isClockValid() {
        return true;
    }

    @Override
    public boolean isClockConfirmed() {
        return true;
    }

    @Override
    public CompletableFuture<Void> startReadBarrier() {
        var barrier = new CompletableFuture<Void>();
        node.callMajority(0, () -> barrier.complete(null));
        return barrier;
    }

    @Override
    public void submitLocalOptOut(int deviceIndex, int keyGeneration, int counter, boolean isOptedOut) {
        if (isOptedOut) {
            throw new UnsupportedOperationException("No device of the capacity model opts out");
        }
    }

    private static GatewaySettings scaleSettings(int scale) {
        ObjectNode tree = Mappers.JSON.valueToTree(GatewaySettings.DEFAULTS);
        tree.put("initial_exchanges_per_s", GatewaySettings.DEFAULTS.initialExchangesPerS() / scale);
        return Mappers.JSON.convertValue(tree, GatewaySettings.class);
    }

    private static DatagramOutput createOutput(ModelThread thread) {
        return (array, length, _, writeDeadlineNanos) ->
                thread.sendDatagram(Arrays.copyOf(array, length), writeDeadlineNanos);
    }

    private void startThread(ModelThread thread, Worker worker, DatagramInput input, int pollIntervalMillis) {
        var program = new ModelThread.Program() {
            @Override
            public int getReceiveLimit() {
                return (worker.isSaturated() ? 1 : 4) * Worker.BATCH_SIZE;
            }

            @Override
            public void receiveDatagram(byte[] datagram) {
                input.receiveDatagram(datagram, datagram.length, DEVICE_ADDRESS);
            }

            @Override
            public boolean runOnce() {
                input.flushDatagrams();
                return worker.runOnce();
            }

            @Override
            public int getPollIntervalMillis() {
                return worker.isPaced() ? PACED_POLL_INTERVAL_MILLIS : pollIntervalMillis;
            }

            @Override
            public long getHandledCount() {
                return sumCounters(HANDLED_COUNTERS) + readings.submittedChunkCount;
            }

            @Override
            public long getHandshakeCount() {
                return ModelGateway.this.getHandshakeCount();
            }
        };
        cell.events.scheduleTask(0, () -> thread.runPass(program));
    }

    private long sumCounters(List<GatewayCounter> counters) {
        return counters.stream().mapToLong(core.getCounters()::getCount).sum();
    }

    private void pollDigestStreams() {
        if (!node.isRunning() || !node.getGateway().equals(this)) {
            return;
        }
        for (ModelNode peer : cell.nodes) {
            digestStreams.renewSubscription(
                    peer.getGateway().digests, (byteCount, delivery) -> peer.sendToPeer(node, byteCount, delivery));
        }
        digestStreams.sendDigestsIfDue(cell.getEpochMillis());
        cell.events.scheduleTask(DIGEST_POLL_INTERVAL_MICROS, this::pollDigestStreams);
    }
}
