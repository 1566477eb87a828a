package io.gridshed.center.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cell.proto.RegionStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CenterClockTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    private record FixedTimeSource(long getEpochMillis, long getMonotonicNanos) implements TimeSource {}

    @ParameterizedTest
    @ValueSource(longs = {-600_000, -2_000, 2_000, 600_000})
    void takesRegionTimeWhenWallClockDisagreesWithEveryRegion(long wallOffsetMillis) {
        assertThat(readClock(wallOffsetMillis, createContact(0, 30_000, 0), createContact(0, 500, 0)))
                .isEqualTo(NOW_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {-600_000, 600_000})
    void keepsWallClockWhenAnotherRegionAgreesWithIt(long regionOffsetMillis) {
        assertThat(readClock(300, createContact(0, 500, 0), createContact(regionOffsetMillis, 500, 0)))
                .isEqualTo(NOW_MILLIS + 300);
    }

    @Test
    void keepsWallClockWhenAnswerWasDelayed() {
        assertThat(readClock(0, createContact(0, 20_000, 15_000))).isEqualTo(NOW_MILLIS);
    }

    @Test
    void keepsWallClockWithoutRecentContact() {
        assertThat(readClock(5_000)).isEqualTo(NOW_MILLIS + 5_000);
        assertThat(readClock(5_000, createContact(0, 3_600_000, 0))).isEqualTo(NOW_MILLIS + 5_000);
    }

    @Test
    void isUncheckedWithoutRecentContact() {
        var host = new FixedTimeSource(NOW_MILLIS, 0);

        assertThat(new CenterClock(host, List::of).isUnchecked()).isTrue();
        assertThat(new CenterClock(host, () -> List.of(createContact(0, 3_600_000, 0))).isUnchecked())
                .isTrue();
        assertThat(new CenterClock(host, () -> List.of(createContact(0, 500, 0))).isUnchecked())
                .isFalse();
    }

    private static long readClock(long wallOffsetMillis, CellLink.Contact... contacts) {
        return new CenterClock(new FixedTimeSource(NOW_MILLIS + wallOffsetMillis, 0), () -> List.of(contacts))
                .getEpochMillis();
    }

    /** The region read its time {@code ageMillis} ago, and the answer took {@code delayMillis} to arrive. */
    private static CellLink.Contact createContact(long regionOffsetMillis, long ageMillis, long delayMillis) {
        RegionStatus status = RegionStatus.newBuilder()
                .setRegionTimeMillis(NOW_MILLIS + regionOffsetMillis - ageMillis)
                .build();
        return new CellLink.Contact(
                status,
                0,
                Duration.ofMillis(-ageMillis).toNanos(),
                Duration.ofMillis(delayMillis - ageMillis).toNanos());
    }
}
