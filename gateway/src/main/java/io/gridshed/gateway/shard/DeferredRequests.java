package io.gridshed.gateway.shard;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The requests that a shard may refuse only after a read barrier. Only that shard's thread calls it. */
public final class DeferredRequests {
    /** Their senders are not authenticated. A request above this count is dropped. */
    private static final int CAPACITY = 1024;

    private record Request(BarrierWait barrier, Consumer<BarrierWait.State> handler) {}

    private final BarrierScheduler barriers;
    private final GatewayCounters counters;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();

    DeferredRequests(BarrierScheduler barriers, GatewayCounters counters) {
        this.barriers = barriers;
        this.counters = counters;
    }

    /** Calls {@code handler} once a new barrier has completed or timed out. */
    public void addRequest(Consumer<BarrierWait.State> handler) {
        if (requests.size() < CAPACITY) {
            requests.addLast(new Request(barriers.startWait(), handler));
        } else {
            counters.incrementCount(GatewayCounter.MESSAGES_OVERFLOWED);
        }
    }

    void runDueHandlers() {
        for (int count = 0; count < Worker.BATCH_SIZE && !requests.isEmpty(); count++) {
            BarrierWait.State state = requests.getFirst().barrier().pollState();
            if (state == BarrierWait.State.PENDING) {
                return;
            }
            requests.removeFirst().handler().accept(state);
        }
    }
}
