package io.gridshed.gateway.coap;

import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.gateway.shard.BacklogWorker;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.gateway.shard.WorkerGroup;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.gateway.socket.DatagramOutput;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.session.BacklogEndpoint;
import io.gridshed.protocol.session.DatagramHeader;
import io.gridshed.protocol.session.DatagramHeader.Kind;
import io.gridshed.protocol.session.DeviceKeySource;
import io.gridshed.protocol.session.ProcessSecret;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * Connects a {@link GatewayCore} to datagram sockets, one per shard on the device port and one per backlog worker on
 * the backlog port.
 *
 * <p>The kernel picks a socket by the sender's address, which says nothing about the device. So any socket may receive
 * any datagram, and its thread queues it, unverified, for the worker that owns the device named in its header.
 */
public final class CoapBinding {
    private final WorkerGroup<GatewayShard> shardGroup;
    private final WorkerGroup<BacklogWorker> backlogGroup;
    private final GatewayCounters counters;
    private final DeviceRegistry registry;
    private final List<CoapShard> shards = new ArrayList<>();
    private final List<CoapBacklogWorker> backlogWorkers = new ArrayList<>();

    /**
     * @param random a {@link java.security.SecureRandom}, except in a simulation
     * @param shardOutputs returns the socket of a shard, by its index
     * @param backlogOutputs returns the socket of a backlog worker, by its index
     */
    public CoapBinding(
            GatewayCore core,
            byte[] deviceSecret,
            RandomGenerator random,
            IntFunction<DatagramOutput> shardOutputs,
            IntFunction<DatagramOutput> backlogOutputs) {
        shardGroup = core.getShards();
        backlogGroup = core.getBacklogWorkers();
        counters = core.getCounters();
        registry = core.getRegistry();
        var secret = new ProcessSecret(random);
        for (GatewayShard shard : shardGroup.workers()) {
            shards.add(new CoapShard(
                    shard,
                    core.getClock(),
                    core.getBarriers(),
                    counters,
                    registry,
                    secret,
                    createKeySource(registry, deviceSecret),
                    shardOutputs.apply(shards.size())));
        }
        for (var worker : backlogGroup.workers()) {
            backlogWorkers.add(new CoapBacklogWorker(
                    worker,
                    core.getClock(),
                    counters,
                    new BacklogEndpoint(secret, createKeySource(registry, deviceSecret)),
                    backlogOutputs.apply(backlogWorkers.size())));
        }
    }

    /** Returns a new input for one socket of the device port. */
    public DatagramInput createDeviceInput() {
        var header = new DatagramHeader();
        var pool = new DatagramPool();
        return (array, length, sender) -> routeDeviceDatagram(header, pool, array, length, sender);
    }

    /** Returns a new input for one socket of the backlog port. */
    public DatagramInput createBacklogInput() {
        var header = new DatagramHeader();
        var pool = new DatagramPool();
        return (array, length, sender) -> routeBacklogDatagram(header, pool, array, length, sender);
    }

    /** Returns the approximate number of OSCORE sessions. */
    public int getSessionCount() {
        return shards.stream().mapToInt(CoapShard::getSessionCount).sum();
    }

    private void routeDeviceDatagram(
            DatagramHeader header, DatagramPool pool, byte[] array, int length, PeerAddress sender) {
        Kind kind = header.parseDatagram(array, 0, length);
        int deviceIndex = switch (kind) {
            case HELLO -> registry.findDeviceIndex(header.getDeviceId());
            case REQUEST, RESPONSE ->
                header.getDeviceIndex() < registry.getDeviceCount() ? header.getDeviceIndex() : DeviceIdTable.NOT_FOUND;
            case INVALID -> DeviceIdTable.NOT_FOUND;
        };
        boolean isUnknown = deviceIndex == DeviceIdTable.NOT_FOUND;
        if (kind == Kind.INVALID || (isUnknown && kind == Kind.RESPONSE)) {
            counters.incrementCount(GatewayCounter.MESSAGES_INVALID);
            if (!header.needsReset()) {
                return;
            }
        }
        int shardIndex = isUnknown ? 0 : shardGroup.layout().getShardIndex(deviceIndex);
        CoapShard coapShard = shards.get(shardIndex);
        GatewayShard shard = shardGroup.workers().get(shardIndex);
        (kind == Kind.RESPONSE
                        ? shard.getConfirmationQueue()
                        : shard.selectRequestQueue(deviceIndex, header.isUrgentHandshake()))
                .submitTask(pool.createTask(coapShard, deviceIndex, array, length, sender));
    }

    private void routeBacklogDatagram(
            DatagramHeader header, DatagramPool pool, byte[] array, int length, PeerAddress sender) {
        if (header.parseDatagram(array, 0, length) != Kind.REQUEST && !header.needsReset()) {
            counters.incrementCount(GatewayCounter.MESSAGES_INVALID);
            return;
        }
        int deviceIndex = header.needsReset() ? DeviceIdTable.NOT_FOUND : header.getDeviceIndex();
        int workerIndex = header.needsReset() ? 0 : backlogGroup.layout().getShardIndex(deviceIndex);
        CoapBacklogWorker worker = backlogWorkers.get(workerIndex);
        backlogGroup
                .workers()
                .get(workerIndex)
                .getRequestQueue()
                .submitTask(pool.createTask(worker, deviceIndex, array, length, sender));
    }

    private static DeviceKeySource createKeySource(DeviceRegistry registry, byte[] deviceSecret) {
        var deriver = new DeviceKeyDeriver(deviceSecret);
        return deviceIndex -> deviceIndex < registry.getDeviceCount()
                ? deriver.deriveKey(registry.getDeviceId(deviceIndex), registry.getKeyGeneration(deviceIndex))
                : null;
    }
}
