package io.gridshed.simulator.fleet.link;

import java.util.Arrays;

/**
 * The NAT mappings of an event loop's devices: when each device last sent to each server port. Only outbound
 * datagrams refresh a mapping. Not thread-safe.
 */
public final class RouterMappings {
    /** Both UDP ports of three nodes. A seventh mapping replaces the oldest. */
    private static final int MAPPINGS_PER_DEVICE = 6;

    private static final int ENDPOINT_BITS = 16;
    private static final long ENDPOINT_MASK = (1 << ENDPOINT_BITS) - 1;

    /** Epoch milliseconds in the high bits and the endpoint number in the low bits; 0 for no mapping. */
    private final long[] mappings;

    public RouterMappings(int deviceCount) {
        mappings = new long[deviceCount * MAPPINGS_PER_DEVICE];
    }

    public void refreshMapping(int deviceSlot, int endpointNumber, long nowMillis) {
        int start = deviceSlot * MAPPINGS_PER_DEVICE;
        int target = start;
        for (int index = start; index < start + MAPPINGS_PER_DEVICE; index++) {
            if ((mappings[index] & ENDPOINT_MASK) == endpointNumber) {
                target = index;
                break;
            }
            if (mappings[index] < mappings[target]) {
                target = index;
            }
        }
        mappings[target] = nowMillis << ENDPOINT_BITS | endpointNumber;
    }

    /** Returns whether the device has sent to the endpoint at or after {@code earliestMillis}. */
    public boolean hasMapping(int deviceSlot, int endpointNumber, long earliestMillis) {
        int start = deviceSlot * MAPPINGS_PER_DEVICE;
        for (int index = start; index < start + MAPPINGS_PER_DEVICE; index++) {
            if ((mappings[index] & ENDPOINT_MASK) == endpointNumber) {
                return mappings[index] >>> ENDPOINT_BITS >= earliestMillis;
            }
        }
        return false;
    }

    public void clearMappings(int deviceSlot) {
        Arrays.fill(mappings, deviceSlot * MAPPINGS_PER_DEVICE, (deviceSlot + 1) * MAPPINGS_PER_DEVICE, 0);
    }
}
