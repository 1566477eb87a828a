package io.gridshed.settlement.verification;

import static com.google.common.base.Preconditions.checkNotNull;
import static io.gridshed.settlement.verification.PageReadings.MISSING;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sums over the controls of one stratum, for each interval from the ramp-in to the end of the rebound period.
 *
 * @param reportingCount the number of controls with a usable reading before the window's end
 * @param profileSums in units of 1/2520 Wh
 * @param arms null in method version 1
 * @param exposures null unless another event curtails participants during the window
 */
public record ControlSums(
        StratumKey key,
        long reportingCount,
        long[] readingSums,
        long[] profileSums,
        @Nullable ArmSums arms,
        @Nullable ExposureSums exposures) {
    /** Adds the sums of equal strata, and orders the result by stratum. Integer sums make the order irrelevant. */
    public static List<ControlSums> mergeSums(Collection<ControlSums> first, Collection<ControlSums> second) {
        Map<StratumKey, ControlSums> merged = new TreeMap<>();
        first.forEach(sums -> merged.merge(sums.key, sums, ControlSums::addSums));
        second.forEach(sums -> merged.merge(sums.key, sums, ControlSums::addSums));
        return List.copyOf(merged.values());
    }

    /** Returns the SHA-256 of everything that determines a baseline, with integers as 64 bits, little-endian. */
    public String computeHash(VerificationParameters parameters) {
        Hasher hasher = Hashing.sha256().newHasher().putLong(reportingCount);
        for (int position = 0; position < readingSums.length; position++) {
            hasher.putLong(readingSums[position]).putLong(profileSums[position]);
        }
        if (arms != null) {
            for (int position = 0; position < readingSums.length; position++) {
                hasher.putLong(arms.controlCounts()[position])
                        .putBoolean(hasStableRatio(position, parameters.minimumControlCount()))
                        .putBoolean(arms.lacksControls(position));
            }
            hasher.putLong(key.stratum()).putBoolean(key.hasProfile()).putString(arms.deviceType(), UTF_8);
        }
        if (exposures != null) {
            exposures.addToHash(hasher);
        }
        return hasher.hash().toString();
    }

    /** Returns whether a row of this stratum depends on the other strata of its device type. */
    public boolean needsPooledControls() {
        return exposures != null
                || (arms != null && IntStream.range(0, readingSums.length).anyMatch(arms::lacksControls));
    }

    static ControlSums createEmpty(StratumKey key, String deviceType, int length) {
        return new ControlSums(
                key,
                0,
                new long[length],
                new long[length],
                ArmSums.createEmpty(deviceType, length),
                /* exposures= */ null);
    }

    ControlSums withExposures(@Nullable ExposureSums newExposures) {
        return new ControlSums(key, reportingCount, readingSums, profileSums, arms, newExposures);
    }

    ArmSums requireArms() {
        return checkNotNull(arms, "The control sums of %s are of method version 1", key);
    }

    /** Adds a control to this object's arrays, and returns sums with those arrays and the new reporting count. */
    ControlSums addControl(long[] readings, long[] profile, int windowEnd) {
        boolean isReporting = false;
        for (int position = 0; position < readingSums.length; position++) {
            if (readings[position] != MISSING && profile[position] != MISSING) {
                readingSums[position] += readings[position];
                profileSums[position] += profile[position];
                isReporting |= position < windowEnd;
            }
        }
        return new ControlSums(key, reportingCount + (isReporting ? 1 : 0), readingSums, profileSums, arms, exposures);
    }

    /**
     * A ratio's relative bias is about the squared coefficient of variation of the profiles, divided by the number of
     * controls. It serves if that is at most {@code 1 / minimumControlCount}, and no profile is negative. Both arms enter
     * the coefficient, so that the choice does not depend on which devices were drawn as controls.
     */
    boolean hasStableRatio(int position, int minimumControlCount) {
        ArmSums both = requireArms();
        if (profileSums[position] <= 0 || both.negativeProfileCounts()[position] > 0) {
            return false;
        }
        double controlCount = (double) both.controlCounts()[position];
        double deviceCount = controlCount + (double) both.treatedCounts()[position];
        double sum = (double) (profileSums[position] + both.treatedProfileSums()[position])
                / ArmSums.SQUARED_PROFILE_DIVISOR;
        double squaredVariation = deviceCount * (double) both.squaredProfileSums()[position] / (sum * sum) - 1;
        return squaredVariation * minimumControlCount <= controlCount;
    }

    /** Only sums of squares can saturate, and they do so in any order of addition. */
    static long[] addArrays(long[] first, long[] second) {
        var sums = new long[first.length];
        for (int index = 0; index < sums.length; index++) {
            sums[index] = LongMath.saturatedAdd(first[index], second[index]);
        }
        return sums;
    }

    private ControlSums addSums(ControlSums other) {
        return new ControlSums(
                key,
                reportingCount + other.reportingCount,
                addArrays(readingSums, other.readingSums),
                addArrays(profileSums, other.profileSums),
                arms == null ? null : arms.addSums(other.requireArms()),
                Stream.of(exposures, other.exposures)
                        .filter(Objects::nonNull)
                        .reduce(ExposureSums::addSums)
                        .orElse(null));
    }
}
