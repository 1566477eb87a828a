package io.gridshed.core.verification;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedSet;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;

/**
 * Everything that a result depends on besides its participants and their readings.
 *
 * @param windowStart the start of the first credited interval; every interval lies on the grid through this instant
 * @param windowEnd the end of the last credited interval
 * @param eventDays local dates of other events, which do not serve as baseline days
 * @param lookBackDays the age of the oldest day whose readings are available; a method may have a shorter limit
 * @param minimumControlCount the number of reporting controls below which a stratum uses the fallback method
 */
public record VerificationParameters(
        BaselineMethod method,
        Instant windowStart,
        Instant windowEnd,
        int intervalSeconds,
        ZoneId timeZone,
        List<LocalDate> holidays,
        List<LocalDate> eventDays,
        int lookBackDays,
        int minimumControlCount) {
    public static final int MAX_LOOK_BACK_DAYS = 45;
    public static final int DEFAULT_MINIMUM_CONTROL_COUNT = 150;
    public static final Duration MAX_WINDOW_LENGTH = Duration.ofDays(31);
    private static final Duration REBOUND_PERIOD = Duration.ofHours(3);

    public VerificationParameters {
        checkArgument(intervalSeconds > 0, "interval_seconds=%s must be positive", intervalSeconds);
        Duration windowLength = Duration.between(windowStart, windowEnd);
        checkArgument(!windowLength.isNegative(), "end=%s is before start=%s", windowEnd, windowStart);
        checkArgument(
                windowLength.compareTo(MAX_WINDOW_LENGTH) <= 0,
                "The window from start=%s to end=%s exceeds %s days",
                windowStart,
                windowEnd,
                MAX_WINDOW_LENGTH.toDays());
        checkArgument(
                windowLength.toMillis() % (intervalSeconds * 1000L) == 0,
                "The window from start=%s to end=%s is not a multiple of interval_seconds=%s",
                windowStart,
                windowEnd,
                intervalSeconds);
        checkArgument(minimumControlCount >= 1, "minimum_control_count=%s must be positive", minimumControlCount);
        holidays = ImmutableSortedSet.copyOf(holidays).asList();
        eventDays = ImmutableSortedSet.copyOf(eventDays).asList();
    }

    public VerificationParameters withLookBackDays(int days) {
        return new VerificationParameters(
                method,
                windowStart,
                windowEnd,
                intervalSeconds,
                timeZone,
                holidays,
                eventDays,
                days,
                minimumControlCount);
    }

    /** Returns the number of intervals in the event window. */
    public int countWindowIntervals() {
        return computeIntervalOffset(windowEnd);
    }

    /** Returns the number of intervals in the event window and the rebound period after it. */
    public int countMeasuredIntervals() {
        return countWindowIntervals() + Math.toIntExact(Math.ceilDiv(REBOUND_PERIOD.toSeconds(), intervalSeconds));
    }

    /** Returns the start of the interval at {@code intervalOffset}, where 0 is the window's first interval. */
    public Instant computeIntervalStart(int intervalOffset) {
        return windowStart.plusSeconds((long) intervalOffset * intervalSeconds);
    }

    /** Returns the offset of the interval that contains {@code instant}. */
    public int computeIntervalOffset(Instant instant) {
        return Math.toIntExact(
                Math.floorDiv(instant.toEpochMilli() - windowStart.toEpochMilli(), intervalSeconds * 1000L));
    }
}
