package io.gridshed.gateway.coap;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.cellstate.CellState;
import io.gridshed.gateway.shard.BarrierScheduler;
import io.gridshed.gateway.shard.BarrierWait;
import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.gateway.shard.DeviceSlots;
import io.gridshed.gateway.shard.GatewayClock;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.gateway.shard.ObjectPool;
import io.gridshed.gateway.shard.Responder;
import io.gridshed.gateway.shard.SessionRecord;
import io.gridshed.gateway.shard.SessionReplacements;
import io.gridshed.gateway.socket.DatagramOutput;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.DesiredStateView;
import io.gridshed.protocol.session.DatagramHeader;
import io.gridshed.protocol.session.DeviceKeySource;
import io.gridshed.protocol.session.DeviceMessage;
import io.gridshed.protocol.session.FromDevice.Rejection;
import io.gridshed.protocol.session.NodeEndpoint;
import io.gridshed.protocol.session.ProcessSecret;
import io.gridshed.protocol.session.ReleaseTokenIssuer;
import io.gridshed.protocol.session.RequestHandle;
import io.gridshed.protocol.session.SessionTable;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The OSCORE sessions and addresses of one shard's devices. Only that shard's thread calls it. */
final class CoapShard implements DeviceLink, DatagramBatches.DatagramHandler {
    /** Below 1, so that chance does not make the replies to a series of replays longer than the series. */
    private static final double MAX_MEAN_REPLY_RATIO = 0.9;

    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final DeviceRegistry registry;
    private final GatewayShard shard;
    private final DatagramOutput output;
    private final RandomGenerator random;
    private final DeviceSlots slots;
    private final SessionReplacements replacements;
    private final SessionTable sessions;
    private final PushAddresses addresses;
    private final PeerAddress pushDestination = new PeerAddress();
    private final NodeEndpoint endpoint;
    private final ReleaseTokenIssuer tokens;
    private final DatagramHeader header = new DatagramHeader();
    private final ByteWriter writer = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);

    private final ObjectPool<Exchange> exchanges = new ObjectPool<>(Exchange::new);

    /** What {@link #findCheckedSlot} last read. It precedes the derivation of a key, so it is never newer than that key. */
    private int checkedKeyGeneration;

    CoapShard(
            GatewayShard shard,
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            CellState state,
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
        this.random = random;
        shard.getSendQueueLimit().setSource(output::getQueuedCount);
        slots = shard.getSlots();
        sessions = new SessionTable(slots.getRecords());
        addresses = new PushAddresses(slots.getRecords());
        replacements = new SessionReplacements(registry, counters);
        endpoint = new NodeEndpoint(secret, sessions, keys, this::assignSlot);
        tokens = new ReleaseTokenIssuer(endpoint, keys, state.getShadows()::getDesiredState, random);
    }

    @Override
    public void handleDatagram(int deviceIndex, byte[] array, int offset, int length, PeerAddress sender) {
        handleDatagram(deviceIndex, array, offset, length, sender, /* isAfterBarrier= */ false);
    }

    private void handleDatagram(
            int deviceIndex, byte[] array, int offset, int length, PeerAddress sender, boolean isAfterBarrier) {
        DatagramHeader.Kind kind = header.parseDatagram(array, offset, length);
        if (deviceIndex == DeviceIdTable.NOT_FOUND) {
            handleUnknownSender(sender);
            return;
        }
        int slot = findCheckedSlot(deviceIndex);
        if (kind == DatagramHeader.Kind.HELLO) {
            counters.incrementCount(GatewayCounter.HANDSHAKES);
            tokens.writeChallenge(header, deviceIndex, slot, writer);
            sendWritten(sender, clock.getDefaultWriteDeadlineNanos());
            return;
        }
        int previousNonce = header.isUrgentHandshake() && sessions.hasSession(slot) ? sessions.getServerNonce(slot) : 0;
        Exchange exchange = exchanges.takeObject();
        Rejection rejection = endpoint.verifyDatagram(header, slot, exchange.message);
        if (previousNonce != 0 && sessions.getServerNonce(slot) != previousNonce) {
            replacements.recordReplacement(deviceIndex);
        }
        if (rejection == null) {
            exchange.openExchange(sender, Coap.MAX_DATAGRAM_LENGTH);
            handleMessage(deviceIndex, slot < 0 ? slots.getSlot(deviceIndex) : slot, exchange);
            return;
        }
        if (exchange.message.isReplayedSync() && !addresses.isCurrentAddress(slot, sender)) {
            // The first one may have been a third party's copy, and this one the device's.
            exchange.openExchange(sender, length);
            shard.handleReplayedSync(deviceIndex, exchange.message.getRequest(), exchange);
        } else {
            exchanges.returnObject(exchange);
        }
        switch (rejection) {
            case NO_SESSION -> {
                // The refusal of a new session tells the device that its key is wrong.
                if (isAfterBarrier || barriers.hasCaughtUp() || !header.isUrgentHandshake()) {
                    counters.incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
                    tokens.writeRejection(header, slot, writer);
                    sendWritten(sender, clock.getDefaultWriteDeadlineNanos());
                } else {
                    repeatAfterBarrier(
                            deviceIndex, Arrays.copyOfRange(array, offset, offset + length), sender.createCopy());
                }
            }
            case REPLAY -> {
                counters.incrementCount(GatewayCounter.MESSAGES_REPLAYED);
                if (kind == DatagramHeader.Kind.REQUEST && slot >= 0) {
                    addresses.recordReplay(slot, sender);
                }
            }
            case UNAUTHENTIC, MALFORMED -> counters.incrementCount(GatewayCounter.MESSAGES_INVALID);
        }
    }

    @Override
    public void sendPush(int deviceIndex, DesiredStateView state, long deliverByMillis, long writeDeadlineNanos) {
        int slot = findCheckedSlot(deviceIndex);
        if (endpoint.writePush(deviceIndex, slot, state, deliverByMillis, writer) != NodeEndpoint.NO_SESSION) {
            addresses.readAddress(slot, pushDestination);
            sendWritten(pushDestination, writeDeadlineNanos);
            if (addresses.tryReadSecondAddress(slot, pushDestination)) {
                sendWritten(pushDestination, writeDeadlineNanos);
            }
        }
    }

    boolean hasSession(int deviceIndex) {
        return sessions.hasSession(findCheckedSlot(deviceIndex));
    }

    /** Any thread may call this; the value may be out of date. */
    int getSessionCount() {
        return sessions.getSessionCount();
    }

    private void handleUnknownSender(PeerAddress sender) {
        if (header.needsReset()) {
            NodeEndpoint.writeReset(header, writer);
            sendWritten(sender, clock.getDefaultWriteDeadlineNanos());
        } else if (header.getKind() == DatagramHeader.Kind.HELLO) {
            counters.incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
            NodeEndpoint.writeUnknownDevice(header, writer);
            sendWritten(sender, clock.getDefaultWriteDeadlineNanos());
        } else {
            sendRejection(sender);
        }
    }

    private void repeatAfterBarrier(int deviceIndex, byte[] datagram, PeerAddress sender) {
        shard.getDeferredRequests().addRequest(state -> {
            if (state == BarrierWait.State.COMPLETED) {
                handleDatagram(deviceIndex, datagram, 0, datagram.length, sender, /* isAfterBarrier= */ true);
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

    private void handleMessage(int deviceIndex, int slot, Exchange exchange) {
        DeviceMessage message = exchange.message;
        switch (message.getKind()) {
            case SYNC -> {
                updateAddress(slot, exchange);
                shard.handleSync(
                        deviceIndex,
                        checkedKeyGeneration,
                        message.getRequest(),
                        message.isNewest() || !shard.hasLink(slot) ? this : null,
                        exchange);
            }
            case UPLOAD -> {
                updateAddress(slot, exchange);
                shard.handleUpload(deviceIndex, checkedKeyGeneration, message.getChunk(), exchange);
            }
            case PROBE -> {
                // A probe waits for minutes, so it retains only what its reply needs.
                RequestHandle handle = message.getHandle().createCopy();
                PeerAddress sender = exchange.sender.createCopy();
                shard.handleProbe(
                        deviceIndex,
                        message.getProbeDelayMillis(),
                        (payload, writeDeadlineNanos) -> sendProtectedReply(
                                handle, sender, payload, Coap.MAX_DATAGRAM_LENGTH, writeDeadlineNanos));
                exchange.skipReply();
            }
            case CONFIRMATION -> {
                shard.handleConfirmation(deviceIndex, checkedKeyGeneration, message.getStatus());
                exchange.skipReply();
            }
        }
    }

    /** A probe or a malformed request may have overtaken the device's first sync, and neither sets an address. */
    private void updateAddress(int slot, Exchange exchange) {
        if (exchange.message.isNewest() || !addresses.hasAddress(slot)) {
            addresses.recordNewestRequest(slot, exchange.sender);
        }
    }

    /**
     * @param allowedLength a longer reply is sent only at random, so that the mean of the bytes sent stays below it. A third party
     *     could use up a counter of bytes before the device's request arrives, but cannot affect a random draw.
     */
    private void sendProtectedReply(
            RequestHandle handle,
            PeerAddress destination,
            ByteWriter payload,
            int allowedLength,
            long writeDeadlineNanos) {
        if (endpoint.writeEncodedReply(handle, findCheckedSlot(handle.getDeviceIndex()), payload, writer)
                && (writer.getLength() <= allowedLength
                        || random.nextDouble() * writer.getLength() < MAX_MEAN_REPLY_RATIO * allowedLength)) {
            sendWritten(destination, writeDeadlineNanos);
        }
    }

    /**
     * Returns the device's slot, after ending its session if its key has been revoked since the last use. The result is
     * negative for a device without a slot, so that an unauthenticated datagram takes no memory.
     */
    private int findCheckedSlot(int deviceIndex) {
        int slot = slots.findSlot(deviceIndex);
        checkedKeyGeneration = registry.getKeyGeneration(deviceIndex);
        if (slot >= 0) {
            recordKeyGeneration(slot);
        }
        return slot;
    }

    private int assignSlot(int deviceIndex) {
        int slot = slots.getSlot(deviceIndex);
        recordKeyGeneration(slot);
        return slot;
    }

    private void recordKeyGeneration(int slot) {
        if (checkedKeyGeneration != slots.getRecords().getInt(slot, SessionRecord.KEY_GENERATION)) {
            slots.getRecords().setField(slot, SessionRecord.KEY_GENERATION, checkedKeyGeneration);
            sessions.closeSession(slot);
        }
    }

    private void sendRejection(PeerAddress sender) {
        counters.incrementCount(GatewayCounter.MESSAGES_UNAUTHORIZED);
        NodeEndpoint.writeRejection(header, writer);
        sendWritten(sender, clock.getDefaultWriteDeadlineNanos());
    }

    private void sendWritten(PeerAddress destination, long writeDeadlineNanos) {
        output.sendDatagram(writer.getArray(), writer.getLength(), destination, writeDeadlineNanos);
    }

    /** One authentic message and its sender, from its verification until the shard has answered it. */
    private final class Exchange implements Responder {
        final DeviceMessage message = new DeviceMessage();
        final PeerAddress sender = new PeerAddress();
        int allowedReplyLength;
        boolean isOpen;

        void openExchange(PeerAddress source, int allowedLength) {
            sender.copyFrom(source);
            allowedReplyLength = allowedLength;
            isOpen = true;
        }

        @Override
        public void sendReply(ByteWriter payload, long writeDeadlineNanos) {
            closeExchange();
            sendProtectedReply(message.getHandle(), sender, payload, allowedReplyLength, writeDeadlineNanos);
        }

        @Override
        public void skipReply() {
            closeExchange();
        }

        /** An exchange that entered the pool twice would carry one device's reply to another. */
        private void closeExchange() {
            checkState(
                    isOpen,
                    "The request of deviceIndex=%s has already ended",
                    message.getHandle().getDeviceIndex());
            isOpen = false;
            exchanges.returnObject(this);
        }
    }
}
