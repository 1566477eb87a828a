package io.gridshed.gateway.coap;

import com.google.common.base.Suppliers;
import io.gridshed.gateway.coap.DatagramBatches.Destination;
import io.gridshed.gateway.shard.BacklogWorker;
import io.gridshed.gateway.shard.BarrierScheduler;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.gateway.shard.DeviceKeys;
import io.gridshed.gateway.shard.GatewayClock;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.gateway.shard.MessageClass;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.gateway.shard.WorkerGroup;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.gateway.socket.DatagramOutput;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.protocol.session.BacklogEndpoint;
import io.gridshed.protocol.session.DatagramHeader;
import io.gridshed.protocol.session.DatagramHeader.Kind;
import io.gridshed.protocol.session.DeviceKeySource;
import io.gridshed.protocol.session.ProcessSecret;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Connects a {@link GatewayCore} to datagram sockets, one per shard on the device port and one per backlog worker on
 * the backlog port.
 *
 * <p>The kernel picks a socket by the sender's address, which says nothing about the device. So any socket may receive
 * any datagram, and its thread queues it, unverified, for the worker that owns the device named in its header.
 */
public final class CoapBinding {
    private static final int MESSAGE_CLASS_COUNT = MessageClass.values().length;

    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final ControlReplica control;
    private final WorkerGroup<GatewayShard> shardGroup;
    private final WorkerGroup<BacklogWorker> backlogGroup;
    private final GatewayCounters counters;
    private final DeviceRegistry registry;
    private final List<CoapShard> shards = new ArrayList<>();
    private final List<CoapBacklogWorker> backlogWorkers = new ArrayList<>();
    private @Nullable StartupRequests startupRequests;

    /**
     * @param random a {@link java.security.SecureRandom}, except in a simulation
     * @param shardOutputs returns the socket of a shard, by its index
     * @param backlogOutputs returns the socket of a backlog worker, by its index
     */
    public CoapBinding(
            GatewayCore core,
            List<Secret> deviceSecrets,
            RandomGenerator random,
            IntFunction<DatagramOutput> shardOutputs,
            IntFunction<DatagramOutput> backlogOutputs) {
        clock = core.getClock();
        barriers = core.getBarriers();
        control = core.getControl();
        shardGroup = core.getShards();
        backlogGroup = core.getBacklogWorkers();
        counters = core.getCounters();
        registry = core.getRegistry();
        var secret = new ProcessSecret(random);
        for (GatewayShard shard : shardGroup.workers()) {
            shards.add(new CoapShard(
                    shard,
                    clock,
                    barriers,
                    counters,
                    control.getState(),
                    secret,
                    createKeySource(registry, deviceSecrets),
                    random,
                    shardOutputs.apply(shards.size())));
        }
        for (var worker : backlogGroup.workers()) {
            backlogWorkers.add(new CoapBacklogWorker(
                    worker,
                    clock,
                    counters,
                    registry,
                    new BacklogEndpoint(secret, createKeySource(registry, deviceSecrets)),
                    backlogOutputs.apply(backlogWorkers.size())));
        }
    }

    /**
     * Makes the device port add to {@code requests} until the node has caught up. Call it before any datagram arrives.
     *
     * @return the workers to drive in place of the core's shards; they also answer the recorded requests
     */
    public List<Worker> deferStartupRequests(StartupRequests requests) {
        startupRequests = requests;
        Supplier<StartupRequests.Recording> recording = Suppliers.memoize(requests::stopRecording);
        return IntStream.range(0, shards.size())
                .<Worker>mapToObj(shardIndex -> new StartupResponder(
                        shardGroup.workers().get(shardIndex),
                        shards.get(shardIndex),
                        deviceIndex -> selectShardIndex(deviceIndex) == shardIndex,
                        clock,
                        barriers,
                        control,
                        recording))
                .toList();
    }

