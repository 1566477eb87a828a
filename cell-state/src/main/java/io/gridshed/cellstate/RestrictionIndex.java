package io.gridshed.cellstate;

import com.google.common.collect.ImmutableList;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the restrictions that may cover a device, without visiting the single opt-outs of all other devices. Large
 * restrictions are few, so each is a candidate for every device. Thread-safe.
 */
final class RestrictionIndex {
    static final int MAX_INDEXED_DEVICE_COUNT = 256;

    private final Int2ObjectMap<List<String>> idsByDevice = new Int2ObjectOpenHashMap<>();
    private final Set<String> largeRestrictionIds = new HashSet<>();

    synchronized void replaceDevices(String restrictionId, RoaringBitmap previousDevices, RoaringBitmap devices) {
        RoaringBitmap previous = selectIndexedDevices(previousDevices);
        RoaringBitmap next = selectIndexedDevices(devices);
        for (int deviceIndex : RoaringBitmap.andNot(previous, next)) {
            List<String> remainingIds = idsByDevice.remove(deviceIndex).stream()
                    .filter(id -> !id.equals(restrictionId))
                    .toList();
            if (!remainingIds.isEmpty()) {
                idsByDevice.put(deviceIndex, remainingIds);
            }
        }
        for (int deviceIndex : RoaringBitmap.andNot(next, previous)) {
            idsByDevice.put(
                    deviceIndex,
                    ImmutableList.<String>builder()
                            .addAll(listIds(deviceIndex))
                            .add(restrictionId)
                            .build());
        }
        if (isLarge(devices)) {
            largeRestrictionIds.add(restrictionId);
        } else {
            largeRestrictionIds.remove(restrictionId);
        }
    }

    /** Returns at least the identifiers of the restrictions that cover one of {@code devices}. */
    synchronized SortedSet<String> findCandidateIds(RoaringBitmap devices) {
        SortedSet<String> ids = new TreeSet<>(largeRestrictionIds);
        devices.forEach((int deviceIndex) -> ids.addAll(listIds(deviceIndex)));
        return ids;
    }

    private List<String> listIds(int deviceIndex) {
        return idsByDevice.getOrDefault(deviceIndex, List.of());
    }

    private static RoaringBitmap selectIndexedDevices(RoaringBitmap devices) {
        return isLarge(devices) ? new RoaringBitmap() : devices;
    }

    private static boolean isLarge(RoaringBitmap devices) {
        return devices.cardinalityExceeds(MAX_INDEXED_DEVICE_COUNT);
    }
}
