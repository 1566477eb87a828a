package io.gridshed.simulator.fleet.runtime;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.session.FromNode;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.simulator.fleet.link.HomeLink;
import io.gridshed.simulator.fleet.link.RouterMappings;
import io.gridshed.simulator.fleet.link.ServerPort;
import io.gridshed.simulator.fleet.link.SharedSockets;
import io.gridshed.simulator.fleet.step.DeviceStep.Direction;
import io.gridshed.simulator.fleet.step.DeviceStep.HoldMode;
import io.gridshed.simulator.fleet.step.DeviceStep.ReleaseOrder;
import io.gridshed.simulator.fleet.timer.EventLoop;
import io.gridshed.simulator.fleet.timer.TaskWheel;
import io.gridshed.simulator.history.LoggedCommand;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Carries datagrams between a group's devices and its sockets, through each home's router and link. */
final class AccessNetwork {
    /** Paces a release, so that it does not delay the group's other work by its whole length. */
    private static final int RELEASE_INTERVAL_MICROS = 10;

    /** Above every {@link ServerPort#number()}. */
    private static final int PROBE_SOCKET_FLAG = 1 << 13;

    private final EventLoop loop;
    private final SharedSockets sockets;
    private final RouterMappings mappings;
    private final Map<String, MessageHold> holds = new LinkedHashMap<>();
    private long flushCount;
    private long datagramCount;
    private long datagramBytes;

    AccessNetwork(EventLoop loop, SharedSockets sockets, RouterMappings mappings) {
        this.loop = loop;
        this.sockets = sockets;
        this.mappings = mappings;
    }

    /** @param confirmed the command to log as confirmed if the datagram leaves the link */
    void sendDatagram(
            SimulatedDevice device,
            NodeAddress node,
            MessageKind kind,
            ByteWriter datagram,
            @Nullable LoggedCommand confirmed) {
        countDatagram(datagram.getLength());
        long sentMicros = device.link.enqueueUplink(loop.getNowMicros(), datagram.getLength());
        int copyCount = sentMicros == HomeLink.DROPPED ? 0 : device.link.drawUplinkCopyCount();
        if (copyCount == 0) {
            return; // Every loss is taken to precede the router, so it refreshes no mapping.
        }
        ServerPort port = sockets.resolvePort(node, kind);
        long nowMillis = loop.getNowMillis();
        int socketIndex = mappings.refreshMapping(
                device.slot,
                getEndpointNumber(port, kind == MessageKind.PROBE),
                device.link.findEarliestMappingMillis(nowMillis),
                nowMillis);
        byte[] bytes = datagram.toByteArray();
        for (int copy = 0; copy < copyCount; copy++) {
            startTransit(
                    new ToServer(device, port, socketIndex, bytes, kind, confirmed), Direction.TO_SERVER, sentMicros);
        }
    }

    void receiveDatagram(SimulatedDevice device, ServerPort source, int socketIndex, byte[] array, int length) {
        countDatagram(length);
        FromNode message = device.inspectDatagram(array, length);
        if (message != null && device.isLinkUp()) {
            for (int copy = device.link.drawDownlinkCopyCount(); copy > 0; copy--) {
                startTransit(
                        new ToDevice(device, source, socketIndex, message), Direction.TO_DEVICE, loop.getNowMicros());
            }
        }
    }

    /** Runs {@code delivery} at {@code dueMicros}, subject to holds and to the link being up. */
    void scheduleDelivery(SimulatedDevice device, Direction direction, long dueMicros, Runnable delivery) {
        var transit = new StreamMessage(device, delivery);
        if (!offerToHolds(transit, direction)) {
            loop.scheduleTask(dueMicros, transit);
        }
    }

    /** Returns the datagrams that have entered the links, in either direction. */
    long getDatagramCount() {
        return datagramCount;
    }

    long getDatagramBytes() {
        return datagramBytes;
    }

    void flushDatagrams() {
        sockets.flushDatagrams();
        flushCount++;
    }

    long prefetchMappings(int slot) {
        return mappings.prefetchMappings(slot);
    }

    void clearMappings(SimulatedDevice device) {
        mappings.clearMappings(device.slot);
    }

    void addHold(String name, MessageHold hold) {
        holds.put(name, hold);
    }

