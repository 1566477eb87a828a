package io.gridshed.gateway.shard;

import io.gridshed.registry.time.TimerWheel;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntConsumer;

/** Answers each device's last router probe after its delay. */
final class ProbeResponder {
    private static final int TICK_MILLIS = 500;
    private static final int BUCKET_COUNT = 1024;

    private final TimerWheel timers;
    private final Int2ObjectMap<Responder> respondersBySlot = new Int2ObjectOpenHashMap<>();
    private final IntConsumer expiryHandler;

    ProbeResponder(GatewayClock clock, GatewayCounters counters) {
        timers = new TimerWheel(TICK_MILLIS, BUCKET_COUNT, clock.getMonotonicMillis());
        expiryHandler = slot -> {
            counters.incrementCount(GatewayCounter.PUSHES_PROBE);
            respondersBySlot.remove(slot).sendReply(SyncPayloads.KEEPALIVE_ACK, clock.getDefaultWriteDeadlineNanos());
        };
    }

    void addProbe(int slot, int delayMillis, Responder responder) {
        respondersBySlot.put(slot, responder);
        // A timer may fire one tick early, and an early reply would prove too much.
        timers.scheduleTimer(slot, delayMillis + TICK_MILLIS);
    }

    void advanceTo(long nowMillis) {
        timers.advanceTo(nowMillis, expiryHandler);
    }
}
