package io.gridshed.protocol.oscore;

/**
 * A sliding replay window of 32 Partial IVs, packed into a long: the highest accepted value in the upper half, and in
 * the lower half a bitmap whose bit {@code n} marks the value {@code highest - n}.
 */
public final class ReplayWindow {
    public static final long EMPTY = 0;
    public static final long MAX_PARTIAL_IV = 0xFFFF_FFFFL;

    private static final int WIDTH = 32;
    private static final long BITMAP_MASK = 0xFFFF_FFFFL;

    private ReplayWindow() {}

    /** Returns whether {@code partialIv} is neither marked nor older than the window. */
    public static boolean isFresh(long window, long partialIv) {
        long age = (window >>> WIDTH) - partialIv;
        return partialIv <= MAX_PARTIAL_IV && (age < 0 || (age < WIDTH && ((window >>> age) & 1) == 0));
    }

    /** Returns whether {@code partialIv} is older than the window. */
    public static boolean isBeforeWindow(long window, long partialIv) {
        return (window >>> WIDTH) - partialIv >= WIDTH;
    }

    /** Returns whether {@code partialIv} is above every marked value. */
    public static boolean isHighest(long window, long partialIv) {
        return window == EMPTY || partialIv > window >>> WIDTH;
    }

    /** Returns the window with a fresh {@code partialIv} marked. Call it only after the message is verified. */
    public static long markReceived(long window, long partialIv) {
        long age = (window >>> WIDTH) - partialIv;
        if (age >= 0) {
            return window | 1L << age;
        }
        long bitmap = -age < WIDTH ? (window << -age) & BITMAP_MASK : 0;
        return partialIv << WIDTH | bitmap | 1;
    }
}
