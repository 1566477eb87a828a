package io.gridshed.gateway.shard;

import io.gridshed.protocol.session.SlotRecords;

/** Limits each device's request rate with the generic cell rate algorithm, in 4 bytes per device. Not thread-safe. */
final class DeviceRateLimiter {
    private final GatewayCounters counters;
    private final SlotRecords records;
    private final int intervalMillis;
    private final int burstMillis;

    /** Per slot: the low 32 bits of the time at which the device has its whole burst again. */
    private final SlotRecords.Field refillTimeField;

    DeviceRateLimiter(
            GatewaySettings settings,
            GatewayCounters counters,
            SlotRecords records,
            SlotRecords.Field refillTimeField) {
        this.records = records;
        this.refillTimeField = refillTimeField;
        this.counters = counters;
        intervalMillis = 1000 / settings.deviceRequestsPerS();
        burstMillis = intervalMillis * settings.deviceRequestBurst();
    }

    boolean tryAcquire(int slot, long nowMillis) {
        int refillTime = records.getInt(slot, refillTimeField);
        int debtMillis = refillTime - (int) nowMillis;
        // A debt above the burst is an old time that has wrapped around, and 0 is a device that has sent nothing.
        if (debtMillis < 0 || debtMillis > burstMillis || refillTime == 0) {
            debtMillis = 0;
        }
        if (debtMillis + intervalMillis > burstMillis) {
            counters.incrementCount(GatewayCounter.MESSAGES_RATE_LIMITED);
            return false;
        }
        records.setField(slot, refillTimeField, (int) nowMillis + debtMillis + intervalMillis);
        return true;
    }
}
