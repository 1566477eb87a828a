package io.gridshed.server.registry;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.gridshed.core.device.VendorGroups;
import io.gridshed.server.region.proto.GroupRecipients;
import io.gridshed.server.region.proto.UnreleasedEquipmentRequest;
import java.util.List;
import java.util.function.IntFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * Asks a region whether it still owes devices a release.
 *
 * @param eventId empty unless the devices' restrictions concern one event
 */
public record EquipmentQuery(VendorGroups groups, IntFunction<String> deviceIds, String eventId) {
    private static final int MAX_REQUEST_DEVICE_COUNT = 10_000;

    /** Returns the lazily built requests that cover {@code devices}. */
    public Iterable<UnreleasedEquipmentRequest> createRequests(RoaringBitmap devices) {
        return Iterables.transform(Iterables.partition(devices, MAX_REQUEST_DEVICE_COUNT), this::createRequest);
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
