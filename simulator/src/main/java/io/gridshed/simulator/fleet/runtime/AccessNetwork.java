package io.gridshed.simulator.fleet.runtime;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.session.FromNode;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.simulator.fleet.link.DatagramWheel;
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
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Carries datagrams between a group's devices and its sockets, through each home's router and link. */
final class AccessNetwork {
    /** Paces a release, so that it does not delay the group's other work by its whole length. */
    private static final int RELEASE_INTERVAL_MICROS = 10;

    /** A route has the server port's number in its low bits, then these flags, and then the socket's index. */
    private static final int TO_DEVICE_FLAG = 1 << ServerPort.NUMBER_BITS;

    private static final int SYNC_FLAG = TO_DEVICE_FLAG << 1;
    private static final int SOCKET_SHIFT = ServerPort.NUMBER_BITS + 2;

    /** In the number of a router's endpoint. A device's probe socket has mappings of its own. */
    private static final int PROBE_SOCKET_FLAG = 1 << ServerPort.NUMBER_BITS;

    private static final byte[] NO_BYTES = {};

    private final EventLoop loop;
    private final SharedSockets sockets;
    private final RouterMappings mappings;
    private final SimulatedDevice[] devices;

    /** An entry toward a server has the command that it confirms, if any, and one toward a device its decoded message. */
    private final DatagramWheel wheel;

    private final Map<String, MessageHold> holds = new LinkedHashMap<>();

    // These spare most datagrams toward a server any access to their device.
    private final BitSet linkDownSlots = new BitSet();
    private final BitSet returnedSlots = new BitSet();

    private long datagramCount;
    private long datagramBytes;

    AccessNetwork(EventLoop loop, SharedSockets sockets, RouterMappings mappings, SimulatedDevice[] devices) {
        this.loop = loop;
        this.sockets = sockets;
        this.mappings = mappings;
        this.devices = devices;
        wheel = new DatagramWheel(loop.getNextTick());
    }

    /** @param confirmed the command to log as confirmed if the datagram leaves the link */
    void sendDatagram(
            int slot,
            HomeLink link,
            NodeAddress node,
            MessageKind kind,
            ByteWriter datagram,
            @Nullable LoggedCommand confirmed) {
        countDatagram(datagram.getLength());
        long sentMicros = link.enqueueUplink(loop.getNowMicros(), datagram.getLength());
        int copyCount = sentMicros == HomeLink.DROPPED ? 0 : link.drawUplinkCopyCount();
        if (copyCount == 0) {
            return; // Every loss is taken to precede the router, so it refreshes no mapping.
        }
        int portNumber = sockets.resolvePort(node, kind).number();
        long nowMillis = loop.getNowMillis();
        int socketIndex = mappings.refreshMapping(
                slot,
                getEndpointNumber(portNumber, kind == MessageKind.PROBE),
                link.findEarliestMappingMillis(nowMillis),
                nowMillis);
        int route = socketIndex << SOCKET_SHIFT | (kind == MessageKind.SYNC ? SYNC_FLAG : 0) | portNumber;
        for (int copy = 0; copy < copyCount; copy++) {
            startTransit(slot, link, route, confirmed, datagram.getArray(), datagram.getLength(), sentMicros);
        }
    }

    void receiveDatagram(SimulatedDevice device, ServerPort source, int socketIndex, byte[] array, int length) {
        countDatagram(length);
        FromNode message = device.inspectDatagram(array, length);
        if (message != null && device.isLinkUp()) {
            int route = socketIndex << SOCKET_SHIFT | TO_DEVICE_FLAG | source.number();
            for (int copy = device.link.drawDownlinkCopyCount(); copy > 0; copy--) {
                startTransit(device.slot, device.link, route, message, NO_BYTES, 0, loop.getNowMicros());
            }
        }
    }

    /** Runs {@code delivery} at {@code dueMicros}, subject to holds and to the link being up. */
    void scheduleDelivery(SimulatedDevice device, Direction direction, long dueMicros, Runnable delivery) {
        if (!offerToHolds(device.slot, direction, delivery)) {
            loop.scheduleTask(dueMicros, new Transit(device.slot, delivery));
        }
    }

    /** Collects the datagrams that leave their links in the next tick, and returns their number. */
    int collectDatagrams() {
        return wheel.collectNextTick();
    }

