package io.gridshed.centerstate;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.registry.device.IdLists;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Stores the restrictions, and answers which devices each covers: those that it names, those in its homes, and its retained
 * devices, which it once covered through a home. The heap indexes only the <i>active</i> ones: neither removed nor expired.
 */
final class RestrictionCoverage {
    /** A larger active record stays in the heap: they are few, and each lookup would parse the whole record. */
    private static final int MAX_UNCACHED_BYTES = 4096;

    private static final long END_UNIT_MILLIS = 60_000;

    private final DeviceDirectory directory;
    private final RecordTable<RestrictionRecord> records;
    private final RecordTable<Int64Value> numbersById;
    private final RecordTable<StringValue> removedIds;
    private final RoaringBitmap activeNumbers = new RoaringBitmap();
    private final Map<Integer, RestrictionRecord> largeRecords = new HashMap<>();

    /** The named and retained devices of each restriction that is active and not single, if it has any. */
    private final Map<String, RoaringBitmap> devicesById = new TreeMap<>();

    private final SetMultimap<String, String> idsByHome = LinkedHashMultimap.create();
    private final SetMultimap<String, String> idsByUnenrolledDevice = LinkedHashMultimap.create();

    /** Pairs of device index and number, of the <i>single</i> restrictions: those that name one known device, and retain none. */
    private final LongSortedSet singles = new LongRBTreeSet();
    /** Pairs of end, rounded up to {@link #END_UNIT_MILLIS}, and number. */
    private final LongSortedSet ends = new LongRBTreeSet();

    private final Map<String, RoaringBitmap> numbersByEvent = new TreeMap<>();
    private int lastNumber;

    RestrictionCoverage(DeviceDirectory directory, RecordStore store) {
        records = new RecordTable<>(store, TableId.RESTRICTIONS, RestrictionRecord.parser());
        numbersById = new RecordTable<>(store, TableId.RESTRICTION_NUMBERS, Int64Value.parser());
        removedIds = new RecordTable<>(store, TableId.REMOVED_RESTRICTIONS, StringValue.parser());
        this.directory = directory;
    }

    Optional<RestrictionRecord> findRecord(String restrictionId) {
        return numbersById
                .findRecord(RecordKey.fromText(restrictionId))
                .map(number -> getRecord(Math.toIntExact(number.getValue())));
    }

    List<RestrictionRecord> listRecords() {
        return Lists.transform(ContiguousSet.closedOpen(1, lastNumber + 1).asList(), this::loadRecord);
    }

    Stream<RestrictionRecord> streamActiveRecords(long afterNumber) {
        return activeNumbers.selectRange(Math.clamp(afterNumber, 0, lastNumber) + 1L, lastNumber + 1L).stream()
                .mapToObj(this::loadRecord);
    }

    Stream<String> streamRemovedIds() {
        return removedIds.streamAscending(RecordKey.MIN, RecordKey.MAX).map(StringValue::getValue);
    }

    /** The result must not be modified. */
    RoaringBitmap getActiveNumbers() {
        return activeNumbers;
    }

    /** Returns active restrictions whose end is at most {@code untilMillis}, earliest first. */
    int[] listEndedNumbers(long untilMillis, int maxCount) {
        return Streams.stream(ends.headSet(packPair(encodeEnd(untilMillis), 0)).iterator())
                .limit(maxCount)
                .mapToInt(Long::intValue)
                .toArray();
    }

    /** Returns the events that have active opt-outs. */
    List<String> listEventIds() {
        return List.copyOf(numbersByEvent.keySet());
    }

    /** Returns the numbers of the event's active opt-outs, which must not be modified. */
    RoaringBitmap getEventOptOuts(String eventId) {
        return numbersByEvent.getOrDefault(eventId, new RoaringBitmap());
    }

    /** Stores {@code record} under the next restriction number. */
    void addRecord(RestrictionRecord.Builder record) {
        putRecord(record.setRestrictionNumber(lastNumber + 1L).build());
    }

