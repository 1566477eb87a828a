package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The running events that an event replaced without a break. For program limits, they and it are one event.
 *
 * @param limitCohorts the devices that they charged, by duration limit. Each one charged in this region is also under {@link RoundApplierV4#NO_LIMIT}.
 */
record ContinuedEventsV4(Set<String> eventIds, SortedMap<Long, RoaringBitmap> limitCohorts) {
    static final ContinuedEventsV4 NONE = new ContinuedEventsV4(Set.of(), new TreeMap<>());

    /** The center sets a replacement's start by its own clock, and the region the time of the cancel. */
    private static final long MAX_BREAK_MILLIS = Duration.ofMinutes(1).toMillis();

    static ContinuedEventsV4 findContinuedEvents(EventStoreV4 events, EventSpec spec) {
        Set<String> eventIds = new HashSet<>();
        SortedMap<Long, RoaringBitmap> cohorts = new TreeMap<>();
        long startMillis = spec.getStartMillis();
        for (String replacedId : ReplacedEventIdsV4.listAllIds(spec).reversed()) {
            TrackedEventV4 replaced = events.findEvent(replacedId).orElse(null);
            if (replaced == null || !isContinuedAt(replaced.event(), startMillis)) {
                break;
            }
            eventIds.add(replacedId);
            mergeCohorts(
                    replaced.withLimitCohorts(Map.of(RoundApplierV4.NO_LIMIT, replaced.findChargedDevices()))
                            .limitCohorts(),
                    cohorts);
            startMillis = replaced.event().getSpec().getStartMillis();
        }
        return new ContinuedEventsV4(eventIds, cohorts);
    }

    /** Adds what these events charged in the earlier regions of adopted devices. */
    ContinuedEventsV4 withAdoptedCharges(AdoptedChargeStoreV4 adoptedCharges) {
        SortedMap<Long, RoaringBitmap> cohorts = new TreeMap<>(limitCohorts);
        eventIds.forEach(eventId -> mergeCohorts(adoptedCharges.getLimitCohorts(eventId), cohorts));
        return new ContinuedEventsV4(eventIds, cohorts);
    }

    private static void mergeCohorts(Map<Long, RoaringBitmap> source, Map<Long, RoaringBitmap> destination) {
        source.forEach((limitEndMillis, devices) ->
                destination.merge(limitEndMillis, devices, (first, second) -> RoaringBitmap.or(first, second)));
    }

    RoaringBitmap findChargedDevices() {
        return RoaringBitmap.or(limitCohorts.values().iterator());
    }

    private static boolean isContinuedAt(RegionEventV4 replaced, long startMillis) {
        EventSpec spec = replaced.getSpec();
        long cancelMillis = replaced.getCancelMillis();
        return spec.getIsCancelled()
                && spec.getCancelRampMillis() == 0
                && spec.getStartMillis() <= cancelMillis
                && cancelMillis < spec.getEndMillis()
                && startMillis <= cancelMillis + MAX_BREAK_MILLIS;
    }
}
