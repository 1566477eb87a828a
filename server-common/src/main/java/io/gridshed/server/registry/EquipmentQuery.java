package io.gridshed.server.registry;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.gridshed.registry.device.VendorGroups;
import io.gridshed.server.cell.proto.GroupRecipients;
import io.gridshed.server.cell.proto.UnreleasedEquipment;
import io.gridshed.server.cell.proto.UnreleasedEquipmentRequest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * Asks a region whether it still owes devices a release.
 *
 * @param eventId empty unless the devices' restrictions concern one event
 */
public record EquipmentQuery(VendorGroups groups, IntFunction<String> deviceIds, String eventId) {
    private static final int MAX_REQUEST_DEVICE_COUNT = 10_000;

    /**
     * Returns those of {@code devices} that the region names, or all of them if it does not answer.
     *
     * @param silentRegions those that have failed an earlier query of the same request, and are not awaited again
     * @param callRegion returns nothing if the region does not answer
     */
    public RoaringBitmap fetchUnreleased(
            String region,
            RoaringBitmap devices,
            Set<String> silentRegions,
            Function<UnreleasedEquipmentRequest, Optional<UnreleasedEquipment>> callRegion,
            Function<List<String>, RoaringBitmap> findDevices) {
        var unreleased = new RoaringBitmap();
        for (List<Integer> part : Iterables.partition(devices, MAX_REQUEST_DEVICE_COUNT)) {
            Optional<UnreleasedEquipment> answer =
                    silentRegions.contains(region) ? Optional.empty() : callRegion.apply(createRequest(part));
            if (answer.isEmpty()) {
                silentRegions.add(region);
                return devices;
            }
            unreleased.or(findDevices.apply(answer.get().getDeviceIdsList()));
        }
        return unreleased;
    }

    private UnreleasedEquipmentRequest createRequest(List<Integer> devices) {
        var request = UnreleasedEquipmentRequest.newBuilder()
                .addAllDeviceIds(Iterables.transform(devices, deviceIds::apply))
                .setEventId(eventId);
        groups.groupRecipients(RoaringBitmap.bitmapOf(Ints.toArray(devices)))
                .forEach((group, recipients) -> request.addGroups(GroupRecipients.newBuilder()
                        .setGroup(group)
                        .addAllDeviceIds(Iterables.transform(recipients, deviceIds::apply))));
        return request.build();
    }
}
