package io.gridshed.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ElectionBackoffTest {
    private static final Duration REGULAR_TIMEOUT = Duration.ofSeconds(1);

    private final ElectionBackoff backoff = new ElectionBackoff(REGULAR_TIMEOUT);

    @Test
    void doublesAfterTwoElectionsUntilALeaderIsKnown() {
        assertThat(LongStream.rangeClosed(70, 80)
                        .mapToObj(term -> backoff.updateTimeout(term, false, Duration.ZERO)
                                .toSeconds()))
                .containsExactly(1L, 1L, 1L, 2L, 4L, 8L, 16L, 32L, 64L, 120L, 120L);

        assertThat(backoff.updateTimeout(80, true, Duration.ZERO)).isEqualTo(REGULAR_TIMEOUT);
        assertThat(backoff.updateTimeout(500, false, Duration.ZERO)).isEqualTo(REGULAR_TIMEOUT);
    }

    @Test
    void followsASlowDiskOnlyOnceAnElectionHasBegun() {
        Duration syncDuration = Duration.ofMillis(500);

        assertThat(backoff.updateTimeout(1, false, syncDuration)).isEqualTo(REGULAR_TIMEOUT);
        assertThat(backoff.updateTimeout(2, false, syncDuration)).isEqualTo(Duration.ofSeconds(8));
    }
}