    void putRecord(RestrictionRecord record) {
        String restrictionId = record.getRestriction().getRestrictionId();
        int number = Math.toIntExact(record.getRestrictionNumber());
        if (number > lastNumber) {
            lastNumber = number;
            numbersById.putRecord(RecordKey.fromText(restrictionId), Int64Value.of(number));
        } else if (activeNumbers.contains(number)) {
            deactivateRecord(number);
        }
        records.putRecord(RecordKey.fromNumbers(number), record);
        if (record.getIsRemoved()) {
            removedIds.putRecord(RecordKey.fromNumbers(number), StringValue.of(restrictionId));
        } else {
            indexRecord(number, record);
        }
    }

    /** Does nothing for a restriction that is active or removed. */
    void activateRecord(int number) {
        RestrictionRecord record = getRecord(number);
        if (!activeNumbers.contains(number) && !record.getIsRemoved()) {
            indexRecord(number, record);
        }
    }

    @CanIgnoreReturnValue
    RestrictionRecord deactivateRecord(int number) {
        RestrictionRecord record = getRecord(number);
        Restriction restriction = record.getRestriction();
        String restrictionId = restriction.getRestrictionId();
        activeNumbers.remove(number);
        largeRecords.remove(number);
        ends.remove(packPair(encodeEnd(restriction.getEndMillis()), number));
        numbersByEvent.computeIfPresent(restriction.getEventId(), (_, numbers) -> {
            numbers.remove(number);
            return numbers.isEmpty() ? null : numbers;
        });
        restriction.getHomeIdsList().forEach(homeId -> idsByHome.remove(homeId, restrictionId));
        restriction.getDeviceIdsList().forEach(deviceId -> idsByUnenrolledDevice.remove(deviceId, restrictionId));
        if (devicesById.remove(restrictionId) == null) {
            directory
                    .findDevices(restriction.getDeviceIdsList())
                    .forEach((int index) -> singles.remove(packPair(index, number)));
        }
        return record;
    }

    void finishRestore() {
        records.findLastRecord().ifPresent(record -> lastNumber = Math.toIntExact(record.getRestrictionNumber()));
    }

    private void indexRecord(int number, RestrictionRecord record) {
        Restriction restriction = record.getRestriction();
        String restrictionId = restriction.getRestrictionId();
        activeNumbers.add(number);
        if (record.getSerializedSize() > MAX_UNCACHED_BYTES) {
            largeRecords.put(number, record);
        }
        if (restriction.getEndMillis() != 0) {
            ends.add(packPair(encodeEnd(restriction.getEndMillis()), number));
        }
        if (!restriction.getEventId().isEmpty()) {
            numbersByEvent
                    .computeIfAbsent(restriction.getEventId(), _ -> new RoaringBitmap())
                    .add(number);
        }
        restriction.getHomeIdsList().forEach(homeId -> idsByHome.put(homeId, restrictionId));
        directory
                .listUnknownIds(restriction.getDeviceIdsList())
                .forEach(deviceId -> idsByUnenrolledDevice.put(deviceId, restrictionId));
        RoaringBitmap devices = findListedDevices(record);
        if (devices.getCardinality() == 1
                && restriction.getDeviceIdsCount() == 1
                && record.getRetainedDevices().isEmpty()) {
            singles.add(packPair(devices.first(), number));
        } else if (!devices.isEmpty()) {
            devicesById.put(restrictionId, devices);
        }
    }

    /** Returns the named and the retained devices. */
    private RoaringBitmap findListedDevices(RestrictionRecord record) {
        return RoaringBitmap.or(
                directory.findDevices(record.getRestriction().getDeviceIdsList()),
                Bitmaps.decodeBitmap(record.getRetainedDevices()));
    }

    private RestrictionRecord getRecord(int number) {
        return Objects.requireNonNullElseGet(largeRecords.get(number), () -> loadRecord(number));
    }

    private RestrictionRecord loadRecord(int number) {
        return records.getRecord(RecordKey.fromNumbers(number));
    }

    private static int encodeEnd(long endMillis) {
        return Math.clamp(Math.ceilDiv(endMillis, END_UNIT_MILLIS), 0, Integer.MAX_VALUE);
    }

    private static long packPair(int first, int number) {
        return (long) first << Integer.SIZE | number;
    }

    /** Covers a device that has just entered the directory with the restrictions that named it before. */
    void coverNewDevice(int index) {
        if (!idsByUnenrolledDevice.isEmpty()) {
            idsByUnenrolledDevice
                    .removeAll(directory.getDeviceId(index))
                    .forEach(id -> devicesById
                            .computeIfAbsent(id, _ -> new RoaringBitmap())
                            .add(index));
        }
    }

