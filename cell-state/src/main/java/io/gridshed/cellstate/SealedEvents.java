package io.gridshed.cellstate;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.proto.cell.SealedEventKey;
import io.gridshed.proto.cell.SealedEventPage;
import io.gridshed.proto.cell.SealedTotals;
import io.gridshed.proto.cell.StoredEvent;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The finished events that have left the heap, with indexes by number, time and device. The apply thread writes; any thread reads. */
public final class SealedEvents {
    public static final int MEASURED_STATE_COUNT = 500;
    /** Small events are many, and each has few devices of a page, so they are also indexed by device. Part of the stored format. */
    static final int MAX_SMALL_EVENT_DEVICE_COUNT = 2048;
    /** A query for more devices of one page reads the whole page instead. */
    private static final int MAX_SINGLE_READ_COUNT = 8;

    private final RecordTable<SealedTotals> storedTotals;
    private final RecordTable<SealedEventKey> keysById;
    private final RecordTable<SealedEventKey> keysByEnd;
    private final RecordTable<SealedEventKey> keysBySequence;
    private final RecordTable<StoredEvent> events;
    private final RecordTable<StoredEvent> summaries;
    private final RecordTable<SealedEventPage> largeEventPages;
    private final RecordTable<SealedEventPage> smallEventPages;
    private final RecordTable<SealedEventPage> smallEventDevices;
    private final RecordTable<ControllerState> controllerStates;
    /** The results of concurrent events load each other. A change of an event changes its key. */
    private final Cache<SealedEventKey, CellEvent> loadedEvents =
            CacheBuilder.newBuilder().weakValues().build();

    private volatile SealedTotals totals = SealedTotals.getDefaultInstance();
    private volatile Supplier<List<ControllerState>> measuredStates = Suppliers.memoize(this::loadMeasuredStates);

    SealedEvents(RecordStore store) {
        storedTotals = new RecordTable<>(store, TableId.SEALED_TOTALS, SealedTotals.parser());
        keysById = new RecordTable<>(store, TableId.SEALED_EVENT_KEYS, SealedEventKey.parser());
        keysByEnd = new RecordTable<>(store, TableId.SEALED_EVENTS_BY_END, SealedEventKey.parser());
        keysBySequence = new RecordTable<>(store, TableId.SEALED_EVENTS_BY_SEQUENCE, SealedEventKey.parser());
        events = new RecordTable<>(store, TableId.SEALED_EVENTS, StoredEvent.parser());
        summaries = new RecordTable<>(store, TableId.SEALED_EVENT_SUMMARIES, StoredEvent.parser());
        largeEventPages = new RecordTable<>(store, TableId.SEALED_EVENT_PAGES, SealedEventPage.parser());
        smallEventPages = new RecordTable<>(store, TableId.SMALL_EVENT_PAGES, SealedEventPage.parser());
        smallEventDevices = new RecordTable<>(store, TableId.SMALL_EVENT_DEVICES, SealedEventPage.parser());
        controllerStates = new RecordTable<>(store, TableId.SEALED_CONTROLLER_STATES, ControllerState.parser());
    }

    public static EventWindow getWindow(SealedEventKey key) {
        return new EventWindow(
                key.getRampInStartMillis(),
                key.getWindowStartMillis(),
                key.getWindowEndMillis(),
                key.getRampOutEndMillis());
    }

    public SealedTotals getTotals() {
        return totals;
    }

    public Optional<SealedEventKey> findKey(String eventId) {
        return keysById.findRecord(RecordKey.fromText(eventId));
    }

    /** @param sealSequence from 1 to the event count of {@link #getTotals} */
    public SealedEventKey getKey(long sealSequence) {
        return keysBySequence.getRecord(RecordKey.fromNumbers(sealSequence));
    }

    /** Streams the keys whose times intersect the closed range from {@code startMillis} to {@code endMillis}. */
    public Stream<SealedEventKey> streamKeys(long startMillis, long endMillis) {
        long endKeyMillis = LongMath.saturatedAdd(endMillis, totals.getMaxSpanMillis() + 1);
        return keysByEnd
                .streamAscending(RecordKey.fromNumbers(startMillis), RecordKey.fromNumbers(endKeyMillis))
                .filter(key -> key.getStartMillis() <= endMillis);
    }

    /** Returns the newest {@link #MEASURED_STATE_COUNT} controller states with traces, newest event first. */
    public List<ControllerState> listMeasuredStates() {
        return measuredStates.get();
    }

