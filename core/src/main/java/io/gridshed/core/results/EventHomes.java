package io.gridshed.core.results;

import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.region.proto.DeviceRecord;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * An event's devices by the home that they had in it. A home is addressed by the index of its first such device, and a device
 * without a home is one of its own. Immutable.
 */
final class EventHomes {
    private static final int NO_DEVICE = -1;

    private final RoaringBitmap firstDevices = new RoaringBitmap();
    private final RoaringBitmap allDevices;
    private final Int2IntMap nextDevices = new Int2IntOpenHashMap();

    /** @param otherDevices each joins its home if one of {@code devices} is in it */
    EventHomes(ParticipantRecords records, RoaringBitmap devices, RoaringBitmap otherDevices) {
        nextDevices.defaultReturnValue(NO_DEVICE);
        allDevices = devices.clone();
        var homeIds = new DeviceIdTable();
        var lastDevices = new IntArrayList();
        ObjIntConsumer<DeviceRecord> addDevice = (record, deviceIndex) -> {
            String homeId = record.getHomeId();
            int homeIndex = homeId.isEmpty() ? DeviceIdTable.NOT_FOUND : homeIds.findIndex(homeId);
            if (homeIndex != DeviceIdTable.NOT_FOUND) {
                nextDevices.put(lastDevices.set(homeIndex, deviceIndex), deviceIndex);
                allDevices.add(deviceIndex);
            } else if (devices.contains(deviceIndex)) {
                firstDevices.add(deviceIndex);
                if (!homeId.isEmpty()) {
                    lastDevices.add(homeIds.addId(homeId), deviceIndex);
                }
            }
        };
        records.forEachRecord(devices, addDevice);
        records.forEachRecord(RoaringBitmap.andNot(otherDevices, devices), addDevice);
    }

    RoaringBitmap getFirstDevices() {
        return firstDevices;
    }

    RoaringBitmap getAllDevices() {
        return allDevices;
    }

    int[] listDevices(int firstDeviceIndex) {
        return IntStream.iterate(firstDeviceIndex, index -> index != NO_DEVICE, nextDevices::get)
                .toArray();
    }
}
