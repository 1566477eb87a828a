package io.gridshed.server.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LargeRequestGateTest {
    private static final int LARGE_BYTES = 1 << 20;

    private final LargeRequestGate gate = new LargeRequestGate();
    private final List<String> appended = new CopyOnWriteArrayList<>();

    @Test
    void appendsACancelAheadOfTheLargeRequestsThatWait() throws InterruptedException {
        CompletableFuture<Void> first = submitRequest("first", LARGE_BYTES);
        Thread second = Thread.startVirtualThread(() -> {
            var _ = submitRequest("second", LARGE_BYTES);
        });
        await().until(() -> second.getState() == Thread.State.TIMED_WAITING || !second.isAlive());

        var _ = submitRequest("cancel", 100);
        first.completeExceptionally(new IllegalStateException("The log has no quorum"));
        second.join();

        assertThat(appended).containsExactly("first", "cancel", "second");
    }

    private CompletableFuture<Void> submitRequest(String name, int sizeBytes) {
        return gate.submitRequest(sizeBytes, () -> {
            appended.add(name);
            return new CompletableFuture<>();
        });
    }
}
