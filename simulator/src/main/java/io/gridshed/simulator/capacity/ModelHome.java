package io.gridshed.simulator.capacity;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.fleet.link.HomeLink;
import org.jspecify.annotations.Nullable;

/** A device behind its router and access link, and the times at which it reached each goal of an experiment. */
final class ModelHome {
    static final long NEVER = Long.MAX_VALUE;

    final int deviceIndex;

    /** When a datagram of the device last left its link. */
    long contactMillis;

    long linkUpMillis;
    long syncedMillis = NEVER;

    /** When the device first applied a newer state since this was last reset. */
    long updatedMillis = NEVER;

    long drainedMillis = NEVER;
    long confirmedMillis = NEVER;

    private final ModelCell cell;
    private final HomeLink link;

    /** By server port: when its mapping was last refreshed. The last element is for the probe socket. */
    private final int[] mappingMillis;

    private @Nullable ModelDevice device;
    private boolean isLinkUp = true;
    private long wakeUpMillis = NEVER;
    private long appliedIndex;
    private long awaitedIndex = Long.MAX_VALUE;

    ModelHome(ModelCell cell, int deviceIndex, HomeLink link) {
        this.cell = cell;
        this.deviceIndex = deviceIndex;
        this.link = link;
        mappingMillis = new int[ModelNode.getDevicePort(cell.parameters.nodeCount()) + 1];
    }

    void bootDevice(ModelDevice.Factory factory) {
        // The first call starts the router, and earlier mappings would count as expired.
        var _ = link.findEarliestMappingMillis(cell.getNowMillis());
        device = new ModelDevice(factory, this, deviceIndex, cell.getNowMillis());
        scheduleWakeUp(device);
    }

    boolean isLinkUp() {
        return isLinkUp;
    }

    /** The agent is not told. */
    void disconnectLink(boolean addsBacklog) {
        isLinkUp = false;
        if (addsBacklog && device != null) {
            device.bufferBacklog();
        }
    }

    void reconnectLink() {
        isLinkUp = true;
        linkUpMillis = cell.getNowMillis();
        syncedMillis = NEVER;
        updatedMillis = NEVER;
        drainedMillis = NEVER;
        if (device != null) {
            device.notifyLinkUp(linkUpMillis);
            scheduleWakeUp(device);
        }
    }

    void awaitConfirmation(long commandIndex) {
        awaitedIndex = commandIndex;
        confirmedMillis = NEVER;
    }

    int getReadingIntervalSeconds() {
        return cell.readingIntervalSeconds;
    }

    void recordAppliedIndex(long index) {
        if (index > appliedIndex) {
            updatedMillis = Math.min(updatedMillis, cell.getNowMillis());
        }
        appliedIndex = index;
    }

    void recordCompletedSync() {
        syncedMillis = Math.min(syncedMillis, cell.getNowMillis());
    }

    /** Counts a reply that ends an exchange, which is the goodput. Duplicate and abandoned ones do not. */
    void countAcceptedReply() {
        cell.completedSyncCount++;
    }

    void sendDatagram(int serverPort, byte[] datagram, MessageKind kind) {
        if (isLinkUp) {
            cell.deviceDatagramCount++;
            cell.uploadCount += kind == MessageKind.UPLOAD || kind == MessageKind.BACKLOG_UPLOAD ? 1 : 0;
            long confirmedIndex = kind.confirmsAppliedState() ? appliedIndex : 0;
            cell.runOnFleetProcessors(() -> transmitDatagram(serverPort, datagram, kind, confirmedIndex));
        }
    }

    boolean hasProbeMapping() {
        return hasMapping(mappingMillis.length - 1);
    }

    /** Takes a datagram that has left a node. */
    void receiveDatagram(int serverPort, byte[] datagram) {
        if (!isLinkUp || !hasMapping(serverPort)) {
            return;
        }
        for (int copyCount = link.drawDownlinkCopyCount(); copyCount > 0; copyCount--) {
            cell.events.scheduleTask(link.drawDelayMicros(), () -> deliverDatagram(datagram));
        }
    }

    private boolean hasMapping(int index) {
        return mappingMillis[index] >= link.findEarliestMappingMillis(cell.getNowMillis());
    }

    /** A lost datagram refreshes no mapping. */
    private void transmitDatagram(int serverPort, byte[] datagram, MessageKind kind, long confirmedIndex) {
        long nowMicros = cell.events.getNowMicros();
        long sentMicros = link.enqueueUplink(nowMicros, datagram.length);
        for (int count = sentMicros == HomeLink.DROPPED ? 0 : link.drawUplinkCopyCount(); count > 0; count--) {
            mappingMillis[kind == MessageKind.PROBE ? mappingMillis.length - 1 : serverPort] =
                    (int) cell.getNowMillis();
            cell.events.scheduleTask(sentMicros - nowMicros + link.drawDelayMicros(), () -> {
                contactMillis = cell.getNowMillis();
                if (confirmedIndex >= awaitedIndex) {
                    confirmedMillis = Math.min(confirmedMillis, contactMillis);
                }
                cell.getNodeAt(serverPort).receiveDatagram(serverPort, datagram);
            });
        }
    }

    private void deliverDatagram(byte[] datagram) {
        if (device != null) {
            device.receiveDatagram(datagram, cell.getNowMillis());
            if (!device.hasBufferedReadings()) {
                drainedMillis = Math.min(drainedMillis, cell.getNowMillis());
            }
            scheduleWakeUp(device);
        }
    }

    private void scheduleWakeUp(ModelDevice bootedDevice) {
        long deadlineMillis = bootedDevice.getNextDeadlineMillis();
        if (deadlineMillis < wakeUpMillis) {
            wakeUpMillis = deadlineMillis;
            cell.events.scheduleTask((deadlineMillis - cell.getNowMillis()) * EventQueue.MILLISECOND, () -> {
                if (wakeUpMillis == deadlineMillis) {
                    wakeUpMillis = NEVER;
                    bootedDevice.advanceTime(cell.getNowMillis());
                    scheduleWakeUp(bootedDevice);
                }
            });
        }
    }
}
