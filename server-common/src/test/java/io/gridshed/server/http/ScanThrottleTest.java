package io.gridshed.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScanThrottleTest {
    @Test
    void keepsTheOrderOfMatchesAcrossSlices() {
        assertThat(ScanThrottle.filterStream(IntStream.range(0, 3001).boxed(), value -> value % 1500 == 0))
                .containsExactly(0, 1500, 3000);
    }

    @Test
    void leavesACarrierForOtherRequestsDuringEndlessScans() throws InterruptedException {
        int scanCount = 2 * Runtime.getRuntime().availableProcessors();
        var scanStarts = new CountDownLatch(scanCount);
        var isStopped = new AtomicBoolean();
        try {
            for (int index = 0; index < scanCount; index++) {
                Thread.startVirtualThread(() -> {
                    scanStarts.countDown();
                    var _ = ScanThrottle.filterStream(Stream.generate(isStopped::get), Boolean::booleanValue)
                            .findFirst();
                });
            }

            assertThat(scanStarts.await(30, TimeUnit.SECONDS)).isTrue();
            assertThat(CompletableFuture.runAsync(() -> {}, Thread::startVirtualThread))
                    .succeedsWithin(Duration.ofSeconds(30));
        } finally {
            isStopped.set(true);
        }
    }
}
