package io.gridshed.simulator.random;

import java.util.random.RandomGenerator;

/**
 * A SplitMix64 stream that is a function of (seed, subject, purpose), so that the draws of one device do not depend
 * on any other device, on thread scheduling or on a server's decisions. Not thread-safe, and not cryptographic.
 */
public class RandomStream implements RandomGenerator {
    private static final long INCREMENT = 0x9E3779B97F4A7C15L;

    private long state;

    /**
     * @param subject the number of a device, home or feeder
     * @param purpose a constant name that separates the streams of one subject
     */
    public RandomStream(long seed, long subject, String purpose) {
        state = deriveKey(seed, subject, purpose);
    }

    /** Returns 64 uniform bits that depend on the arguments alone. */
    public static long deriveKey(long seed, long subject, String purpose) {
        return mixBits(mixBits(mixBits(seed) + purpose.hashCode()) + subject * INCREMENT);
    }

    /** Returns a uniform value in [0, 1) that depends on the arguments alone. */
    public static double drawUniform(long seed, long subject, String purpose) {
        return (deriveKey(seed, subject, purpose) >>> 11) * 0x1.0p-53;
    }

    @Override
    public final long nextLong() {
        state += INCREMENT;
        return mixBits(state);
    }

    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
