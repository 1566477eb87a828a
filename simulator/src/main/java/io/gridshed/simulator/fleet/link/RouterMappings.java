package io.gridshed.simulator.fleet.link;

/**
 * The NAT mappings of an event loop's devices: when each device last sent to each server port, and from which public
 * port. A public port is the index of one of the loop's sockets. Only outbound datagrams refresh a mapping, and one that
 * replaces an expired mapping gets another public port. Not thread-safe.
 */
public final class RouterMappings {
    /** One cache line: both UDP ports of four nodes. A further mapping replaces the oldest. */
    private static final int MAPPINGS_PER_DEVICE = 8;

    private static final int ENDPOINT_BITS = 14;
    private static final int SOCKET_BITS = 7;
    private static final int TIME_SHIFT = ENDPOINT_BITS + SOCKET_BITS;
    private static final long ENDPOINT_MASK = (1 << ENDPOINT_BITS) - 1;
    private static final long ADDRESS_MASK = (1 << TIME_SHIFT) - 1;

    public static final int MAX_SOCKET_COUNT = 1 << SOCKET_BITS;

    /** From the high bits: epoch milliseconds, socket index, endpoint number. 0 for no mapping. */
    private final long[] mappings;

    private final int socketCount;
    private final int socketsPerEndpoint;

    /** @param socketsPerEndpoint the number of sockets over which the first mappings to one endpoint spread */
    public RouterMappings(int deviceCount, int socketCount, int socketsPerEndpoint) {
        this.socketsPerEndpoint = socketsPerEndpoint;
        this.socketCount = socketCount;
        mappings = new long[deviceCount * MAPPINGS_PER_DEVICE];
    }

    /**
     * Passes an outbound datagram, and returns the index of the socket that it leaves from.
     *
     * @param earliestMillis a mapping that was last refreshed before this time has expired
     */
    public int refreshMapping(int deviceSlot, int endpointNumber, long earliestMillis, long nowMillis) {
        int index = findEntry(deviceSlot, endpointNumber);
        long mapping = mappings[index];
        int socketIndex = (int) ((mapping & ADDRESS_MASK) >>> ENDPOINT_BITS);
        if ((mapping & ENDPOINT_MASK) != endpointNumber) {
            socketIndex = (endpointNumber + deviceSlot % socketsPerEndpoint) % socketCount;
        } else if (mapping >>> TIME_SHIFT < earliestMillis) {
            socketIndex = (socketIndex + 1) % socketCount;
        }
        mappings[index] = nowMillis << TIME_SHIFT | packAddress(socketIndex, endpointNumber);
        return socketIndex;
    }

    /** Returns whether a datagram from the endpoint to {@code socketIndex} reaches the device. */
    public boolean hasMapping(int deviceSlot, int endpointNumber, int socketIndex, long earliestMillis) {
        long mapping = mappings[findEntry(deviceSlot, endpointNumber)];
        return (mapping & ADDRESS_MASK) == packAddress(socketIndex, endpointNumber)
                && mapping >>> TIME_SHIFT >= earliestMillis;
    }

    /** Loads the device's mappings into the cache, and returns a value that depends on the loads. */
    public long prefetchMappings(int deviceSlot) {
        return mappings[deviceSlot * MAPPINGS_PER_DEVICE];
    }

    /** Makes the device's mappings older than any positive {@code earliestMillis}. */
    public void clearMappings(int deviceSlot) {
        for (int offset = 0; offset < MAPPINGS_PER_DEVICE; offset++) {
            mappings[deviceSlot * MAPPINGS_PER_DEVICE + offset] &= ADDRESS_MASK;
        }
    }

    /** Returns the index of the device's entry for the endpoint, or else of its oldest entry. */
    private int findEntry(int deviceSlot, int endpointNumber) {
        int start = deviceSlot * MAPPINGS_PER_DEVICE;
        int oldest = start;
        for (int index = start; index < start + MAPPINGS_PER_DEVICE; index++) {
            if ((mappings[index] & ENDPOINT_MASK) == endpointNumber) {
                return index;
            }
            if (mappings[index] < mappings[oldest]) {
                oldest = index;
            }
        }
        return oldest;
    }

    private static long packAddress(int socketIndex, int endpointNumber) {
        return (long) socketIndex << ENDPOINT_BITS | endpointNumber;
    }
}
