package io.gridshed.gateway.shard;

import io.gridshed.registry.time.TimerWheel;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntConsumer;

/** Answers each device's last router probe after its delay. The replies are routine traffic, since a late one proves no less. */
final class ProbeResponder {
    private static final int TICK_MILLIS = 500;
    private static final int BUCKET_COUNT = 1024;

    private final TimerWheel timers;
    private final Int2ObjectMap<Responder> respondersBySlot = new Int2ObjectOpenHashMap<>();
    private final IntDeque dueSlots = new IntDeque();
    private final IntConsumer expiryHandler = dueSlots::addLast;
    private final GatewayClock clock;
    private final GatewayCounters counters;

    ProbeResponder(GatewayClock clock, GatewayCounters counters) {
        this.clock = clock;
        this.counters = counters;
        timers = new TimerWheel(TICK_MILLIS, BUCKET_COUNT, clock.getMonotonicMillis());
    }

    void addProbe(int slot, int delayMillis, Responder responder) {
        respondersBySlot.put(slot, responder);
        // A timer may fire one tick early, and an early reply would prove too much.
        timers.scheduleTimer(slot, delayMillis + TICK_MILLIS);
    }

    void advanceTo(long nowMillis) {
        timers.advanceTo(nowMillis, expiryHandler);
    }

    /** Sends at most {@code maxCount} of the replies that are due, and returns how many. */
    int sendReplies(int maxCount) {
        int count = 0;
        while (count < maxCount && !dueSlots.isEmpty()) {
            int slot = dueSlots.removeFirst();
            // A probe that has arrived since then has a timer of its own.
            Responder responder = timers.hasTimer(slot) ? null : respondersBySlot.remove(slot);
            if (responder != null) {
                counters.incrementCount(GatewayCounter.PUSHES_PROBE);
                responder.sendReply(SyncPayloads.KEEPALIVE_ACK, clock.getDefaultWriteDeadlineNanos());
                count++;
            }
        }
        return count;
    }
}
