package io.gridshed.region.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreachedPeriodTest {
    @TempDir
    private Path directory;

    @Test
    void keepsTheFirstStartOfACopyThatIsStartedTwice() throws IOException {
        assertThat(UnreachedPeriod.openPeriod(directory, 1000, _ -> true).findStart())
                .contains(Instant.ofEpochMilli(1000));

        assertThat(UnreachedPeriod.openPeriod(directory, 5000, _ -> true).findStart())
                .contains(Instant.ofEpochMilli(1000));
    }

    @Test
    void beginsANewPeriodOnceTheCellHasBeenReached() throws IOException {
        assertThat(UnreachedPeriod.openPeriod(directory, 1000, _ -> false).findStart())
                .isEmpty();

        assertThat(UnreachedPeriod.openPeriod(directory, 5000, _ -> true).findStart())
                .contains(Instant.ofEpochMilli(5000));
    }
}
