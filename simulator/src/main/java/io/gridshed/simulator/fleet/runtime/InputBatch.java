package io.gridshed.simulator.fleet.runtime;

import io.gridshed.gateway.socket.BatchSocket;
import io.gridshed.simulator.fleet.link.ServerPort;
import io.gridshed.simulator.fleet.link.SharedSockets;

/** Collects received datagrams, so that the state of their devices is prefetched before any is decoded. */
final class InputBatch implements SharedSockets.Receiver {
    private final GroupContext context;
    private final SimulatedDevice[] devices;
    private final DevicePrefetcher prefetcher;
    private final int[] slots = new int[BatchSocket.BATCH_SIZE];
    private final ServerPort[] sources = new ServerPort[slots.length];
    private final int[] socketIndexes = new int[slots.length];
    private final int[] lengths = new int[slots.length];
    private final byte[][] arrays = new byte[slots.length][BatchSocket.MAX_RECEIVED_LENGTH];
    private int count;

    InputBatch(GroupContext context, SimulatedDevice[] devices, DevicePrefetcher prefetcher) {
        this.context = context;
        this.devices = devices;
        this.prefetcher = prefetcher;
    }

    @Override
    public void receiveDatagram(ServerPort source, int socketIndex, byte[] array, int length) {
        long slot = context.agents().runtime.readConnectionId(array, 0, length);
        if (slot < 0 || slot >= devices.length) {
            return;
        }
        slots[count] = (int) slot;
        sources[count] = source;
        socketIndexes[count] = socketIndex;
        lengths[count] = length;
        System.arraycopy(array, 0, arrays[count], 0, length);
        if (++count == slots.length) {
            dispatchDatagrams();
        }
    }

    /** Passes the collected datagrams to their links. */
    void dispatchDatagrams() {
        prefetcher.prefetchReceivers(slots, count);
        context.loop().updateTime();
        for (int index = 0; index < count; index++) {
            context.network()
                    .receiveDatagram(
                            devices[slots[index]], sources[index], socketIndexes[index], arrays[index], lengths[index]);
        }
        count = 0;
    }
}
