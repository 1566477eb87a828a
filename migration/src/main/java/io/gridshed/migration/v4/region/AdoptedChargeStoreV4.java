package io.gridshed.migration.v4.region;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.proto.RegionModelV4.EventCharge;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.AdoptedCharges;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.LimitCohort;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.WaivableCharge;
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
final class AdoptedChargeStoreV4 {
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
                .forEach(
                        cohort -> cohorts.put(cohort.getLimitEndMillis(), BitmapsV4.decodeBitmap(cohort.getDevices())));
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
            SortedMap<Integer, EventCharge> waivable = getWaivableCharges(eventId);
            chargesByDevice.forEach((deviceIndex, charges) -> {
                waivable.remove(deviceIndex);
                charges.stream()
                        .filter(charge -> charge.getEventId().equals(eventId))
                        .forEach(charge -> waivable.put(deviceIndex, charge));
            });
            waivable.values().removeIf(charge -> charge.getBeginMillis() <= timeMillis);
            updated.put(eventId, encodeCharges(eventId, timeMillis, cohorts, waivable));
        });
        chargesByEventId = ImmutableSortedMap.copyOfSorted(updated);
    }

    /** Returns a new map of the charges with a {@code begin_millis}, by device index. */
    SortedMap<Integer, EventCharge> getWaivableCharges(String eventId) {
        var charges = new TreeMap<Integer, EventCharge>();
        chargesByEventId
                .getOrDefault(eventId, AdoptedCharges.getDefaultInstance())
                .getWaivableChargesList()
                .forEach(waivable -> charges.put(waivable.getDeviceIndex(), waivable.getCharge()));
        return charges;
    }

    void removeCharges(String eventId, RoaringBitmap devices) {
        var updated = new TreeMap<String, AdoptedCharges>(chargesByEventId);
        updated.computeIfPresent(
                eventId,
                (_, stored) -> encodeCharges(
                        eventId,
                        stored.getAdoptionMillis(),
                        Maps.transformValues(getLimitCohorts(eventId), cohort -> RoaringBitmap.andNot(cohort, devices)),
                        Maps.filterKeys(getWaivableCharges(eventId), deviceIndex -> !devices.contains(deviceIndex))));
        chargesByEventId = ImmutableSortedMap.copyOfSorted(updated);
    }

    private static AdoptedCharges encodeCharges(
            String eventId,
            long adoptionMillis,
            SortedMap<Long, RoaringBitmap> cohorts,
            SortedMap<Integer, EventCharge> waivable) {
        var stored = AdoptedCharges.newBuilder().setEventId(eventId).setAdoptionMillis(adoptionMillis);
        cohorts.forEach((limitEndMillis, devices) -> stored.addCohorts(LimitCohort.newBuilder()
                .setLimitEndMillis(limitEndMillis)
                .setDevices(BitmapsV4.encodeBitmap(devices))));
        waivable.forEach((deviceIndex, charge) -> stored.addWaivableCharges(
                WaivableCharge.newBuilder().setDeviceIndex(deviceIndex).setCharge(charge)));
        return stored.build();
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
