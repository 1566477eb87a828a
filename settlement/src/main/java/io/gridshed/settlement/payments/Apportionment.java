package io.gridshed.settlement.payments;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Divides an integer in proportion to weights, by the largest remainder method. */
final class Apportionment {
    private Apportionment() {}

    /**
     * Returns shares whose sum is {@code total}, each less than 1 from its exact value. Of equal remainders, the lowest index is
     * rounded up first. No argument is negative, and a positive {@code total} needs a positive weight.
     */
    static long[] divideTotal(long total, long[] weights) {
        long[] shares = new long[weights.length];
        if (total == 0) {
            return shares;
        }
        BigInteger weightSum = BigInteger.valueOf(Arrays.stream(weights).reduce(0, Math::addExact));
        long[] remainders = new long[weights.length];
        for (int index = 0; index < weights.length; index++) {
            BigInteger[] division = BigInteger.valueOf(total)
                    .multiply(BigInteger.valueOf(weights[index]))
                    .divideAndRemainder(weightSum);
            shares[index] = division[0].longValueExact();
            remainders[index] = division[1].longValueExact();
        }
        int[] order = IntStream.range(0, weights.length).toArray();
        IntArrays.stableSort(order, (first, second) -> Long.compare(remainders[second], remainders[first]));
        long undividedCount = total - Arrays.stream(shares).sum();
        for (int rank = 0; rank < undividedCount; rank++) {
            shares[order[rank]]++;
        }
        return shares;
    }
}
