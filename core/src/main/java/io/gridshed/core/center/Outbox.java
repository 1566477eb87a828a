package io.gridshed.core.center;

import io.gridshed.core.region.proto.TransferRecord;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.proto.DeviceRecord;
import org.roaringbitmap.RoaringBitmap;
import java.util.stream.Stream;
import io.gridshed.core.region.proto.EnrollDevices;
import static java.util.Objects.requireNonNull;
import static io.gridshed.core.format.StoredMessages.parseMessage;
import io.gridshed.core.center.proto.OutboxItem;
import io.gridshed.core.region.proto.RegistryChange;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The registry changes that each region has yet to confirm, in the order in which it must apply them. An item leaves
 * only after all earlier items of its region have left.
 */
public final class Outbox {
    /** The sequence of the change that gives a new cell its epoch. It precedes every item, whenever it is sent. */
    public static final long SET_EPOCH_SEQUENCE = 1;

    private final Map<String, NavigableMap<Long, OutboxItem>> itemsByRegion = new TreeMap<>();
    private long lastSequence = SET_EPOCH_SEQUENCE;

    Outbox() {}

    /** Returns the first item of {@code region} with a sequence above {@code afterSequence}. */
    public Optional<OutboxItem> findNextItem(String region, long afterSequence) {
        return Optional.ofNullable(getItems(region).higherEntry(afterSequence)).map(Map.Entry::getValue);
    }

    /** Returns the number of items of {@code regions} with a sequence up to {@code maxSequence}. */
    public int countItems(Collection<String> regions, long maxSequence) {
        return regions.stream()
                .mapToInt(region -> getItems(region).headMap(maxSequence, true).size())
                .sum();
    }

    /** Returns the regions in which request {@code requestId} is not yet in effect. */
    public Set<String> findPendingRegions(String requestId) {
        Set<String> regions = new TreeSet<>();
        for (OutboxItem item : listItems()) {
            if (item.getRequestId().equals(requestId)) {
                regions.add(item.getRegion());
                regions.add(item.getChange().getReleaseDevices().getDestinationRegion());
            }
        }
        regions.remove("");
        return regions;
    }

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

    /** Removes the items of {@code region} up to {@code sequence}, and returns the one with it, unless it has left. */
    Optional<OutboxItem> removeItemsUpTo(String region, long sequence) {
        Optional<OutboxItem> last = Optional.ofNullable(getItems(region).get(sequence));
        getItems(region).headMap(sequence, true).clear();
        return last;
    }

    /** Makes the undelivered enrollments of devices that have just changed keep {@code earlierRecords}, by directory index. */
void preserveRecords(Map<Integer, DeviceRecord> earlierRecords) {
var changed = new RoaringBitmap();
earlierRecords.keySet().forEach(changed::add);
itemsByRegion.values().forEach(items -> items.replaceAll((_, item) -> {
RoaringBitmap enrolled = Bitmaps.decodeBitmap(item.getEnrolledDevices());
if (!RoaringBitmap.intersects(enrolled, changed)) { return item; }
EnrollDevices.Builder preserved = EnrollDevices.newBuilder();
RoaringBitmap.and(enrolled, changed).forEach((int index) -> preserved.addDevices(requireNonNull(earlierRecords.get(index))));
return item.toBuilder().setEnrolledDevices(Bitmaps.encodeBitmap(RoaringBitmap.andNot(enrolled, changed)))
.setCommittedRecords(item.getCommittedRecords().concat(preserved.build().toByteString())).build();
}));
}

/** Streams the records that the region has yet to confirm, and that may differ from those of the directory. */
Stream<DeviceRecord> streamStoredRecords(String region) {
return getItems(region).values().stream().flatMap(item -> Stream.concat(listCommittedRecords(item).stream(), item.getAdoption().getRecordsList().stream().map(TransferRecord::getDevice)));
}

static List<DeviceRecord> listCommittedRecords(OutboxItem item) {
return parseMessage(EnrollDevices.parser(), item.getCommittedRecords().toByteArray(), "committed_records").getDevicesList();
}

void removeItems(String region, Predicate<OutboxItem> filter) {
        getItems(region).values().removeIf(filter);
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

    private NavigableMap<Long, OutboxItem> getItems(String region) {
        return itemsByRegion.computeIfAbsent(region, _ -> new TreeMap<>());
    }
}
