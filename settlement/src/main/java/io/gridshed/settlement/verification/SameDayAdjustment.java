package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;
import static io.gridshed.settlement.verification.ProfileBuilder.PROFILE_SCALE;

import com.google.common.math.LongMath;
import io.gridshed.settlement.verification.DayMatchingRule.Adjustment;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a scaled profile value {@code p} into {@code (p * multiplier + addend) / divisor} watt-hours.
 *
 * @param description the value of {@link ResultRow#adjustment}
 */
record SameDayAdjustment(long multiplier, long addend, long divisor, String description) {
    static final SameDayAdjustment NONE = new SameDayAdjustment(1, 0, PROFILE_SCALE, "");

    /** Returns the adjustment of the calendar's rule, or null if a reading is missing or the ratio is undefined. */
    static @Nullable SameDayAdjustment computeAdjustment(RuleCalendar calendar, long[] profile, long[] readings) {
        Adjustment adjustment = calendar.rule.adjustment();
        int adjustmentStart = calendar.positions.measuredCount();
        int intervalCount = calendar.positionCount - adjustmentStart;
        long actualSum = ProfileBuilder.sumValues(readings, adjustmentStart, calendar.positionCount);
        if (actualSum == MISSING || intervalCount == 0) {
            return adjustment instanceof Adjustment.None ? NONE : null;
        }
        long actual = actualSum * PROFILE_SCALE;
        long expected = ProfileBuilder.sumValues(profile, adjustmentStart, calendar.positionCount);
        return switch (adjustment) {
            case Adjustment.None _ -> NONE;
            case Adjustment.Additive _ -> {
                long divisor = intervalCount * PROFILE_SCALE;
                yield new SameDayAdjustment(
                        intervalCount, actual - expected, divisor, "add " + formatFraction(actual - expected, divisor));
            }
            case Adjustment.UnboundedRatio _ -> {
                // Exports cancel consumption in the sums, so the ratio could have any size and either sign.
                boolean hasExports = calendar.parameters.resolveMethodVersion() >= 4
                        && IntStream.range(adjustmentStart, calendar.positionCount)
                                .anyMatch(position -> profile[position] < 0 || readings[position] < 0);
                yield expected <= 0 || hasExports ? null : createRatio(actual, expected);
            }
            case Adjustment.BoundedRatio(int minimumPercent, int maximumPercent) -> {
                if (expected <= 0) {
                    yield null;
                }
                if (100 * actual < minimumPercent * expected) {
                    yield createRatio(minimumPercent, 100);
                }
                yield 100 * actual > maximumPercent * expected
                        ? createRatio(maximumPercent, 100)
                        : createRatio(actual, expected);
            }
        };
    }

    Baseline applyTo(long[] profile, boolean isFloored) {
        long[] multipliers = new long[profile.length];
        long[] addends = new long[profile.length];
        long[] divisors = new long[profile.length];
        Arrays.fill(multipliers, multiplier);
        Arrays.fill(addends, addend);
        Arrays.fill(divisors, divisor);
        return new Baseline(profile, multipliers, addends, divisors, isFloored);
    }

    private static SameDayAdjustment createRatio(long numerator, long denominator) {
        long commonFactor = LongMath.gcd(Math.abs(numerator), denominator);
        return new SameDayAdjustment(
                numerator / commonFactor,
                0,
                Math.multiplyExact(denominator / commonFactor, PROFILE_SCALE),
                "multiply " + formatFraction(numerator, denominator));
    }

    private static String formatFraction(long numerator, long denominator) {
        long commonFactor = LongMath.gcd(Math.abs(numerator), denominator);
        return numerator / commonFactor + "/" + denominator / commonFactor;
    }
}