    /** Returns a new input for one socket of the device port. */
    public DatagramInput createDeviceInput() {
        List<Destination> destinations = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
            for (MessageClass messageClass : MessageClass.values()) {
                destinations.add(new Destination(
                        shardGroup.workers().get(shardIndex).getQueue(messageClass), shards.get(shardIndex)));
            }
        }
        return new Router(destinations) {
            @Override
            public void receiveDatagram(byte[] array, int length, PeerAddress sender) {
                routeDeviceDatagram(header, batches, array, length, sender);
            }
        };
    }

    /** Returns a new input for one socket of the backlog port. */
    public DatagramInput createBacklogInput() {
        List<Destination> destinations = IntStream.range(0, backlogWorkers.size())
                .mapToObj(index ->
                        new Destination(backlogGroup.workers().get(index).getRequestQueue(), backlogWorkers.get(index)))
                .toList();
        return new Router(destinations) {
            @Override
            public void receiveDatagram(byte[] array, int length, PeerAddress sender) {
                routeBacklogDatagram(header, batches, array, length, sender);
            }
        };
    }

    /** Returns the approximate number of OSCORE sessions. */
    public int getSessionCount() {
        return shards.stream().mapToInt(CoapShard::getSessionCount).sum();
    }

    private void routeDeviceDatagram(
            DatagramHeader header, DatagramBatches batches, byte[] array, int length, PeerAddress sender) {
        if (startupRequests != null && startupRequests.tryRecord(array, length, sender)) {
            return;
        }
        Kind kind = header.parseDatagram(array, 0, length);
        int deviceIndex = findDeviceIndex(registry, header);
        boolean isUnknown = deviceIndex == DeviceIdTable.NOT_FOUND;
        if (kind == Kind.INVALID || (isUnknown && kind == Kind.RESPONSE)) {
            counters.incrementCount(GatewayCounter.MESSAGES_INVALID);
            if (!header.needsReset()) {
                return;
            }
        }
        int shardIndex = selectShardIndex(deviceIndex);
        MessageClass messageClass = kind == Kind.RESPONSE
                ? MessageClass.CONFIRMATION
                : shardGroup.workers().get(shardIndex).classifyRequest(deviceIndex, header.isUrgentHandshake());
        batches.addDatagram(
                shardIndex * MESSAGE_CLASS_COUNT + messageClass.ordinal(), deviceIndex, array, length, sender);
    }

    private void routeBacklogDatagram(
            DatagramHeader header, DatagramBatches batches, byte[] array, int length, PeerAddress sender) {
        if (header.parseDatagram(array, 0, length) != Kind.REQUEST && !header.needsReset()) {
            counters.incrementCount(GatewayCounter.MESSAGES_INVALID);
            return;
        }
        int deviceIndex = header.needsReset() ? DeviceIdTable.NOT_FOUND : header.getDeviceIndex();
        int workerIndex = header.needsReset() ? 0 : backlogGroup.layout().getShardIndex(deviceIndex);
        batches.addDatagram(workerIndex, deviceIndex, array, length, sender);
    }

    /** Returns the registered device that {@code header} names, or {@link DeviceIdTable#NOT_FOUND}. */
    static int findDeviceIndex(DeviceRegistry registry, DatagramHeader header) {
        return switch (header.getKind()) {
            case HELLO -> registry.findDeviceIndex(header.getDeviceId());
            case REQUEST, RESPONSE ->
                header.getDeviceIndex() < registry.getDeviceCount() ? header.getDeviceIndex() : DeviceIdTable.NOT_FOUND;
            case INVALID -> DeviceIdTable.NOT_FOUND;
        };
    }

    private int selectShardIndex(int deviceIndex) {
        return deviceIndex == DeviceIdTable.NOT_FOUND ? 0 : shardGroup.layout().getShardIndex(deviceIndex);
    }

    private static DeviceKeySource createKeySource(DeviceRegistry registry, List<Secret> deviceSecrets) {
        var keys = new DeviceKeys(registry, deviceSecrets);
        return deviceIndex -> deviceIndex < registry.getDeviceCount()
                ? keys.findKey(deviceIndex, registry.getKeyGeneration(deviceIndex))
                : null;
    }

    /** The state of one socket's thread. */
    private abstract static class Router implements DatagramInput {
        final DatagramHeader header = new DatagramHeader();
        final DatagramBatches batches;

        Router(List<Destination> destinations) {
            batches = new DatagramBatches(destinations);
        }

        @Override
        public final void flushDatagrams() {
            batches.submitBatches();
        }
    }
}
