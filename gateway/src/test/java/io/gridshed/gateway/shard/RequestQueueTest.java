package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
    private final GatewayCounters counters = new GatewayCounters();
    private final RequestQueue queue = new RequestQueue(counters, /* prefetcher= */ null);
    private final List<Integer> executedNumbers = new ArrayList<>();

    @Test
    void keepsTheOrderOfArrivalWhileTheDelayIsShort() {
        submitRequest(1, 0);
        submitRequest(2, RequestQueue.MAX_ORDERED_DELAY_MILLIS);

        assertThat(queue.runTasks(10)).isEqualTo(2);

        assertThat(executedNumbers).containsExactly(1, 2);
        assertThat(queue.runTasks(10)).isZero();
    }

    @Test
    void runsTheNewestFirstWhileOverloaded() {
        submitRequest(1, 0);
        submitRequest(2, 1);
        submitRequest(3, RequestQueue.MAX_ORDERED_DELAY_MILLIS + 1);

        queue.runTasks(10);

        assertThat(executedNumbers).containsExactly(3, 2, 1);
    }

    @Test
    void dropsARequestThatItsDeviceHasGivenUp() {
        submitRequest(1, 0);
        submitRequest(2, RequestQueue.MAX_DELAY_MILLIS + 1);

        queue.runTasks(10);

        assertThat(executedNumbers).containsExactly(2);
        assertThat(counters.getCount(GatewayCounter.MESSAGES_OVERFLOWED)).isEqualTo(1);
    }

    @Test
    void dropsTheOldestAtItsCapacity() {
        for (int number = 0; number <= RequestQueue.CAPACITY; number++) {
            submitRequest(number, 0);
        }

        queue.runTasks(10);

        assertThat(executedNumbers).startsWith(1, 2);
        assertThat(counters.getCount(GatewayCounter.MESSAGES_OVERFLOWED)).isEqualTo(1);
    }

    private void submitRequest(int number, long nowMillis) {
        queue.getArrivals().submitTask(() -> executedNumbers.add(number));
        queue.advanceTo(nowMillis);
    }
}
