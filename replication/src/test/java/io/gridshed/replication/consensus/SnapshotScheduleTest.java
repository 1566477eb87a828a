package io.gridshed.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.gridshed.replication.LogOptions.Tuning;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SnapshotScheduleTest {
    private long nowNanos;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };

    @Test
    void takesOneSnapshotAfterABulkLoadAndRetainsNoneOfIt() {
        var schedule = new SnapshotSchedule(Tuning.CONTROL, ticker);
        for (int second = 0; second < 20; second++) {
            schedule.recordEntry(1 << 20);
            nowNanos += Duration.ofSeconds(1).toNanos();
            assertThat(schedule.detectEndOfBulkLoad()).isFalse();
        }
        assertThat(schedule.isDue()).isFalse();

        nowNanos += Duration.ofSeconds(4).toNanos();
        schedule.recordEntry(100);

        assertThat(schedule.detectEndOfBulkLoad()).isTrue();
        assertThat(schedule.detectEndOfBulkLoad()).isFalse();
        assertThat(schedule.isDue()).isTrue();
        assertThat(schedule.startSnapshot(0, 21)).isEqualTo(21);
        assertThat(schedule.isDue()).isFalse();
        assertThat(schedule.detectEndOfBulkLoad()).isFalse();
    }

    @Test
    void retainsNoBulkLoadThatEndsJustAfterASnapshot() {
        var schedule = new SnapshotSchedule(Tuning.CONTROL, ticker);
        schedule.recordEntry(256 << 20);
        assertThat(schedule.startSnapshot(0, 100)).isZero();

        nowNanos += Duration.ofSeconds(5).toNanos();

        assertThat(schedule.detectEndOfBulkLoad()).isTrue();
        assertThat(schedule.startSnapshot(100, 101)).isEqualTo(101);
    }

    @Test
    void takesASnapshotAfterCostlyEntriesButNeitherDuringTheirPushesNorContinuously() {
        var schedule = new SnapshotSchedule(Tuning.CONTROL, ticker);
        schedule.recordApplyDuration(Duration.ofMillis(499).toNanos());
        nowNanos += Duration.ofHours(1).toNanos();
        assertThat(schedule.detectCostlyInterval()).isFalse();

        schedule.recordApplyDuration(Duration.ofMillis(50).toNanos());
        assertThat(schedule.detectCostlyInterval()).isFalse();
        assertThat(schedule.isDue()).isFalse();
        nowNanos += Duration.ofSeconds(4).toNanos();
        assertThat(schedule.detectCostlyInterval()).isTrue();
        assertThat(schedule.detectCostlyInterval()).isFalse();
        assertThat(schedule.isDue()).isTrue();

        schedule.startSnapshot(0, 2);
        schedule.recordApplyDuration(Duration.ofSeconds(1).toNanos());
        nowNanos += Duration.ofMinutes(1).toNanos();
        assertThat(schedule.detectCostlyInterval()).isFalse();
        nowNanos += Duration.ofMinutes(1).toNanos();
        assertThat(schedule.detectCostlyInterval()).isTrue();
    }

    @Test
    void retainsFourIntervalsOfTheReadingsLog() {
        var schedule = new SnapshotSchedule(Tuning.BULK, ticker);

        long[] purgeIndexes = LongStream.rangeClosed(1, 6)
                .map(number -> schedule.startSnapshot(100 * (number - 1), 100 * number))
                .toArray();

        assertThat(purgeIndexes).containsExactly(0, 0, 0, 0, 100, 200);
    }
}
