package io.gridshed.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SuspendAwareTickerTest {
    private static final Duration HOUR = Duration.ofHours(1);

    private long monotonicNanos = 5_000;
    private long wallMillis = 1_800_000_000_000L;
    private long uptimeNanos = 7_000_000_000L;
    private final SuspendAwareTicker ticker =
            new SuspendAwareTicker(() -> monotonicNanos, () -> wallMillis, () -> uptimeNanos);

    @Test
    void countsASuspension() {
        long startNanos = ticker.read();

        wallMillis += HOUR.toMillis();
        uptimeNanos += HOUR.toNanos();

        assertThat(ticker.read() - startNanos).isEqualTo(HOUR.toNanos());
    }

    @Test
    void ignoresStepsOfTheWallClock() {
        long startNanos = ticker.read();
        monotonicNanos += 1000;

        wallMillis += HOUR.toMillis();
        assertThat(ticker.read() - startNanos).isEqualTo(1000);
        wallMillis -= 2 * HOUR.toMillis();
        assertThat(ticker.read() - startNanos).isEqualTo(1000);
    }
}
