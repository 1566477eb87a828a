package io.gridshed.settlement.payments;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * Divides an integer in proportion to weights, by the largest remainder method. The shares sum to the total, and each is less than 1
 * from its exact value. Of equal remainders, the earliest are rounded up. It needs only how often each weight occurs. Immutable.
 */
final class Apportionment {
    private final Long2LongMap sharesByWeight = new Long2LongOpenHashMap();

    /** The weights with the least remainder that is rounded up, of which only the first {@link #roundedTieCount} occurrences are. */
    private final LongSet tiedWeights = new LongOpenHashSet();

    private long roundedTieCount;

    /** No value is negative, and a positive {@code total} needs a positive weight. */
    Apportionment(long total, Long2LongMap countsByWeight) {
        if (total == 0) {
            return;
        }
        BigInteger weightSum = BigInteger.valueOf(sumWeights(countsByWeight));
        NavigableMap<Long, LongList> weightsByRemainder = new TreeMap<>();
        long undividedCount = total;
        for (long weight : countsByWeight.keySet().toLongArray()) {
            BigInteger[] division = BigInteger.valueOf(total)
                    .multiply(BigInteger.valueOf(weight))
                    .divideAndRemainder(weightSum);
            sharesByWeight.put(weight, division[0].longValueExact());
            undividedCount -= division[0].longValueExact() * countsByWeight.get(weight);
            weightsByRemainder
                    .computeIfAbsent(division[1].longValueExact(), _ -> new LongArrayList())
                    .add(weight);
        }
        for (LongList weights : weightsByRemainder.descendingMap().values()) {
            long count = weights.longStream().map(countsByWeight).sum();
            if (count > undividedCount) {
                tiedWeights.addAll(weights);
                roundedTieCount = undividedCount;
                break;
            }
            weights.forEach((long weight) -> sharesByWeight.mergeLong(weight, 1, Long::sum));
            undividedCount -= count;
        }
    }

    static long[] divideTotal(long total, long[] weights) {
        var countsByWeight = new Long2LongOpenHashMap(weights.length);
        Arrays.stream(weights).forEach(weight -> countsByWeight.addTo(weight, 1));
        return Arrays.stream(weights)
                .map(new Apportionment(total, countsByWeight).createDivider(0))
                .toArray();
    }

    static long sumWeights(Long2LongMap countsByWeight) {
        return countsByWeight.long2LongEntrySet().stream()
                .mapToLong(entry -> Math.multiplyExact(entry.getLongKey(), entry.getLongValue()))
                .reduce(0, Math::addExact);
    }

    /** Returns whether the share of {@code weight} depends on its position. */
    boolean isTied(long weight) {
        return tiedWeights.contains(weight);
    }

    /** Returns a function that maps consecutive weights to their shares, after {@code precedingTieCount} tied weights. */
    LongUnaryOperator createDivider(long precedingTieCount) {
        long[] tieCount = {precedingTieCount};
        return weight -> sharesByWeight.get(weight) + (isTied(weight) && tieCount[0]++ < roundedTieCount ? 1 : 0);
    }
}
