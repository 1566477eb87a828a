package io.gridshed.registry.statistics;

/** Published results are recomputed bit for bit, so the order of these floating-point operations must not change. */
public final class Variances {
    private Variances() {}

    /** Returns the unbiased sample variance, or 0 if {@code count} is less than 2. */
    public static double computeSampleVariance(long count, double sum, double sumOfSquares) {
        return count < 2 ? 0 : Math.max(0, sumOfSquares - sum * sum / count) / (count - 1);
    }
}
