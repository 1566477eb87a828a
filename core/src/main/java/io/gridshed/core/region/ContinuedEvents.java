package io.gridshed.core.region;

import io.gridshed.core.region.proto.EventSpec;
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
 * @param limitCohorts the devices that they charged, by duration limit. Each one charged in this region is also under {@link RoundApplier#NO_LIMIT}.
 */
record ContinuedEvents(Set<String> eventIds, SortedMap<Long, RoaringBitmap> limitCohorts) {

    /** The center sets a replacement's start by its own clock, and the region the time of the cancel. */
    private static final long MAX_BREAK_MILLIS = Duration.ofMinutes(1).toMillis();

    static ContinuedEvents findContinuedEvents(EventStore events, EventSpec spec) {
        Set<String> eventIds = new HashSet<>();
        SortedMap<Long, RoaringBitmap> cohorts = new TreeMap<>();
        long startMillis = spec.getStartMillis();
        for (String replacedId : ReplacedEventIds.listAllIds(spec).reversed()) {
            TrackedEvent replaced = events.findEvent(replacedId).orElse(null);
            if (replaced == null || !isContinuedAt(replaced.event(), startMillis)) {
                break;
            }
            eventIds.add(replacedId);
            mergeCohorts(
                    replaced.withLimitCohorts(Map.of(RoundApplier.NO_LIMIT, replaced.findChargedDevices()))
                            .limitCohorts(),
                    cohorts);
            startMillis = replaced.event().getSpec().getStartMillis();
        }
        return new ContinuedEvents(eventIds, cohorts);
    }

    /** Adds what these events charged in the earlier regions of adopted devices. */
    ContinuedEvents withAdoptedCharges(AdoptedChargeStore adoptedCharges) {
        SortedMap<Long, RoaringBitmap> cohorts = new TreeMap<>(limitCohorts);
        eventIds.forEach(eventId -> mergeCohorts(adoptedCharges.getLimitCohorts(eventId), cohorts));
        return new ContinuedEvents(eventIds, cohorts);
    }

    private static void mergeCohorts(Map<Long, RoaringBitmap> source, Map<Long, RoaringBitmap> destination) {
        source.forEach((limitEndMillis, devices) ->
                destination.merge(limitEndMillis, devices, (first, second) -> RoaringBitmap.or(first, second)));
    }

    RoaringBitmap findChargedDevices() {
        return RoaringBitmap.or(limitCohorts.values().iterator());
    }

    private static boolean isContinuedAt(RegionEvent replaced, long startMillis) {
        EventSpec spec = replaced.getSpec();
        long cancelMillis = replaced.getCancelMillis();
        return spec.getIsCancelled()
                && spec.getCancelRampMillis() == 0
                && spec.getStartMillis() <= cancelMillis
                && cancelMillis < spec.getEndMillis()
                && startMillis <= cancelMillis + MAX_BREAK_MILLIS;
    }
}
