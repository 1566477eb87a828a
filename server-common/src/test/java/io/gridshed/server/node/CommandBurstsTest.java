package io.gridshed.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommandBurstsTest {
    private static final Duration STEP = Duration.ofMillis(100);

    private final AtomicLong nowNanos = new AtomicLong();
    private final CommandBursts bursts = new CommandBursts(new Ticker() {
        @Override
        public long read() {
            return nowNanos.get();
        }
    });

    @Test
    void pausesUntilTheLongestBurstHasEnded() {
        assertThat(bursts.isPaused()).isFalse();

        bursts.startBurst(STEP.multipliedBy(20));
        bursts.startBurst(STEP);

        assertThat(countPausedSteps(100)).isEqualTo(20);
    }

    @Test
    void leavesBackgroundWorkASixthOfAnEndlessBacklog() throws Exception {
        try (var _ = bursts.watchBacklog(() -> true)) {
            assertThat(countPausedSteps(600)).isEqualTo(500);
        }

        assertThat(countPausedSteps(60)).isZero();
    }

    @Test
    void startsNoTaskOfAPoolDuringABurst() {
        BackgroundWorkers workers = BackgroundWorkers.createPool(1, bursts);
        var pollCount = new AtomicLong();
        var hasBacklog = new AtomicBoolean(true);
        var hasRun = new AtomicBoolean();
        var _ = bursts.watchBacklog(() -> pollCount.incrementAndGet() > 0 && hasBacklog.get());

        workers.execute(() -> hasRun.set(true));

        await().until(() -> pollCount.get() > 2);
        assertThat(hasRun).isFalse();
        hasBacklog.set(false);
        await().untilTrue(hasRun);
    }

    private long countPausedSteps(int stepCount) {
        return IntStream.range(0, stepCount)
                .filter(_ -> {
                    boolean isPaused = bursts.isPaused();
                    nowNanos.addAndGet(STEP.toNanos());
                    return isPaused;
                })
                .count();
    }
}
