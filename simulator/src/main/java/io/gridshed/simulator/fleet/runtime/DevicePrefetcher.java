package io.gridshed.simulator.fleet.runtime;

/**
 * Loads the state of several devices into the cache. A device is about 30 small objects, whose misses follow one another
 * while a message is handled. In these short loops, one for each level of references, those of different devices overlap.
 */
final class DevicePrefetcher {
    private final SimulatedDevice[] devices;
    private final AccessNetwork network;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long checksum;

    DevicePrefetcher(SimulatedDevice[] devices, AccessNetwork network) {
        this.devices = devices;
        this.network = network;
    }

    /** Loads only what a datagram uses when it enters the link. Its delivery loads the rest. */
    void prefetchReceivers(int[] slots, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += devices[slots[index]].slot;
        }
        for (int index = 0; index < count; index++) {
            sum += devices[slots[index]].prefetchReceiver();
        }
        checksum = sum;
    }

    void prefetchDevices(int[] slots, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += devices[slots[index]].slot + network.prefetchMappings(slots[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += devices[slots[index]].prefetchHardware();
        }
        for (int index = 0; index < count; index++) {
            sum += devices[slots[index]].prefetchAgent();
        }
        checksum = sum;
    }
}
