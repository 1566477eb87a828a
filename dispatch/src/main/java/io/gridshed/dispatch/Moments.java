package io.gridshed.dispatch;

import io.gridshed.proto.observation.MomentSums;
import io.gridshed.registry.statistics.Variances;

/** The count, mean and variance of a sample of power values. Unlike a running mean, it needs no division per value. */
final class Moments {
    private long count;
    private double sum;
    private double sumOfSquares;

    void addValue(double value) {
        count++;
        sum += value;
        sumOfSquares += value * value;
    }

    /** Makes this the sample of {@code valueCount} times {@code value}. */
    void replaceValues(long valueCount, double value) {
        count = valueCount;
        sum = (double) valueCount * value;
        sumOfSquares = sum * value;
    }

    void addMoments(Moments other) {
        count += other.count;
        sum += other.sum;
        sumOfSquares += other.sumOfSquares;
    }

    void addSums(MomentSums sums) {
        count += sums.getCount();
        sum += sums.getSum();
        sumOfSquares += sums.getSumOfSquares();
    }

    MomentSums toSums() {
        return MomentSums.newBuilder()
                .setCount(count)
                .setSum(sum)
                .setSumOfSquares(sumOfSquares)
                .build();
    }

    long getCount() {
        return count;
    }

    /** Returns the mean, or 0 for an empty sample. */
    double getMean() {
        return count == 0 ? 0 : sum / count;
    }

    /** Returns the sample variance, or 0 for fewer than 2 values. */
    double getVariance() {
        return Variances.computeSampleVariance(count, sum, sumOfSquares);
    }
}
