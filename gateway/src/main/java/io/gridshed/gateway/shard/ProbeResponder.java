package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.SyncReply;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntConsumer;

/** Answers each device's last router probe after its delay. */
final class ProbeResponder {
    private static final int TICK_MILLIS = 500;

    private final TimingWheel timers;
    private final Int2ObjectMap<Responder<SyncReply>> respondersBySlot = new Int2ObjectOpenHashMap<>();
    private final IntConsumer expiryHandler;

    ProbeResponder(GatewayClock clock, GatewayCounters counters) {
        timers = new TimingWheel(TICK_MILLIS, clock.getMonotonicMillis());
        expiryHandler = slot -> {
            counters.incrementCount(GatewayCounter.PUSHES_PROBE);
            respondersBySlot.remove(slot).sendReply(SyncReply.KEEPALIVE_ACK, clock.getDefaultWriteDeadlineNanos());
        };
    }

    void addProbe(int slot, int delayMillis, Responder<SyncReply> responder) {
        respondersBySlot.put(slot, responder);
        // A timer may fire one tick early, and an early reply would prove too much.
        timers.scheduleTimer(slot, delayMillis + TICK_MILLIS);
    }

    void advanceTo(long nowMillis) {
        timers.advanceTo(nowMillis, expiryHandler);
    }
}
