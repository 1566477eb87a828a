package io.gridshed.core.region;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.AdoptedCharges;
import io.gridshed.core.region.proto.EventCharge;
import io.gridshed.core.region.proto.LimitCohort;
import io.gridshed.core.region.proto.SnapshotPart;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * What events had used of the program limits of adopted devices in their earlier regions. It is kept apart from the
 * events, because an adoption can arrive before its event does. The apply thread writes; any thread reads.
 */
final class AdoptedChargeStore {
    /** Twice the length of the longest event. */
    private static final Duration RETENTION = Duration.ofDays(14);

    private volatile ImmutableMap<String, AdoptedCharges> chargesByEventId = ImmutableMap.of();

    Set<String> getEventIds() {
        return chargesByEventId.keySet();
    }

    /** Returns a new map of the devices that the event has charged, by the time at which they reach their duration limit. */
    SortedMap<Long, RoaringBitmap> getLimitCohorts(String eventId) {
        var cohorts = new TreeMap<Long, RoaringBitmap>();
        chargesByEventId
                .getOrDefault(eventId, AdoptedCharges.getDefaultInstance())
                .getCohortsList()
                .forEach(cohort -> cohorts.put(cohort.getLimitEndMillis(), Bitmaps.decodeBitmap(cohort.getDevices())));
        return cohorts;
    }

    /** Returns a new bitmap of the devices that the event has charged. */
    RoaringBitmap findChargedDevices(String eventId) {
        return RoaringBitmap.or(getLimitCohorts(eventId).values().iterator());
    }

    /** Adds the charges of an adoption at {@code timeMillis}, and discards those past their retention. */
    void addCharges(Map<Integer, List<EventCharge>> chargesByDevice, long timeMillis) {
        Map<String, SortedMap<Long, RoaringBitmap>> cohortsByEventId = new HashMap<>();
        chargesByDevice.forEach((deviceIndex, charges) -> charges.forEach(charge -> cohortsByEventId
                .computeIfAbsent(charge.getEventId(), this::getLimitCohorts)
                .computeIfAbsent(charge.getLimitEndMillis(), _ -> new RoaringBitmap())
                .add(deviceIndex.intValue())));
        var updated = new TreeMap<String, AdoptedCharges>(Maps.filterValues(
                chargesByEventId, stored -> timeMillis - stored.getAdoptionMillis() < RETENTION.toMillis()));
        cohortsByEventId.forEach((eventId, cohorts) -> {
            var stored = AdoptedCharges.newBuilder().setEventId(eventId).setAdoptionMillis(timeMillis);
            cohorts.forEach((limitEndMillis, devices) -> stored.addCohorts(LimitCohort.newBuilder()
                    .setLimitEndMillis(limitEndMillis)
                    .setDevices(Bitmaps.encodeBitmap(devices))));
            updated.put(eventId, stored.build());
        });
        chargesByEventId = ImmutableSortedMap.copyOfSorted(updated);
    }

    void restoreCharges(AdoptedCharges stored) {
        chargesByEventId = ImmutableSortedMap.<String, AdoptedCharges>naturalOrder()
                .putAll(chargesByEventId)
                .put(stored.getEventId(), stored)
                .buildOrThrow();
    }

    Stream<SnapshotPart> captureParts() {
        return chargesByEventId.values().stream()
                .map(stored ->
                        SnapshotPart.newBuilder().setAdoptedCharges(stored).build());
    }
}