    public CellEvent loadEvent(SealedEventKey key) {
        CellEvent event = loadedEvents.getIfPresent(key);
        if (event == null) {
            event = loadTrackedEvent(key).event();
            loadedEvents.put(key, event);
        }
        return event;
    }

    TrackedEvent loadTrackedEvent(SealedEventKey key) {
        return EventCodec.decodeEvent(events.getRecord(RecordKey.fromNumbers(key.getEventNumber())));
    }

    /** See {@link EventProjection}. */
    CellEvent loadSummary(long eventNumber) {
        return EventCodec.decodeEvent(summaries.getRecord(RecordKey.fromNumbers(eventNumber)))
                .event();
    }

    /** Returns, by event identifier, one page's memberships in the events that ended at {@code sinceMillis} or later. */
    Map<String, RoaringBitmap> readPage(int pageIndex, long sinceMillis) {
        return collectMemberships(Stream.of(largeEventPages, smallEventPages)
                .flatMap(table -> streamPages(table, pageIndex, sinceMillis)));
    }

    /** Returns at least the memberships of {@link #readPage} that concern {@code members}. */
    private Map<String, RoaringBitmap> readMembers(int pageIndex, RoaringBitmap members, long sinceMillis) {
        return members.cardinalityExceeds(MAX_SINGLE_READ_COUNT)
                ? readPage(pageIndex, sinceMillis)
                : collectMemberships(Stream.concat(
                        streamPages(largeEventPages, pageIndex, sinceMillis),
                        members.stream()
                                .boxed()
                                .flatMap(deviceIndex -> streamPages(smallEventDevices, deviceIndex, sinceMillis))));
    }

    private static Stream<SealedEventPage> streamPages(
            RecordTable<SealedEventPage> table, int index, long sinceMillis) {
        return table.streamAscending(RecordKey.fromNumbers(index, sinceMillis), RecordKey.fromNumbers(index + 1L));
    }

    private static Map<String, RoaringBitmap> collectMemberships(Stream<SealedEventPage> pages) {
        return pages.collect(Collectors.toMap(
                SealedEventPage::getEventId,
                page -> Bitmaps.decodeBitmap(page.getMemberships()),
                (first, second) -> RoaringBitmap.or(first, second),
                LinkedHashMap::new));
    }

    /** See {@link EventHistory#listDeviceEvents}. */
    Stream<CellEvent> projectEvents(RoaringBitmap devices, long sinceMillis) {
        Table<String, Integer, RoaringBitmap> pagesByEventId = TreeBasedTable.create();
        Bitmaps.groupBitmap(devices, deviceIndex -> deviceIndex / EventProjection.PAGE_SIZE)
                .forEach((pageIndex, members) -> readMembers(pageIndex.intValue(), members, sinceMillis)
                        .forEach((eventId, memberships) -> {
                            if (members.stream()
                                    .anyMatch(deviceIndex -> EventProjection.isSelected(memberships, deviceIndex))) {
                                pagesByEventId.put(eventId, pageIndex.intValue(), memberships);
                            }
                        }));
        return pagesByEventId.rowMap().entrySet().stream()
                .flatMap(row -> findKey(row.getKey()).stream()
                        .map(key -> EventProjection.joinPages(loadSummary(key.getEventNumber()), row.getValue())));
    }

    void restoreTotals() {
        totals = storedTotals.findRecord(RecordKey.MIN).orElse(SealedTotals.getDefaultInstance());
    }

    void addEvent(TrackedEvent tracked, long eventNumber, int readingIntervalSeconds) {
        SealedTotals.Builder sums = totals.toBuilder().setEventCount(totals.getEventCount() + 1);
        writeEvent(
                tracked,
                SealedEventKey.newBuilder()
                        .setEventId(tracked.event().getEventId())
                        .setEventNumber(eventNumber)
                        .setSealSequence(sums.getEventCount())
                        .setReadingIntervalSeconds(readingIntervalSeconds),
                sums);
    }

    /** Stores a delayed cancel or measurement, or a reset of region time. None of them makes the event end later. */
    void replaceEvent(SealedEventKey key, TrackedEvent tracked) {
        writeEvent(
                tracked,
                key.toBuilder().setChangeCount(key.getChangeCount() + 1),
                addToTotals(totals.toBuilder(), loadEvent(key), -1));
    }

    private List<ControllerState> loadMeasuredStates() {
        return controllerStates
                .streamDescending(RecordKey.MIN, RecordKey.MAX)
                .limit(MEASURED_STATE_COUNT)
                .toList();
    }