    void deliverDatagrams(DevicePrefetcher prefetcher) {
        IntArrayList positions = wheel.getDuePositions();
        int start = 0;
        while (start < positions.size()) {
            int end = start;
            for (; end < positions.size() && !prefetcher.isFull(); end++) {
                int position = positions.getInt(end);
                prefetcher.addDelivery(wheel.getSlot(position), wheel.getAttachment(position));
            }
            prefetcher.prefetchDeliveries();
            for (; start < end; start++) {
                int position = positions.getInt(start);
                Object attachment = wheel.takeAttachment(position);
                if (!linkDownSlots.get(wheel.getSlot(position))) {
                    deliverDatagram(
                            wheel.getSlot(position),
                            wheel.getRoute(position),
                            attachment,
                            wheel.getArray(),
                            wheel.getOffset(position),
                            wheel.getLength(position));
                }
            }
        }
        wheel.releaseDueEntries();
    }

    /** A message is lost if its link is down when it is due. */
    void setLinkState(int slot, boolean isUp) {
        linkDownSlots.set(slot, !isUp);
    }

    /** Has the next sync that leaves the device's link recorded as its contact. */
    void awaitContact(int slot) {
        returnedSlots.set(slot);
    }

    /** Returns the datagrams that have entered the links, in either direction. */
    long getDatagramCount() {
        return datagramCount;
    }

    long getDatagramBytes() {
        return datagramBytes;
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

    private static int getEndpointNumber(int portNumber, boolean isProbeSocket) {
        return isProbeSocket ? portNumber | PROBE_SOCKET_FLAG : portNumber;
    }

    private void countDatagram(int payloadLength) {
        datagramCount++;
        datagramBytes += payloadLength + HomeLink.IP_AND_UDP_HEADER_BYTES;
    }

    private void startTransit(
            int slot,
            HomeLink link,
            int route,
            @Nullable Object attachment,
            byte[] array,
            int length,
            long sentMicros) {
        if (!holds.isEmpty()) {
            byte[] bytes = Arrays.copyOf(array, length);
            Direction direction = (route & TO_DEVICE_FLAG) == 0 ? Direction.TO_SERVER : Direction.TO_DEVICE;
            if (offerToHolds(slot, direction, () -> deliverDatagram(slot, route, attachment, bytes, 0, length))) {
                return;
            }
        }
        wheel.addEntry(
                EventLoop.toNearestTick(sentMicros + link.drawDelayMicros()),
                slot,
                route,
                attachment,
                array,
                0,
                length);
    }

    private void deliverDatagram(
            int slot, int route, @Nullable Object attachment, byte[] array, int offset, int length) {
        int portNumber = route & ServerPort.MAX_NUMBER;
        int socketIndex = route >>> SOCKET_SHIFT;
        if (attachment instanceof FromNode message) {
            loop.updateTime();
            SimulatedDevice device = devices[slot];
            long earliestMillis = device.link.findEarliestMappingMillis(loop.getNowMillis());
            if (mappings.hasMapping(
                    slot, getEndpointNumber(portNumber, device.isProbeReply(message)), socketIndex, earliestMillis)) {
                device.receiveMessage(message);
            }
            return;
        }
        if (attachment instanceof LoggedCommand confirmed) {
            loop.updateTime();
            devices[slot].recorder.logConfirmed(confirmed);
        }
        if ((route & SYNC_FLAG) != 0 && returnedSlots.get(slot)) {
            returnedSlots.clear(slot);
            loop.updateTime();
            devices[slot].recorder.recordContact();
        }
        sockets.sendDatagram(slot, socketIndex, portNumber, array, offset, length);
    }

    /** Gives a copy to each duplicating hold and to the first delaying one, and returns whether one delays it. */
    private boolean offerToHolds(int slot, Direction direction, Runnable delivery) {
        boolean isDelayed = false;
        for (MessageHold hold : holds.values()) {
            boolean isDelaying = hold.getMode() == HoldMode.DELAY;
            if (!(isDelaying && isDelayed) && hold.capturesMessage(slot, direction, loop.getNowMicros())) {
                hold.addMessage(new Transit(slot, delivery));
                isDelayed |= isDelaying;
            }
        }
        return isDelayed;
    }

    /** A held datagram, or a message of a TCP connection. */
    private final class Transit extends TaskWheel.Task {
        private final int slot;
        private final Runnable delivery;

        Transit(int slot, Runnable delivery) {
            this.slot = slot;
            this.delivery = delivery;
        }

        @Override
        protected void run() {
            if (!linkDownSlots.get(slot)) {
                loop.updateTime();
                delivery.run();
            }
        }
    }
}
