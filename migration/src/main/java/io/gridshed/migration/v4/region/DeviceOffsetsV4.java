package io.gridshed.migration.v4.region;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Staggers lease ends and restore times by two independent offsets, fixed per device and event.
 *
 * <p>These functions are part of the log's meaning. Changing one would give an issued sequence number a second content.
 */
public final class DeviceOffsetsV4 {
    private static final int OFFSET_BITS = 24;

    private DeviceOffsetsV4() {}

    public static long getRestoreMillis(String eventId, int deviceIndex, long windowStartMillis, long windowMillis) {
        return windowStartMillis + scaleOffset(computeHash(eventId, deviceIndex), windowMillis);
    }

    private static long computeHash(String eventId, int deviceIndex) {
        return HashCommon.murmurHash3((long) eventId.hashCode() << 32 | deviceIndex);
    }

    /** Maps the low bits of {@code hash} uniformly to [0, {@code windowMillis}). */
    private static long scaleOffset(long hash, long windowMillis) {
        return ((hash & ((1L << OFFSET_BITS) - 1)) * windowMillis) >>> OFFSET_BITS;
    }
}
