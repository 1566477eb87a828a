package io.gridshed.cellstate;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Staggers one event's lease ends and restore times. A device's offsets are fixed when the event first selects it. The members
 * of a vendor's group, which return together, share theirs. Immutable, bitmaps included.
 *
 * <p>These functions are part of the log's meaning. Changing one would give an issued sequence number a second content.
 *
 * @param groupCount the event numbers its groups from 1 to this, in the order of their selection
 * @param groupPlanes plane {@code b} has the devices whose group number has bit {@code b} set
 */
public record DeviceOffsets(int groupCount, List<RoaringBitmap> groupPlanes) {
    public static final DeviceOffsets UNGROUPED = new DeviceOffsets(0, List.of());

    private static final int OFFSET_BITS = 24;

    /** 2^64 divided by the golden ratio. Its consecutive multiples are spread more evenly than hashes. */
    private static final long GOLDEN_RATIO_STEP = 0x9E3779B97F4A7C15L;

    /** Numbers the members of {@code groups} that are not in {@code selectedDevices}. */
    DeviceOffsets withGroups(List<RoaringBitmap> groups, RoaringBitmap selectedDevices) {
        List<RoaringBitmap> planes = new ArrayList<>();
        groupPlanes.forEach(plane -> planes.add(plane.clone()));
        int count = groupCount;
        for (RoaringBitmap members : groups) {
            RoaringBitmap added = RoaringBitmap.andNot(members, selectedDevices);
            int groupNumber = members.stream().map(this::getGroupNumber).max().orElse(0);
            if (groupNumber == 0 && !added.isEmpty()) {
                groupNumber = ++count;
            }
            for (int bit = 0; groupNumber >>> bit != 0; bit++) {
                if (bit == planes.size()) {
                    planes.add(new RoaringBitmap());
                }
                if ((groupNumber >>> bit & 1) != 0) {
                    planes.get(bit).add(added.toArray());
                }
            }
        }
        return new DeviceOffsets(count, List.copyOf(planes));
    }

    /** Returns a value that two devices share only if they are in one group. */
    public int getUnitKey(int deviceIndex) {
        int groupNumber = getGroupNumber(deviceIndex);
        return groupNumber == 0 ? deviceIndex : -groupNumber;
    }

    /**
     * @param staggerMillis 0 for {@link ControlTiming#LEASE_STAGGER}. Any other value also selects the offset of the restore
     *     time, so that the rates of a restore window and of expiring leases do not add up.
     */
    long getLeaseEndMillis(String eventId, int deviceIndex, long leaseStartMillis, long staggerMillis) {
        if (staggerMillis != 0) {
            return getRestoreMillis(
                    eventId,
                    deviceIndex,
                    leaseStartMillis + ControlTiming.MAX_LEASE.toMillis() - staggerMillis,
                    staggerMillis);
        }
        return leaseStartMillis
                + ControlTiming.MIN_LEASE.toMillis()
                + scaleOffset(
                        computeHash(eventId, deviceIndex) >>> OFFSET_BITS, ControlTiming.LEASE_STAGGER.toMillis());
    }

    public long getRestoreMillis(String eventId, int deviceIndex, long windowStartMillis, long windowMillis) {
        return windowStartMillis + scaleOffset(computeHash(eventId, deviceIndex), windowMillis);
    }

    private long computeHash(String eventId, int deviceIndex) {
        int groupNumber = getGroupNumber(deviceIndex);
        if (groupNumber == 0) {
            return HashCommon.murmurHash3((long) eventId.hashCode() << 32 | deviceIndex);
        }
        long offset = (HashCommon.murmurHash3((long) eventId.hashCode()) + groupNumber * GOLDEN_RATIO_STEP)
                >>> (Long.SIZE - OFFSET_BITS);
        return offset << OFFSET_BITS | offset;
    }

    private int getGroupNumber(int deviceIndex) {
        int groupNumber = 0;
        for (int bit = 0; bit < groupPlanes.size(); bit++) {
            groupNumber |= groupPlanes.get(bit).contains(deviceIndex) ? 1 << bit : 0;
        }
        return groupNumber;
    }

    /** Maps the low bits of {@code hash} uniformly to [0, {@code windowMillis}). */
    private static long scaleOffset(long hash, long windowMillis) {
        return ((hash & ((1L << OFFSET_BITS) - 1)) * windowMillis) >>> OFFSET_BITS;
    }
}
