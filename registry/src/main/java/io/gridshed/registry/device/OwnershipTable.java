package io.gridshed.registry.device;

import io.gridshed.proto.cell.OwnershipGroup;
import io.gridshed.registry.format.Bitmaps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The {@link OwnershipPeriods} of each device at one site.
 *
 * <p>A device's list only grows: its open period gets an end, and the next period starts at that end. A source decides the end, the center
 * appends the next owner, and every other list is a copy of a prefix of the center's. Devices that move together share one list.
 *
 * <p>The apply thread writes; any thread may call {@link #getPeriods}.
 */
public final class OwnershipTable {
    /** By device index. 0: the device has never been released. */
    private final IntColumn listIds = new IntColumn();

    private final Map<Integer, OwnershipPeriods> listsById = new ConcurrentHashMap<>();
    private final Map<OwnershipPeriods, Integer> idsByList = new HashMap<>();
    private final RoaringBitmap listedDevices = new RoaringBitmap();

    /** @param firstRegion the owner of a device that has never been released */
    public OwnershipPeriods getPeriods(int deviceIndex, String firstRegion) {
        int listId = listIds.getValue(deviceIndex);
        if (listId != 0) {
            return Objects.requireNonNull(listsById.get(listId));
        }
        return firstRegion.equals(OwnershipPeriods.LOCAL_REGION)
                ? OwnershipPeriods.ALWAYS_LOCAL
                : OwnershipPeriods.createFirstPeriod(firstRegion);
    }

    /** Returns a new bitmap of the {@code devices} that have ever been released. Any thread may call this. */
    public RoaringBitmap filterListedDevices(RoaringBitmap devices) {
        return listIds.filterIndexes(devices, /* isZero= */ false);
    }

    /** Ends the period of {@code region}, the device's last owner, unless it has an end. */
    public void closePeriod(int deviceIndex, String region, long endMillis) {
        putCopy(deviceIndex, getPeriods(deviceIndex, region).withEnd(endMillis));
    }

    /** @throws IllegalStateException if the device's last period is open */
    public void openPeriod(int deviceIndex, String region, long epoch) {
        putCopy(deviceIndex, getPeriods(deviceIndex, region).withNextOwner(region, epoch));
    }

    /** Replaces the device's list by that of another site. */
    public void putCopy(int deviceIndex, OwnershipPeriods periods) {
        int listId = idsByList.computeIfAbsent(periods, _ -> idsByList.size() + 1);
        listsById.putIfAbsent(listId, periods);
        listIds.setValue(deviceIndex, listId);
        listedDevices.add(deviceIndex);
    }

    /** Returns a new bitmap of the devices that have been released, and of which {@code region} has a period. */
    public RoaringBitmap findListedDevices(String region) {
        return Bitmaps.filterBitmap(
                listedDevices,
                deviceIndex -> getPeriods(deviceIndex, region).listRegions().contains(region));
    }

    /** The stream is lazy, and later writes do not affect it. Groups are in the order of their first devices. */
    Stream<OwnershipGroup> captureGroups() {
        IntColumn capturedIds = listIds.createSnapshot();
        return Stream.of(listedDevices.clone()).flatMap(devices -> {
            Map<Integer, RoaringBitmap> devicesByListId = new LinkedHashMap<>();
            devices.forEach((int deviceIndex) -> devicesByListId
                    .computeIfAbsent(capturedIds.getValue(deviceIndex), _ -> new RoaringBitmap())
                    .add(deviceIndex));
            return devicesByListId.entrySet().stream()
                    .map(entry -> OwnershipGroup.newBuilder()
                            .setList(Objects.requireNonNull(listsById.get(entry.getKey()))
                                    .list())
                            .setDevices(Bitmaps.encodeBitmap(entry.getValue()))
                            .build());
        });
    }

    public void restoreGroup(OwnershipGroup group) {
        var periods = new OwnershipPeriods(group.getList());
        Bitmaps.decodeBitmap(group.getDevices()).forEach((int deviceIndex) -> putCopy(deviceIndex, periods));
    }
}
