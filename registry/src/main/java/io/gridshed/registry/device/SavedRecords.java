package io.gridshed.registry.device;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.SavedEvent;
import io.gridshed.proto.cell.SavedRecord;
import io.gridshed.proto.cell.SavedRecordPage;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * By event, the result fields that format version 5 saved at a device's first change. Only that version's entries and snapshots add
 * to them. A record that many events share is stored once, and the stored bytes do not depend on the order of the additions. The
 * apply thread writes; any thread reads.
 */
public final class SavedRecords {
    /** Part of the stored format. */
    private static final int PAGE_SIZE = 64;

    private final RecordTable<SavedRecordPage> pages;
    private final RecordTable<StringValue> eventIds;
    private final Set<String> storedEventIds = new HashSet<>();

    /** The page that is being changed: by event, the record at each offset. */
    private final SortedMap<String, @Nullable DeviceRecord[]> openPage = new TreeMap<>();

    private int openFirstIndex;

    SavedRecords(RecordStore store) {
        pages = new RecordTable<>(store, TableId.SAVED_RECORD_PAGES, SavedRecordPage.parser());
        eventIds = new RecordTable<>(store, TableId.SAVED_RECORD_EVENTS, StringValue.parser());
    }

    /** Keeps the first record of an event and device. Call {@link #flushPage} after the last one. */
    public void addRecord(String eventId, int deviceIndex, DeviceRecord record) {
        int firstIndex = deviceIndex / PAGE_SIZE * PAGE_SIZE;
        if (openPage.isEmpty() || firstIndex != openFirstIndex) {
            flushPage();
            openFirstIndex = firstIndex;
            pages.findRecord(RecordKey.fromNumbers(firstIndex)).ifPresent(this::decodePage);
        }
        if (storedEventIds.add(eventId)) {
            eventIds.putRecord(RecordKey.fromText(eventId), StringValue.of(eventId));
        }
        @Nullable DeviceRecord[] records = openPage.computeIfAbsent(eventId, _ -> new DeviceRecord[PAGE_SIZE]);
        if (records[deviceIndex - firstIndex] == null) {
            records[deviceIndex - firstIndex] = record;
        }
    }

    public void flushPage() {
        if (!openPage.isEmpty()) {
            pages.putRecord(RecordKey.fromNumbers(openFirstIndex), encodePage());
            openPage.clear();
        }
    }

    public void removeEvents(Predicate<String> eventIdFilter) {
        Set<String> removedIds = eventIds.streamAscending(RecordKey.MIN, RecordKey.MAX)
                .map(StringValue::getValue)
                .filter(eventIdFilter)
                .collect(Collectors.toSet());
        if (removedIds.isEmpty()) {
            return;
        }
        flushPage();
        pages.streamAscending(RecordKey.MIN, RecordKey.MAX).forEachOrdered(page -> {
            if (page.getEventsList().stream().anyMatch(event -> removedIds.contains(event.getEventId()))) {
                decodePage(page);
                openPage.keySet().removeAll(removedIds);
                if (openPage.isEmpty()) {
                    pages.deleteRecord(RecordKey.fromNumbers(openFirstIndex));
                }
                flushPage();
            }
        });
        removedIds.forEach(eventId -> eventIds.deleteRecord(RecordKey.fromText(eventId)));
        storedEventIds.removeAll(removedIds);
    }

    /** Returns, by device index, at least the event's records from {@code firstDeviceIndex} up to {@code endDeviceIndex}. */
    Int2ObjectMap<DeviceRecord> readRecords(String eventId, int firstDeviceIndex, int endDeviceIndex) {
        Int2ObjectMap<DeviceRecord> records = new Int2ObjectOpenHashMap<>();
        if (eventIds.findRecord(RecordKey.fromText(eventId)).isPresent()) {
            pages.streamAscending(
                            RecordKey.fromNumbers(firstDeviceIndex - firstDeviceIndex % PAGE_SIZE),
                            RecordKey.fromNumbers(endDeviceIndex))
                    .forEach(page -> page.getEventsList().stream()
                            .filter(event -> event.getEventId().equals(eventId))
                            .flatMap(event -> listRecords(page, event).stream())
                            .forEach(saved ->
                                    records.put(page.getFirstDeviceIndex() + saved.getOffset(), saved.getDevice())));
        }
        return records;
    }

    private static List<SavedRecord> listRecords(SavedRecordPage page, SavedEvent event) {
        return BitSet.valueOf(event.getRecordIndexes().asReadOnlyByteBuffer()).stream()
                .mapToObj(page::getRecords)
                .toList();
    }

    private void decodePage(SavedRecordPage page) {
        openFirstIndex = page.getFirstDeviceIndex();
        for (SavedEvent event : page.getEventsList()) {
            var records = new DeviceRecord[PAGE_SIZE];
            listRecords(page, event).forEach(saved -> records[saved.getOffset()] = saved.getDevice());
            openPage.put(event.getEventId(), records);
        }
    }

    private SavedRecordPage encodePage() {
        SavedRecordPage.Builder page = SavedRecordPage.newBuilder().setFirstDeviceIndex(openFirstIndex);
        List<Map.Entry<String, @Nullable DeviceRecord[]>> events = List.copyOf(openPage.entrySet());
        List<BitSet> recordIndexes = events.stream().map(_ -> new BitSet()).toList();
        for (int offset = 0; offset < PAGE_SIZE; offset++) {
            int firstRecordIndex = page.getRecordsCount();
            List<DeviceRecord> distinctRecords = new ArrayList<>();
            for (int eventIndex = 0; eventIndex < events.size(); eventIndex++) {
                DeviceRecord record = events.get(eventIndex).getValue()[offset];
                if (record != null) {
                    if (!distinctRecords.contains(record)) {
                        distinctRecords.add(record);
                        page.addRecords(
                                SavedRecord.newBuilder().setOffset(offset).setDevice(record));
                    }
                    recordIndexes.get(eventIndex).set(firstRecordIndex + distinctRecords.indexOf(record));
                }
            }
        }
        for (int eventIndex = 0; eventIndex < events.size(); eventIndex++) {
            page.addEvents(SavedEvent.newBuilder()
                    .setEventId(events.get(eventIndex).getKey())
                    .setRecordIndexes(
                            ByteString.copyFrom(recordIndexes.get(eventIndex).toByteArray())));
        }
        return page.build();
    }
}
