package io.gridshed.centerstate;

import static io.gridshed.registry.format.StoredMessages.parseMessage;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.gridshed.cellstate.GatedChanges;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The registry changes that each region has yet to confirm, in the order in which it must apply them. An item leaves
 * only after all earlier items of its region have left.
 */
public final class Outbox {
    /** The sequence of the change that gives a new cell its epoch. It precedes every item, whenever it is sent. */
    public static final long SET_EPOCH_SEQUENCE = 1;

    /** Bounds an item and a batch, so that the transfer records of its releases usually fit in one log entry. */
    static final int MAX_DEVICE_COUNT = 10_000;

    /** What a device takes in a serialized list, for the size of a batch. */
    private static final int TYPICAL_DEVICE_BYTES = 32;

    private final Map<String, NavigableMap<Long, OutboxItem>> itemsByRegion = new TreeMap<>();
    private final SetMultimap<String, ItemKey> keysByRequestId = LinkedHashMultimap.create();
    private Consumer<String> confirmationListener = _ -> {};
    private long lastSequence = SET_EPOCH_SEQUENCE;
    private long gatedItemCount;

    private record ItemKey(String region, long sequence) {}

    Outbox() {}

    /** Sets what the apply thread calls with the request identifier of each item that leaves. */
    public void setConfirmationListener(Consumer<String> listener) {
        confirmationListener = listener;
    }

    /** Returns the first item of {@code region} with a sequence above {@code afterSequence}. */
    public Optional<OutboxItem> findNextItem(String region, long afterSequence) {
        return Optional.ofNullable(getItems(region).higherEntry(afterSequence)).map(Map.Entry::getValue);
    }

    /** Returns the items of {@code region} that follow {@code afterSequence} and fit in one message. */
    public List<OutboxItem> listNextBatch(String region, long afterSequence) {
        return collectBatch(getItems(region).tailMap(afterSequence, false).values());
    }

    /** Returns the restrictions and revocations of {@code region} that follow {@code afterSequence} and fit in one message. */
    public List<OutboxItem> listUrgentItems(String region, long afterSequence) {
        return collectBatch(
                Iterables.filter(getItems(region).tailMap(afterSequence, false).values(), Outbox::isUrgent));
    }

    private static boolean isUrgent(OutboxItem item) {
        RegistryChange change = item.getChange();
        return !item.getRequestId().isEmpty() && (change.hasRevokeTokens() || change.hasAddRestriction());
    }

    private static List<OutboxItem> collectBatch(Iterable<OutboxItem> items) {
        List<OutboxItem> batch = new ArrayList<>();
        int deviceCount = 0;
        for (OutboxItem item : items) {
            deviceCount += Math.max(1, estimateDeviceCount(item));
            if (deviceCount > MAX_DEVICE_COUNT && !batch.isEmpty()) {
                break;
            }
            batch.add(item);
        }
        return batch;
    }

    /** Returns whether {@code item} is unconfirmed, and none of its devices has changed since it was read. */
    public boolean isCurrent(OutboxItem item) {
        return item.equals(getItems(item.getRegion()).get(item.getSequence()));
    }

    /** Returns the number of items of {@code regions} with a sequence up to {@code maxSequence}. */
    public int countChanges(Collection<String> regions, long maxSequence) {
        return regions.stream()
                .mapToInt(region -> getItems(region).headMap(maxSequence, true).size())
                .sum();
    }

    /** Returns the number of items of all regions that enroll devices. */
    public long countEnrollments() {
        return itemsByRegion.values().stream()
                .flatMap(items -> items.values().stream())
                .filter(OutboxItem::hasEnrolledDevices)
                .count();
    }

    /**
     * Returns a number that falls whenever one of {@code regions} confirms an item up to {@code maxSequence}, and is 0 once
     * none remains. Unlike {@link #countChanges}, it reads only the first item of each region.
     */
    public long computeBacklog(Collection<String> regions, long maxSequence) {
        return regions.stream()
                .flatMap(region -> findNextItem(region, 0).stream())
                .filter(item -> item.getSequence() <= maxSequence)
                .mapToLong(item -> maxSequence - item.getSequence() + 1)
                .sum();
    }

    /** Returns the regions in which request {@code requestId} is not yet in effect. */
    public Set<String> findPendingRegions(String requestId) {
        Set<String> regions = new TreeSet<>();
        for (ItemKey key : keysByRequestId.get(requestId)) {
            OutboxItem item = requireNonNull(getItems(key.region()).get(key.sequence()));
            regions.add(item.getRegion());
            regions.add(item.getChange().getReleaseDevices().getDestinationRegion());
        }
        regions.remove("");
        return regions;
    }

    /** Returns the former regions of {@code devices} that have yet to confirm a record that a request has changed. */
    public Set<String> findOutdatedFormerRegions(RoaringBitmap devices) {
        Set<String> regions = new TreeSet<>();
        for (OutboxItem item : listItems()) {
            if (item.hasRedirectedDevices()
                    && !item.getRequestId().isEmpty()
                    && RoaringBitmap.intersects(Bitmaps.decodeBitmap(item.getRedirectedDevices()), devices)) {
                regions.add(item.getRegion());
            }
        }
        return regions;
    }

