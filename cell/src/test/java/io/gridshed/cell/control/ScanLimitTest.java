package io.gridshed.cell.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ScanLimitTest {
    @Test
    void queuesTheSecondScanAndShedsTheThird() throws InterruptedException {
        var limit = new ScanLimit("previews", 1, 1);
        var scanCount = new AtomicInteger();
        Thread queued = Thread.ofVirtual().unstarted(() -> limit.runScan(scanCount::incrementAndGet));

        Throwable failure = limit.runScan(() -> {
            queued.start();
            await().atMost(Duration.ofMinutes(1)).until(() -> queued.getState() == Thread.State.WAITING);
            return catchThrowable(() -> limit.runScan(scanCount::incrementAndGet));
        });
        queued.join();

        assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
        assertThat(scanCount).hasValue(1);
    }
}