    /** Delivers the held messages with no further loss or delay. */
    void releaseHold(String name, ReleaseOrder order, RandomGenerator random) {
        MessageHold hold = holds.remove(name);
        if (hold == null) {
            throw new IllegalArgumentException("messages=" + name + " names no hold_messages step that is in effect");
        }
        long dueMicros = loop.getNowMicros();
        for (TaskWheel.Task message : hold.sortMessages(order, random)) {
            loop.scheduleTask(dueMicros, message);
            dueMicros += RELEASE_INTERVAL_MICROS;
        }
    }

    /** A device's probe socket has mappings of its own. */
    private static int getEndpointNumber(ServerPort port, boolean isProbeSocket) {
        return isProbeSocket ? port.number() | PROBE_SOCKET_FLAG : port.number();
    }

    private void countDatagram(int payloadLength) {
        datagramCount++;
        datagramBytes += payloadLength + HomeLink.IP_AND_UDP_HEADER_BYTES;
    }

    private void startTransit(Transit transit, Direction direction, long sentMicros) {
        if (holds.isEmpty() || !offerToHolds(transit, direction)) {
            loop.scheduleTask(sentMicros + transit.device.link.drawDelayMicros(), transit);
        }
    }

    /** Gives a copy to each duplicating hold and to the first delaying one, and returns whether one delays it. */
    private boolean offerToHolds(Transit transit, Direction direction) {
        boolean isDelayed = false;
        for (MessageHold hold : holds.values()) {
            boolean isDelaying = hold.getMode() == HoldMode.DELAY;
            if (!(isDelaying && isDelayed)
                    && hold.capturesMessage(transit.device.slot, direction, loop.getNowMicros())) {
                hold.addMessage(transit.createCopy());
                isDelayed |= isDelaying;
            }
        }
        return isDelayed;
    }

    /** A message in a link, which is lost if the link is down when it is due. */
    private abstract class Transit extends TaskWheel.Task {
        final SimulatedDevice device;

        Transit(SimulatedDevice device) {
            this.device = device;
        }

        @Override
        protected final void run() {
            if (device.isLinkUp()) {
                loop.updateTime();
                deliverMessage();
            }
        }

        @Override
        protected final long prefetchData() {
            return device.recorder.prefetchConfirmation();
        }

        abstract void deliverMessage();

        abstract Transit createCopy();
    }

    private final class StreamMessage extends Transit {
        private final Runnable delivery;

        StreamMessage(SimulatedDevice device, Runnable delivery) {
            super(device);
            this.delivery = delivery;
        }

        @Override
        void deliverMessage() {
            delivery.run();
        }

        @Override
        Transit createCopy() {
            return new StreamMessage(device, delivery);
        }
    }

    private final class ToServer extends Transit {
        private final ServerPort destination;
        private final int socketIndex;
        private final byte[] datagram;
        private final MessageKind kind;
        private final @Nullable LoggedCommand confirmed;

        ToServer(
                SimulatedDevice device,
                ServerPort destination,
                int socketIndex,
                byte[] datagram,
                MessageKind kind,
                @Nullable LoggedCommand confirmed) {
            super(device);
            this.destination = destination;
            this.socketIndex = socketIndex;
            this.datagram = datagram;
            this.kind = kind;
            this.confirmed = confirmed;
        }

        @Override
        void deliverMessage() {
            if (confirmed != null) {
                device.recorder.logConfirmed(confirmed);
            }
            if (kind == MessageKind.SYNC) {
                device.recorder.recordContact();
            }
            // A flush may reorder datagrams, so it holds at most one of each device.
            if (device.pendingFlushNumber > flushCount) {
                flushDatagrams();
            }
            device.pendingFlushNumber = flushCount + 1;
            sockets.sendDatagram(socketIndex, destination, datagram);
        }

        @Override
        Transit createCopy() {
            return new ToServer(device, destination, socketIndex, datagram, kind, confirmed);
        }
    }

    private final class ToDevice extends Transit {
        private final ServerPort source;
        private final int socketIndex;
        private final FromNode message;

        ToDevice(SimulatedDevice device, ServerPort source, int socketIndex, FromNode message) {
            super(device);
            setPrefetchKey(device.slot);
            this.source = source;
            this.socketIndex = socketIndex;
            this.message = message;
        }

        @Override
        void deliverMessage() {
            long earliestMillis = device.link.findEarliestMappingMillis(loop.getNowMillis());
            if (mappings.hasMapping(
                    device.slot,
                    getEndpointNumber(source, device.isProbeReply(message)),
                    socketIndex,
                    earliestMillis)) {
                device.receiveMessage(message);
            }
        }

        @Override
        Transit createCopy() {
            return new ToDevice(device, source, socketIndex, message);
        }
    }
}
