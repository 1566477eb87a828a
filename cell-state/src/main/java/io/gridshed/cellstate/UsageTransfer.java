package io.gridshed.cellstate;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.cellstate.ImportedPeriods.EventEnd;
import io.gridshed.proto.cell.EventDates;
import io.gridshed.proto.cell.TransferRecord;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Passes the ends of devices' curtailment periods from one region to the next, in their transfer records. */
record UsageTransfer(CellData data) {
    /** A record has every event of the device's season, and earlier ones up to this total, for a corrected season start. */
    private static final int MIN_EVENT_COUNT = 64;

    /** Returns a record with only the usage fields for each of {@code leaving}, which must have been released. */
    Map<Integer, TransferRecord> exportUsage(RoaringBitmap leaving) {
        ListMultimap<Integer, EventEnd> endsByDevice = collectEnds(leaving);
        Int2LongMap lastEndsMillis = data.periods.getLastEndsMillis(leaving);
        Map<Integer, TransferRecord> records = new HashMap<>();
        leaving.forEach((int deviceIndex) -> {
            int eventCount = data.registry.getSeasonEventCount(deviceIndex);
            var dates = EventDates.newBuilder();
            endsByDevice.get(deviceIndex).stream()
                    .sorted(Comparator.comparingLong(EventEnd::endSeconds).reversed())
                    .limit(Math.max(MIN_EVENT_COUNT, eventCount))
                    .forEach(end -> dates.addEventIdHashes(end.eventIdHash()).addEndSeconds((int) end.endSeconds()));
            records.put(
                    deviceIndex,
                    TransferRecord.newBuilder()
                            .setEventDates(dates)
                            .setSeasonEventCount(eventCount)
                            .setLastCurtailmentEndMillis(lastEndsMillis.get(deviceIndex))
                            .build());
        });
        return records;
    }

    /** Call it once the devices have their programs. */
    void importUsage(Map<Integer, TransferRecord> recordsByDeviceIndex) {
        Map<EventEnd, RoaringBitmap> cohorts = new HashMap<>();
        var adopted = new RoaringBitmap();
        recordsByDeviceIndex.forEach((deviceIndex, record) -> {
            adopted.add(deviceIndex.intValue());
            data.devices.recordCurtailmentEnd(deviceIndex, record.getLastCurtailmentEndMillis());
            listEnds(record)
                    .forEach(end -> cohorts.computeIfAbsent(end, _ -> new RoaringBitmap())
                            .add(deviceIndex.intValue()));
        });
        cohorts.forEach(data.importedPeriods::addCohort);
        data.programs.recountMembers(adopted);
    }

    private ListMultimap<Integer, EventEnd> collectEnds(RoaringBitmap members) {
        ListMultimap<Integer, EventEnd> endsByDevice = ArrayListMultimap.create();
        data.importedPeriods.forEachCohort((end, cohort) ->
                RoaringBitmap.and(cohort, members).forEach((int deviceIndex) -> endsByDevice.put(deviceIndex, end)));
        for (CellEvent event : data.events.getHistory().listDeviceEvents(members, 0)) {
            if (!RoaringBitmap.intersects(members, event.periods().devices())) {
                continue;
            }
            int hash = ImportedPeriods.hashEventId(event.getEventId());
            for (List<PeriodCohort> occurrence :
                    event.periods().groupByOccurrence().values()) {
                PeriodCohort.findLastEndsMillis(
                                occurrence, data.importedPeriods.removeImportedDevices(occurrence, members))
                        .forEach((deviceIndex, endMillis) ->
                                endsByDevice.put(deviceIndex, new EventEnd(hash, Math.ceilDiv(endMillis, 1000))));
            }
        }
        return endsByDevice;
    }

    /** The events of a record without dates are taken to have ended with its last curtailment. */
    private static List<EventEnd> listEnds(TransferRecord record) {
        if (!record.hasEventDates()) {
            return IntStream.range(0, record.getSeasonEventCount())
                    .mapToObj(index -> new EventEnd(index, Math.ceilDiv(record.getLastCurtailmentEndMillis(), 1000)))
                    .toList();
        }
        EventDates dates = record.getEventDates();
        return IntStream.range(0, dates.getEventIdHashesCount())
                .mapToObj(index ->
                        new EventEnd(dates.getEventIdHashes(index), Integer.toUnsignedLong(dates.getEndSeconds(index))))
                .toList();
    }
}
