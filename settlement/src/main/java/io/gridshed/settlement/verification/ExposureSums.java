package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.ControlSums.addArrays;
import static io.gridshed.settlement.verification.Exposure.STATE_COUNT;

import com.google.common.hash.Hasher;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The sums from which {@link HandoverRates} are estimated, over the devices of both arms of a stratum. Each array is indexed by the
 * adjusted interval and then by the states of {@link Exposure}, and sums the seconds in that state times a factor.
 *
 * @param productSums times the seconds in a second state
 * @param readingSums times the reading
 * @param profileSums times the profile, in units of 1/2520 Wh
 * @param secondSums times one
 */
public record ExposureSums(long[] productSums, long[] readingSums, long[] profileSums, long[] secondSums) {
    static ExposureSums createEmpty(int windowCount) {
        int length = windowCount * STATE_COUNT;
        return new ExposureSums(new long[length * STATE_COUNT], new long[length], new long[length], new long[length]);
    }

    void addReading(int offset, Exposure exposure, long readingWh, long profile) {
        for (int state = 0; state < STATE_COUNT; state++) {
            int index = offset * STATE_COUNT + state;
            long seconds = exposure.seconds()[state];
            readingSums[index] += seconds * readingWh;
            profileSums[index] += seconds * profile;
            secondSums[index] += seconds;
            for (int otherState = 0; otherState < STATE_COUNT; otherState++) {
                productSums[index * STATE_COUNT + otherState] += seconds * exposure.seconds()[otherState];
            }
        }
    }

    ExposureSums addSums(ExposureSums other) {
        return new ExposureSums(
                addArrays(productSums, other.productSums),
                addArrays(readingSums, other.readingSums),
                addArrays(profileSums, other.profileSums),
                addArrays(secondSums, other.secondSums));
    }

    void addToHash(Hasher hasher) {
        Stream.of(productSums, readingSums, profileSums, secondSums)
                .flatMapToLong(Arrays::stream)
                .forEach(hasher::putLong);
    }
}
