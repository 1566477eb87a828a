package io.gridshed.gateway.coap;

import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.region.RegionState;
import io.gridshed.gateway.shard.BarrierScheduler;
import io.gridshed.gateway.shard.BarrierWait;
import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.gateway.shard.DeviceSlots;
import io.gridshed.gateway.shard.GatewayClock;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.gateway.shard.Responder;
import io.gridshed.gateway.shard.SessionReplacements;
import io.gridshed.gateway.socket.DatagramOutput;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.session.DatagramHeader;
import io.gridshed.protocol.session.DeviceKeySource;
import io.gridshed.protocol.session.FromDevice;
import io.gridshed.protocol.session.NodeEndpoint;
import io.gridshed.protocol.session.ProcessSecret;
import io.gridshed.protocol.session.ReleaseTokenIssuer;
import io.gridshed.protocol.session.RequestHandle;
import io.gridshed.protocol.session.SessionTable;
import io.gridshed.protocol.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The OSCORE sessions and addresses of one shard's devices. Only that shard's thread calls it. */
final class CoapShard implements DeviceLink, DatagramPool.DatagramHandler {
    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final DeviceRegistry registry;
    private final GatewayShard shard;
    private final DatagramOutput output;
    private final DeviceSlots slots;
    private final SessionReplacements replacements;
    private final SessionTable sessions = new SessionTable();
    private final AddressTable addresses = new AddressTable();
    private final PeerAddress pushDestination = new PeerAddress();
    private final NodeEndpoint endpoint;
    private final ReleaseTokenIssuer tokens;
    private final DatagramHeader header = new DatagramHeader();
    private final ByteWriter writer = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);

    /** By slot: the key generation at its last use. Most devices keep generation 0 and have no entry. */
    private final Int2IntOpenHashMap keyGenerations = new Int2IntOpenHashMap();

    CoapShard(
            GatewayShard shard,
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            RegionState state,
            ProcessSecret secret,
            DeviceKeySource keys,
            RandomGenerator random,
            DatagramOutput output) {
        this.shard = shard;
        this.clock = clock;
        this.barriers = barriers;
        this.counters = counters;
        registry = state.getRegistry();
        this.output = output;
        slots = shard.getSlots();
        replacements = new SessionReplacements(registry, counters);
        endpoint = new NodeEndpoint(secret, sessions, keys);
        tokens = new ReleaseTokenIssuer(endpoint, keys, state.getShadows()::getDesiredState, random);
    }

    @Override
    public void handleDatagram(int deviceIndex, byte[] array, int length, PeerAddress sender) {
        handleDatagram(deviceIndex, array, length, sender, /* isAfterBarrier= */ false);
    }

    private void handleDatagram(int deviceIndex, byte[] array, int length, PeerAddress sender, boolean isAfterBarrier) {
        DatagramHeader.Kind kind = header.parseDatagram(array, 0, length);
        if (deviceIndex == DeviceIdTable.NOT_FOUND) {
            handleUnknownSender(array, length, sender);
            return;
        }
        int slot = getCheckedSlot(deviceIndex);
        if (kind == DatagramHeader.Kind.HELLO) {
            counters.incrementCount(GatewayCounter.HANDSHAKES);
            tokens.writeChallenge(header, deviceIndex, slot, writer);
            sendWritten(sender, clock.getDefaultWriteDeadlineNanos());
            return;
        }
        int previousNonce = header.isUrgentHandshake() && sessions.hasSession(slot) ? sessions.getServerNonce(slot) : 0;
        FromDevice message = endpoint.verifyDatagram(header, slot);
        if (previousNonce != 0 && sessions.getServerNonce(slot) != previousNonce) {
            replacements.recordReplacement(deviceIndex);
        }
        switch (message) {
            case FromDevice.Sync sync -> handleSync(deviceIndex, slot, sync, sender.createCopy());
            case FromDevice.PushResponse response ->
                shard.handleConfirmation(deviceIndex, keyGenerations.get(slot), response.confirmation());
            case FromDevice.Upload upload -> handleUpload(deviceIndex, slot, upload, sender.createCopy());
            case FromDevice.Probe probe ->
                shard.handleProbe(
                        deviceIndex, probe.delayMillis(), createResponder(probe.handle(), sender.createCopy()));
            case FromDevice.Rejection.NO_SESSION -> {
                // The refusal of a new session tells the device that its key is wrong.
                if (isAfterBarrier || barriers.hasCaughtUp() || !header.isUrgentHandshake()) {
                    counters.incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
                    tokens.writeRejection(header, slot, writer);
                    sendWritten(sender, clock.getDefaultWriteDeadlineNanos());
                } else {
                    repeatAfterBarrier(deviceIndex, Arrays.copyOf(array, length), sender.createCopy());
                }
            }
            case FromDevice.Rejection.REPLAY -> counters.incrementCount(GatewayCounter.MESSAGES_REPLAYED);
            case FromDevice.Rejection _, FromDevice.BacklogUpload _ ->
                counters.incrementCount(GatewayCounter.MESSAGES_INVALID);
        }
    }

    @Override
    public void sendPush(int deviceIndex, Command command, long writeDeadlineNanos) {
        int slot = getCheckedSlot(deviceIndex);
        if (endpoint.writePush(deviceIndex, slot, command, writer) != NodeEndpoint.NO_SESSION) {
            addresses.readAddress(slot, pushDestination);
            sendWritten(pushDestination, writeDeadlineNanos);
        }
    }

    boolean hasSession(int deviceIndex) {
        return slots.findSlot(deviceIndex) >= 0 && sessions.hasSession(getCheckedSlot(deviceIndex));
    }

    /** Any thread may call this; the value may be out of date. */
    int getSessionCount() {
        return sessions.getSessionCount();
    }

    /** The device of a hello may be in a log entry that this node has yet to apply. */
    private void handleUnknownSender(byte[] array, int length, PeerAddress sender) {
        if (header.needsReset()) {
            NodeEndpoint.writeReset(header, writer);
            sendWritten(sender, clock.getDefaultWriteDeadlineNanos());
        } else if (header.getKind() == DatagramHeader.Kind.HELLO) {
            rejectHelloAfterBarrier(Arrays.copyOf(array, length), sender.createCopy());
        } else {
            sendRejection(sender);
        }
    }

    private void rejectHelloAfterBarrier(byte[] datagram, PeerAddress sender) {
        shard.getDeferredRequests().addRequest(state -> {
            header.parseDatagram(datagram, 0, datagram.length);
            if (state == BarrierWait.State.COMPLETED
                    && registry.findDeviceIndex(header.getDeviceId()) == DeviceIdTable.NOT_FOUND) {
                sendRejection(sender);
            } else {
                sendUnavailable(datagram, sender);
            }
        });
    }

    private void repeatAfterBarrier(int deviceIndex, byte[] datagram, PeerAddress sender) {
        shard.getDeferredRequests().addRequest(state -> {
            if (state == BarrierWait.State.COMPLETED) {
                handleDatagram(deviceIndex, datagram, datagram.length, sender, /* isAfterBarrier= */ true);
            } else {
                sendUnavailable(datagram, sender);
            }
        });
    }

    private void sendUnavailable(byte[] request, PeerAddress sender) {
        header.parseDatagram(request, 0, request.length);
        NodeEndpoint.writeUnavailable(header, writer);
        sendWritten(sender, clock.getDefaultWriteDeadlineNanos());
    }

    private void handleUpload(int deviceIndex, int slot, FromDevice.Upload upload, PeerAddress sender) {
        if (upload.isNewest()) {
            addresses.setAddress(slot, sender);
        }
        shard.handleUpload(deviceIndex, upload.chunk(), (reply, writeDeadlineNanos) -> {
            if (endpoint.writeUploadReply(upload.handle(), getCheckedSlot(deviceIndex), reply, writer)) {
                sendWritten(sender, writeDeadlineNanos);
            }
        });
    }

    private void handleSync(int deviceIndex, int slot, FromDevice.Sync sync, PeerAddress sender) {
        if (sync.isNewest()) {
            addresses.setAddress(slot, sender);
        }
        shard.handleSync(
                deviceIndex,
                keyGenerations.get(slot),
                sync.request(),
                sync.isNewest() ? this : null,
                createResponder(sync.handle(), sender));
    }

    private Responder<SyncReply> createResponder(RequestHandle handle, PeerAddress sender) {
        return (reply, writeDeadlineNanos) -> {
            if (endpoint.writeSyncReply(handle, getCheckedSlot(handle.deviceIndex()), reply, writer)) {
                sendWritten(sender, writeDeadlineNanos);
            }
        };
    }

    /** Returns the device's slot, after ending its session if its key has been revoked since the last use. */
    private int getCheckedSlot(int deviceIndex) {
        int slot = slots.getSlot(deviceIndex);
        int keyGeneration = registry.getKeyGeneration(deviceIndex);
        if (keyGeneration != keyGenerations.get(slot)) {
            keyGenerations.put(slot, keyGeneration);
            sessions.closeSession(slot);
        }
        return slot;
    }

    private void sendRejection(PeerAddress sender) {
        counters.incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
        NodeEndpoint.writeRejection(header, writer);
        sendWritten(sender, clock.getDefaultWriteDeadlineNanos());
    }

    private void sendWritten(PeerAddress destination, long writeDeadlineNanos) {
        output.sendDatagram(writer.getArray(), writer.getLength(), destination, writeDeadlineNanos);
    }
}