    /** Returns, by restriction identifier, the regions that have devices of the restriction and have yet to confirm it. */
    public SetMultimap<String, String> findPendingRestrictions() {
        SetMultimap<String, String> regions = LinkedHashMultimap.create();
        for (OutboxItem item : listItems()) {
            Restriction restriction = item.getChange().getAddRestriction();
            if (item.getChange().hasAddRestriction()
                    && (!item.getRequestId().isEmpty() || restriction.getDeviceIdsCount() > 0)) {
                regions.put(restriction.getRestrictionId(), item.getRegion());
            }
        }
        return regions;
    }

    /** Returns whether {@code region} has yet to confirm a topology. */
    public boolean hasTopologyChange(String region) {
        return getItems(region).values().stream()
                .anyMatch(item -> item.getChange().hasPutTopology());
    }

    /** Returns whether a region has yet to confirm a release, an adoption or a rebuild. */
    public boolean hasOwnershipChanges() {
        return listItems().stream()
                .anyMatch(item -> item.hasAdoption()
                        || item.getChange().hasReleaseDevices()
                        || item.getChange().hasFinishRebuild());
    }

    /** Returns the sequence of the newest item that was ever added. */
    public long getLastSequence() {
        return lastSequence;
    }

    /** @param requestId the request that waits for the item, or the empty string */
    void addItem(String region, String requestId, OutboxItem.Builder content) {
        gatedItemCount += GatedChanges.isGated(content.getChange()) ? 1 : 0;
        putItem(content.setRegion(region)
                .setRequestId(requestId)
                .setSequence(++lastSequence)
                .build());
    }

    void addEnrollment(String region, String requestId, RoaringBitmap devices) {
        encodeChunks(devices)
                .forEach(chunk ->
                        addItem(region, requestId, OutboxItem.newBuilder().setEnrolledDevices(chunk)));
    }

    static List<ByteString> encodeChunks(RoaringBitmap devices) {
        List<ByteString> chunks = new ArrayList<>();
        RoaringBitmap remaining = devices.clone();
        while (!remaining.isEmpty()) {
            RoaringBitmap chunk = remaining.limit(Outbox.MAX_DEVICE_COUNT);
            remaining.andNot(chunk);
            chunk.runOptimize();
            chunks.add(Bitmaps.encodeBitmap(chunk));
        }
        return chunks;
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
                    RoaringBitmap enrolled = Bitmaps.decodeBitmap(item.getEnrolledDevices());
                    if (!RoaringBitmap.intersects(enrolled, changed)) {
                        return item;
                    }
                    EnrollDevices.Builder preserved = EnrollDevices.newBuilder();
                    RoaringBitmap.and(enrolled, changed)
                            .forEach((int index) -> preserved.addDevices(requireNonNull(earlierRecords.get(index))));
                    return item.toBuilder()
                            .setEnrolledDevices(Bitmaps.encodeBitmap(RoaringBitmap.andNot(enrolled, changed)))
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

    public static List<DeviceRecord> listCommittedRecords(OutboxItem item) {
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
        if (!item.getRequestId().isEmpty()) {
            keysByRequestId.put(item.getRequestId(), new ItemKey(item.getRegion(), item.getSequence()));
        }
    }

    /** Returns how many items that must be archived before they are sent were added to this instance. */
    long getGatedItemCount() {
        return gatedItemCount;
    }

    void restoreLastSequence(long sequence) {
        lastSequence = sequence;
    }

    private void removeItem(OutboxItem item) {
        getItems(item.getRegion()).remove(item.getSequence());
        if (keysByRequestId.remove(item.getRequestId(), new ItemKey(item.getRegion(), item.getSequence()))) {
            confirmationListener.accept(item.getRequestId());
        }
    }

    private static int estimateDeviceCount(OutboxItem item) {
        return switch (item.getContentCase()) {
            case ENROLLED_DEVICES ->
                Bitmaps.decodeBitmap(item.getEnrolledDevices()).getCardinality()
                        + item.getCommittedRecords().size() / TYPICAL_DEVICE_BYTES;
            // A cell takes these only alone.
            case REDIRECTED_DEVICES, ADOPTION -> MAX_DEVICE_COUNT;
            case CHANGE, CONTENT_NOT_SET ->
                item.getChange().hasRestoreDepartures()
                        ? MAX_DEVICE_COUNT
                        : Math.max(
                                item.getChange().getReleaseDevices().getDeviceIdsCount(),
                                item.getChange().getSerializedSize() / TYPICAL_DEVICE_BYTES);
        };
    }

    private NavigableMap<Long, OutboxItem> getItems(String region) {
        return itemsByRegion.computeIfAbsent(region, _ -> new TreeMap<>());
    }
}
