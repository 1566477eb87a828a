package io.gridshed.cell.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
    @Test
    void answersTheCallersThatArriveDuringAReadWithOneLaterRead() throws InterruptedException {
        var readCount = new AtomicInteger();
        var readCompletion = new CompletableFuture<Boolean>();
        var reads = new SharedReads<String, Integer>(_ -> {
            int readNumber = readCount.incrementAndGet();
            readCompletion.join();
            return readNumber;
        });
        List<Integer> values = new CopyOnWriteArrayList<>();
        List<Thread> callers = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            callers.add(Thread.startVirtualThread(() -> values.add(reads.readValue("E1"))));
            await().atMost(Duration.ofMinutes(1)).until(() -> callers.getLast().getState() == Thread.State.WAITING);
        }

        readCompletion.complete(true);
        for (Thread caller : callers) {
            caller.join();
        }

        assertThat(values).containsExactlyInAnyOrder(1, 2, 2, 2);
        assertThat(reads.readValue("E1")).isEqualTo(3);
    }
}
