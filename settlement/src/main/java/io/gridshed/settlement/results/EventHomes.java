package io.gridshed.settlement.results;

import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.ResultRow;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * An event's devices by the first home that they had in it. A home is addressed by the index of its first such device, and a device
 * without a home is one of its own. Immutable.
 */
final class EventHomes {
    private static final int NO_DEVICE = -1;

    private final RoaringBitmap firstDevices = new RoaringBitmap();
    private final RoaringBitmap allDevices;
    private final Int2IntMap nextDevices = new Int2IntOpenHashMap();
    private final Map<String, List<IntervalRange>> joinedIntervalsByHomeId = new HashMap<>();

    /** @param otherDevices each joins its home if a participant is in it */
    EventHomes(EventRoster roster, IntFunction<List<ResultRow>> readPublishedPage, RoaringBitmap otherDevices) {
        RoaringBitmap devices = roster.getParticipants();
        nextDevices.defaultReturnValue(NO_DEVICE);
        allDevices = devices.clone();
        var homeIds = new DeviceIdTable();
        var lastDevices = new IntArrayList();
        ObjIntConsumer<RosterMember> addDevice = (member, deviceIndex) -> {
            String homeId = member.getRecord().getHomeId();
            member.listOtherHomes().stream()
                    .filter(other -> other.treated() && !other.homeId().equals(homeId))
                    .forEach(other -> joinedIntervalsByHomeId
                            .computeIfAbsent(other.homeId(), _ -> new ArrayList<>())
                            .add(other.intervals()));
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
        roster.forEachMember(devices, readPublishedPage, addDevice);
        roster.forEachMember(RoaringBitmap.andNot(otherDevices, devices), readPublishedPage, addDevice);
    }

    RoaringBitmap getFirstDevices() {
        return firstDevices;
    }

    RoaringBitmap getAllDevices() {
        return allDevices;
    }

    /** Returns the intervals in which the event curtailed a device in {@code homeId} that it had first curtailed in another home. */
    List<IntervalRange> listJoinedIntervals(String homeId) {
        return joinedIntervalsByHomeId.getOrDefault(homeId, List.of());
    }

    int[] listDevices(int firstDeviceIndex) {
        return IntStream.iterate(firstDeviceIndex, index -> index != NO_DEVICE, nextDevices::get)
                .toArray();
    }
}