    /** Writes each record before the indexes that name it. */
    private void writeEvent(TrackedEvent tracked, SealedEventKey.Builder identity, SealedTotals.Builder sums) {
        CellEvent event = tracked.event();
        checkState(event.isSealable(), "The sealed event_id=%s has an open phase or period", event.getEventId());
        SealedEventKey key = setTimes(identity, event).build();
        RecordKey number = RecordKey.fromNumbers(key.getEventNumber());
        events.putRecord(number, EventCodec.encodeEvent(tracked));
        summaries.putRecord(
                number,
                EventCodec.encodeEvent(new TrackedEvent(
                        EventProjection.createSummary(event), tracked.schedule(), ImmutableSortedMap.of())));
        if (event.controllerState().getTracesCount() > 0) {
            controllerStates.putRecord(
                    number,
                    event.controllerState().toBuilder()
                            .clearPlan()
                            .clearReboundMeasurements()
                            .build());
            measuredStates = Suppliers.memoize(this::loadMeasuredStates);
        }
        keysById.putRecord(RecordKey.fromText(key.getEventId()), key);
        keysBySequence.putRecord(RecordKey.fromNumbers(key.getSealSequence()), key);
        keysByEnd.putRecord(RecordKey.fromNumbers(key.getEndMillis(), key.getEventNumber()), key);
        writePages(key, event);
        totals = addToTotals(sums, event, 1)
                .setMaxSpanMillis(Math.max(sums.getMaxSpanMillis(), key.getEndMillis() - key.getStartMillis()))
                .build();
        storedTotals.putRecord(RecordKey.MIN, totals);
    }

    @CanIgnoreReturnValue
    private static SealedEventKey.Builder setTimes(SealedEventKey.Builder key, CellEvent event) {
        EventWindow window = EventWindow.computeWindow(event, key.getReadingIntervalSeconds());
        LongSummaryStatistics times = LongStream.concat(
                        LongStream.of(window.rampInStartMillis(), window.rampOutEndMillis()),
                        event.periods().closed().stream()
                                .flatMapToLong(
                                        cohort -> LongStream.of(cohort.getStartMillis(), cohort.getLatestEndMillis())))
                .summaryStatistics();
        if (key.getChangeCount() == 0) {
            // The end is the event's position in two indexes, so it never changes.
            key.setEndMillis(Longs.max(
                    times.getMax(),
                    event.getHardEndMillis(),
                    event.revisions().getLast().timeMillis()));
        }
        // The tombstone of a local cancel has no start. That of a lost event has an empty window, but a planned period.
        long plannedStartMillis = event.getSpec().getStartMillis();
        return key.setStartMillis(
                        plannedStartMillis == 0 ? times.getMin() : Math.min(plannedStartMillis, times.getMin()))
                .setRampInStartMillis(window.rampInStartMillis())
                .setWindowStartMillis(window.startMillis())
                .setWindowEndMillis(window.endMillis())
                .setRampOutEndMillis(window.rampOutEndMillis())
                .setHasSelection(!event.selectedDevices().isEmpty())
                .setHasSteps(event.getSpec().hasPosition());
    }

    @CanIgnoreReturnValue
    private static SealedTotals.Builder addToTotals(SealedTotals.Builder sums, CellEvent event, int sign) {
        long selectedCount = event.selectedDevices().getLongCardinality();
        return sums.setOrderKeySum(sums.getOrderKeySum()
                        + (selectedCount == 0 ? 0 : sign * event.design().getOrderKey()))
                .setUnstartedCount(sums.getUnstartedCount()
                        + sign * (selectedCount - event.periods().devices().getLongCardinality()));
    }

    private void writePages(SealedEventKey key, CellEvent event) {
        boolean isSmall = !event.selectedDevices().cardinalityExceeds(MAX_SMALL_EVENT_DEVICE_COUNT);
        EventProjection.splitIntoPages(event).forEach((pageIndex, memberships) -> {
            putPage(isSmall ? smallEventPages : largeEventPages, pageIndex, key, memberships);
            if (isSmall) {
                Bitmaps.groupBitmap(memberships, membership -> membership % EventProjection.PAGE_SIZE)
                        .forEach((offset, own) -> putPage(
                                smallEventDevices, (long) pageIndex * EventProjection.PAGE_SIZE + offset, key, own));
            }
        });
    }

    private static void putPage(
            RecordTable<SealedEventPage> table, long index, SealedEventKey key, RoaringBitmap memberships) {
        table.putRecord(
                RecordKey.fromNumbers(index, key.getEndMillis(), key.getEventNumber()),
                SealedEventPage.newBuilder()
                        .setEventId(key.getEventId())
                        .setMemberships(Bitmaps.encodeBitmap(memberships))
                        .build());
    }
}
