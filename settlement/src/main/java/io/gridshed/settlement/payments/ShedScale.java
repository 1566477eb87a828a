package io.gridshed.settlement.payments;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Extrapolates a device's shed from its measured time to the time in which the event curtailed it. A row does not say which intervals
 * are missing. The measured ones are assumed to be curtailed ones, which gives the smallest factor.
 */
public record ShedScale(long curtailedSeconds, long measuredSeconds) {
    private static final ShedScale UNSCALED = new ShedScale(1, 1);
    private static final Pattern COMMAND_PATTERN = Pattern.compile("(curtail|release)[^@ ]*@([^# ]+)#");

    public static ShedScale computeScale(ResultRow row, VerificationParameters parameters) {
        long measuredSeconds = (long) row.countMeasuredIntervals(parameters) * parameters.intervalSeconds();
        if (measuredSeconds <= 0 || row.missingIntervalCount() == 0) {
            return UNSCALED;
        }
        RangeSet<Instant> curtailedTimes = parseCurtailedTimes(row.participant().commands());
        row.participant()
                .excludedIntervals()
                .forEach(range -> curtailedTimes.remove(Range.closedOpen(
                        parameters.computeIntervalStart(range.start()), parameters.computeIntervalStart(range.end()))));
        long curtailedSeconds =
                curtailedTimes
                        .subRangeSet(Range.closedOpen(parameters.windowStart(), parameters.windowEnd()))
                        .asRanges()
                        .stream()
                        .map(range -> Duration.between(range.lowerEndpoint(), range.upperEndpoint()))
                        .reduce(Duration.ZERO, Duration::plus)
                        .toSeconds();
        return curtailedSeconds > measuredSeconds ? new ShedScale(curtailedSeconds, measuredSeconds) : UNSCALED;
    }

    public long scaleShed(long shedWh) {
        return Math.floorDiv(shedWh * curtailedSeconds, measuredSeconds);
    }

    /** Each command replaces the earlier ones from its time on. */
    private static RangeSet<Instant> parseCurtailedTimes(String commands) {
        RangeSet<Instant> times = TreeRangeSet.create();
        Matcher matcher = COMMAND_PATTERN.matcher(commands);
        while (matcher.find()) {
            Range<Instant> range = Range.atLeast(Instant.parse(matcher.group(2)));
            if (matcher.group(1).equals("curtail")) {
                times.add(range);
            } else {
                times.remove(range);
            }
        }
        return times;
    }
}
