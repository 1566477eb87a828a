package io.gridshed.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LifoSemaphoreTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void servesTheNewestWaiterFirstAndLosesNoPermitToOneThatTimedOut() {
        var semaphore = new LifoSemaphore(0);
        List<String> servedNames = new CopyOnWriteArrayList<>();
        for (String name : List.of("older", "newer")) {
            Thread waiter = Thread.startVirtualThread(() -> {
                if (semaphore.tryAcquirePermit(TIMEOUT)) {
                    servedNames.add(name);
                    semaphore.releasePermit();
                }
            });
            await().atMost(TIMEOUT).until(() -> waiter.getState() == Thread.State.TIMED_WAITING);
        }
        assertThat(semaphore.tryAcquirePermit(Duration.ZERO)).isFalse();

        semaphore.releasePermit();

        await().atMost(TIMEOUT).until(() -> servedNames.size() == 2);
        assertThat(servedNames).containsExactly("newer", "older");
    }
}
