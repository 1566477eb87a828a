package io.gridshed.gateway.shard;

import java.util.Arrays;

/** Limits each device's request rate with the generic cell rate algorithm, in 4 bytes per device. Not thread-safe. */
final class DeviceRateLimiter {
    private final GatewayCounters counters;
    private final int intervalMillis;
    private final int burstMillis;

    /** Per slot: the low 32 bits of the time at which the device has its whole burst again. */
    private int[] refillTimes = new int[0];

    DeviceRateLimiter(GatewaySettings settings, GatewayCounters counters) {
        this.counters = counters;
        intervalMillis = 1000 / settings.deviceRequestsPerS();
        burstMillis = intervalMillis * settings.deviceRequestBurst();
    }

    boolean tryAcquire(int slot, long nowMillis) {
        if (slot >= refillTimes.length) {
            refillTimes = Arrays.copyOf(refillTimes, ShardLayout.computeCapacity(slot));
        }
        int debtMillis = refillTimes[slot] - (int) nowMillis;
        // A debt above the burst is an old time that has wrapped around, and 0 is a device that has sent nothing.
        if (debtMillis < 0 || debtMillis > burstMillis || refillTimes[slot] == 0) {
            debtMillis = 0;
        }
        if (debtMillis + intervalMillis > burstMillis) {
            counters.incrementCount(GatewayCounter.MESSAGES_RATE_LIMITED);
            return false;
        }
        refillTimes[slot] = (int) nowMillis + debtMillis + intervalMillis;
        return true;
    }
}