    /** Returns a new bitmap, which is empty for a removed restriction. */
    RoaringBitmap findCoveredDevices(String restrictionId) {
        RestrictionRecord record = findRecord(restrictionId)
                .filter(found -> !found.getIsRemoved())
                .orElse(RestrictionRecord.getDefaultInstance());
        return RoaringBitmap.or(
                directory.findHomeDevices(record.getRestriction().getHomeIdsList()),
                Objects.requireNonNullElseGet(devicesById.get(restrictionId), () -> findListedDevices(record)));
    }

    /** Returns, by directory index, the identifiers of the restrictions that cover each of {@code devices}. */
    SetMultimap<Integer, String> findRestrictionIds(RoaringBitmap devices) {
        SetMultimap<Integer, String> namingIds = TreeMultimap.create();
        devicesById.forEach((restrictionId, covered) -> {
            if (RoaringBitmap.intersects(covered, devices)) {
                RoaringBitmap.and(covered, devices).forEach((int index) -> namingIds.put(index, restrictionId));
            }
        });
        SetMultimap<Integer, String> idsByDevice = LinkedHashMultimap.create();
        for (int index : devices) {
            namingIds.putAll(index, listSingleRestrictionIds(index));
            idsByDevice.putAll(index, namingIds.get(index));
            idsByDevice.putAll(index, new TreeSet<>(idsByHome.get(directory.getHomeId(index))));
        }
        return idsByDevice;
    }

    private List<String> listSingleRestrictionIds(int deviceIndex) {
        return Streams.stream(singles.subSet(packPair(deviceIndex, 0), packPair(deviceIndex + 1, 0))
                        .iterator())
                .map(pair -> getRecord(pair.intValue()).getRestriction().getRestrictionId())
                .toList();
    }

    /** Keeps each device covered by the restrictions of the home that its earlier record names. */
    void retainHomeCoverage(Map<Integer, DeviceRecord> earlierRecords) {
        Map<String, RoaringBitmap> leaversById = new TreeMap<>();
        earlierRecords.forEach((index, earlier) -> {
            if (idsByHome.containsKey(earlier.getHomeId())
                    && !earlier.getHomeId().equals(directory.getHomeId(index))) {
                idsByHome
                        .get(earlier.getHomeId())
                        .forEach(id -> leaversById
                                .computeIfAbsent(id, _ -> new RoaringBitmap())
                                .add(index));
            }
        });
        leaversById.forEach(this::retainDevices);
    }

    /** Takes the devices and homes of {@code uncovered} out of its restriction, and returns what remains. */
    Restriction narrowRecord(Restriction uncovered) {
        RestrictionRecord record = findRecord(uncovered.getRestrictionId()).orElseThrow();
        Restriction whole = record.getRestriction();
        Restriction remaining = whole.toBuilder()
                .clearDeviceIds()
                .addAllDeviceIds(IdLists.subtractIds(whole.getDeviceIdsList(), uncovered.getDeviceIdsList()))
                .clearHomeIds()
                .addAllHomeIds(IdLists.subtractIds(whole.getHomeIdsList(), uncovered.getHomeIdsList()))
                .build();
        RoaringBitmap retained = RoaringBitmap.andNot(
                Bitmaps.decodeBitmap(record.getRetainedDevices()), directory.findDevices(uncovered.getDeviceIdsList()));
        putRecord(record.toBuilder()
                .setRestriction(remaining)
                .setRetainedDevices(Bitmaps.encodeBitmap(retained))
                .mergeNarrowing(uncovered)
                .build());
        return remaining;
    }

    void retainDevices(String restrictionId, RoaringBitmap devices) {
        RestrictionRecord record = findRecord(restrictionId).orElse(null);
        if (record != null && !record.getIsRemoved() && !devices.isEmpty()) {
            RoaringBitmap retained = RoaringBitmap.or(devices, Bitmaps.decodeBitmap(record.getRetainedDevices()));
            putRecord(record.toBuilder()
                    .setRetainedDevices(Bitmaps.encodeBitmap(retained))
                    .build());
        }
    }
}
