package io.gridshed.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    void keepsRunningWhenTheUptimeBecomesUnreadable(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("uptime"), "100.00 5.00\n");
        var file = new RandomAccessFile(path.toFile(), "r");
        var fileTicker = new SuspendAwareTicker(
                () -> monotonicNanos, () -> wallMillis, () -> SuspendAwareTicker.readUptimeNanos(file));
        long startNanos = fileTicker.read();

        Files.writeString(path, "");
        wallMillis += 50;
        assertThat(fileTicker.read()).isEqualTo(startNanos);
        file.close();
        wallMillis += 50;
        assertThat(fileTicker.read()).isEqualTo(startNanos);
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
