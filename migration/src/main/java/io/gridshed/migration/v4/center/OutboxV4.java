package io.gridshed.migration.v4.center;

import static io.gridshed.migration.v4.device.StoredMessagesV4.parseMessage;
import static java.util.Objects.requireNonNull;

import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.proto.CenterLogV4.OutboxItem;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.EnrollDevices;
import io.gridshed.migration.v4.proto.RegionModelV4.RegistryChange;
import io.gridshed.migration.v4.proto.RegionModelV4.TransferRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The registry changes that each region has yet to confirm, in the order in which it must apply them. An item leaves
 * only after all earlier items of its region have left.
 */
public final class OutboxV4 {
    /** The sequence of the change that gives a new cell its epoch. It precedes every item, whenever it is sent. */
    public static final long SET_EPOCH_SEQUENCE = 1;

    /** Bounds an item and a batch, so that the transfer records of its releases usually fit in one log entry. */
    static final int MAX_DEVICE_COUNT = 10_000;

    private final Map<String, NavigableMap<Long, OutboxItem>> itemsByRegion = new TreeMap<>();
    private long lastSequence = SET_EPOCH_SEQUENCE;

    OutboxV4() {}

    /** Returns the sequence of the newest item that was ever added. */
    public long getLastSequence() {
        return lastSequence;
    }

    /** @param requestId the request that waits for the item, or the empty string */
    void addItem(String region, String requestId, OutboxItem.Builder content) {
        putItem(content.setRegion(region)
                .setRequestId(requestId)
                .setSequence(++lastSequence)
                .build());
    }

    void addChange(String region, String requestId, RegistryChange.Builder change) {
        addItem(region, requestId, OutboxItem.newBuilder().setChange(change));
    }

    /** Removes and returns the items of {@code region} up to {@code sequence}. */
    List<OutboxItem> removeItemsUpTo(String region, long sequence) {
        List<OutboxItem> items =
                List.copyOf(getItems(region).headMap(sequence, true).values());
        items.forEach(this::removeItem);
        return items;
    }

    /** Takes {@code deviceIds} out of the releases up to {@code sequence}, and returns each release with only those devices. */
    List<OutboxItem> removeReleasedDevices(String region, long sequence, Set<String> deviceIds) {
        List<OutboxItem> removedParts = new ArrayList<>();
        getItems(region).headMap(sequence, true).replaceAll((_, item) -> {
            if (!item.getChange().hasReleaseDevices()) {
                return item;
            }
            removedParts.add(filterRelease(item, deviceIds::contains));
            return filterRelease(item, deviceId -> !deviceIds.contains(deviceId));
        });
        return removedParts;
    }

    private static OutboxItem filterRelease(OutboxItem item, Predicate<String> filter) {
        OutboxItem.Builder filtered = item.toBuilder();
        filtered.getChangeBuilder()
                .getReleaseDevicesBuilder()
                .clearDeviceIds()
                .addAllDeviceIds(item.getChange().getReleaseDevices().getDeviceIdsList().stream()
                        .filter(filter)
                        .toList());
        return filtered.build();
    }

    /** Makes the undelivered enrollments of devices that have just changed keep {@code earlierRecords}, by directory index. */
    void preserveRecords(Map<Integer, DeviceRecord> earlierRecords) {
        var changed = new RoaringBitmap();
        earlierRecords.keySet().forEach(changed::add);
        itemsByRegion
                .values()
                .forEach(items -> items.replaceAll((_, item) -> {
                    if (!item.hasEnrolledDevices()) {
                        return item;
                    }
                    RoaringBitmap enrolled = BitmapsV4.decodeBitmap(item.getEnrolledDevices());
                    if (!RoaringBitmap.intersects(enrolled, changed)) {
                        return item;
                    }
                    EnrollDevices.Builder preserved = EnrollDevices.newBuilder();
                    RoaringBitmap.and(enrolled, changed)
                            .forEach((int index) -> preserved.addDevices(requireNonNull(earlierRecords.get(index))));
                    return item.toBuilder()
                            .setEnrolledDevices(BitmapsV4.encodeBitmap(RoaringBitmap.andNot(enrolled, changed)))
                            .setCommittedRecords(item.getCommittedRecords()
                                    .concat(preserved.build().toByteString()))
                            .build();
                }));
    }

    /** Streams the records that the region has yet to confirm, and that may differ from those of the directory. */
    Stream<DeviceRecord> streamStoredRecords(String region) {
        return getItems(region).values().stream()
                .flatMap(item -> Stream.concat(
                        listCommittedRecords(item).stream(),
                        item.getAdoption().getRecordsList().stream().map(TransferRecord::getDevice)));
    }

    /** Streams the records of the adoptions that the region has yet to confirm. */
    Stream<DeviceRecord> streamAdoptedRecords(String region) {
        return getItems(region).values().stream()
                .flatMap(item -> item.getAdoption().getRecordsList().stream())
                .map(TransferRecord::getDevice);
    }

    static List<DeviceRecord> listCommittedRecords(OutboxItem item) {
        return parseMessage(EnrollDevices.parser(), item.getCommittedRecords().toByteArray(), "committed_records")
                .getDevicesList();
    }

    void removeItems(String region, Predicate<OutboxItem> filter) {
        getItems(region).values().stream().filter(filter).toList().forEach(this::removeItem);
    }

    List<OutboxItem> listItems() {
        return itemsByRegion.values().stream()
                .flatMap(items -> items.values().stream())
                .toList();
    }

    void putItem(OutboxItem item) {
        getItems(item.getRegion()).put(item.getSequence(), item);
    }

    void restoreLastSequence(long sequence) {
        lastSequence = sequence;
    }

    private void removeItem(OutboxItem item) {
        getItems(item.getRegion()).remove(item.getSequence());
    }

    private NavigableMap<Long, OutboxItem> getItems(String region) {
        return itemsByRegion.computeIfAbsent(region, _ -> new TreeMap<>());
    }
}
