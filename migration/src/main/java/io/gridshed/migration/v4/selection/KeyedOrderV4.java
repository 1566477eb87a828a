package io.gridshed.migration.v4.selection;

/** A pseudo-random order of all device indexes: ascending by a hash of the key and the index. */
public record KeyedOrderV4(long key) {
    /** Logged rounds depend on {@link #getRank}. Another hash needs another version, and this one must stay. */
    static final int HASH_VERSION = 1;

    /** Returns the order of an event's additions and releases. It is independent of other uses of {@code orderKey}. */
    public static KeyedOrderV4 fromOrderKey(long orderKey) {
        return new KeyedOrderV4(mixBits(~orderKey));
    }

    /** Returns a value that is uniform over the non-negative longs. */
    long getRank(int deviceIndex) {
        return mixBits(key + deviceIndex) >>> 1;
    }

    /** The finalizer of MurmurHash3. It is written out so that no library upgrade can change a logged round. */
    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 33)) * 0xff51afd7ed558ccdL;
        mixed = (mixed ^ (mixed >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return mixed ^ (mixed >>> 33);
    }
}
