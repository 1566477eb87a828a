package io.gridshed.cell.control;

import io.gridshed.registry.time.TimeSource;
import java.time.Duration;

/** Clocks that move only when a test moves them. */
final class ManualTimeSource implements TimeSource {
    static final long START_MILLIS = 1_800_000_000_000L;

    private long monotonicNanos;
    private long wallOffsetMillis = START_MILLIS;

    @Override
    public long getEpochMillis() {
        return wallOffsetMillis + monotonicNanos / 1_000_000;
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicNanos;
    }

    void advanceTime(Duration duration) {
        monotonicNanos += duration.toNanos();
    }

    void stepWallClock(Duration offset) {
        wallOffsetMillis += offset.toMillis();
    }

    /** Returns a voter's clock on this time source, which other sites have confirmed. */
    CellClock createConfirmedClock(int voterCount) {
        var clock = new CellClock(this, voterCount, true);
        clock.applyComparison(new SiteComparison.Uncontradicted(true), 0);
        return clock;
    }
}
