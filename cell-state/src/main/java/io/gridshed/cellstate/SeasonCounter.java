package io.gridshed.cellstate;

import com.google.common.collect.Sets;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.format.Bitmaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * The only writer of {@link DeviceField#SEASON_EVENT_COUNT}: the number of occurrences of events, in any region, of which a
 * device has a period in its program's season.
 */
record SeasonCounter(DeviceTable devices, EventStore events, ImportedPeriods imported) {
    /** Derives the counts of {@code members} anew, for a season from {@code startMillis}. */
    void recountEvents(RoaringBitmap members, long startMillis) {
        var counts = new Int2IntOpenHashMap();
        Consumer<RoaringBitmap> countDevices =
                counted -> counted.forEach((int deviceIndex) -> counts.addTo(deviceIndex, 1));
        // A sealed event has only closed periods, so an enrollment reads none.
        RoaringBitmap curtailed =
                Bitmaps.filterBitmap(members, deviceIndex -> devices.getLastCurtailmentEndMillis(deviceIndex) != 0);
        for (CellEvent event : events.getHistory().listDeviceEvents(curtailed, startMillis)) {
            if (RoaringBitmap.intersects(members, event.periods().devices())) {
                event.periods()
                        .groupByOccurrence()
                        .values()
                        .forEach(occurrence ->
                                countDevices.accept(findCountedDevices(occurrence, members, startMillis)));
            }
        }
        imported.forEachCohort((end, cohort) -> {
            if (1000 * end.endSeconds() >= startMillis) {
                countDevices.accept(RoaringBitmap.and(cohort, members));
            }
        });
        members.forEach((int deviceIndex) ->
                devices.setValue(DeviceField.SEASON_EVENT_COUNT, deviceIndex, counts.get(deviceIndex)));
    }

    /** Gives the result of {@link #recountEvents} after a change of one event's periods, without visiting the other events. */
    void updateCounts(EventPeriods before, EventPeriods after, RoaringBitmap members, long startMillis) {
        Map<Long, List<PeriodCohort>> earlier = before.groupByOccurrence();
        Map<Long, List<PeriodCohort>> later = after.groupByOccurrence();
        for (long occurrence : Sets.union(earlier.keySet(), later.keySet())) {
            RoaringBitmap previous =
                    findCountedDevices(earlier.getOrDefault(occurrence, List.of()), members, startMillis);
            RoaringBitmap next = findCountedDevices(later.getOrDefault(occurrence, List.of()), members, startMillis);
            devices.changeSeasonEventCounts(RoaringBitmap.andNot(next, previous), 1);
            devices.changeSeasonEventCounts(RoaringBitmap.andNot(previous, next), -1);
        }
    }

    private RoaringBitmap findCountedDevices(List<PeriodCohort> occurrence, RoaringBitmap members, long startMillis) {
        RoaringBitmap counted = RoaringBitmap.or(occurrence.stream()
                .filter(cohort -> RoaringBitmap.intersects(cohort.devices(), members))
                .map(cohort -> cohort.findDevicesSince(startMillis, members))
                .iterator());
        return counted.isEmpty() ? counted : imported.removeImportedDevices(occurrence, counted);
    }
}
