package io.gridshed.migration.v4.center;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.gridshed.migration.v4.proto.CenterLogV4.AmendEvent;
import io.gridshed.migration.v4.proto.CenterLogV4.CancelEvents;
import io.gridshed.migration.v4.proto.CenterLogV4.CreateEvent;
import io.gridshed.migration.v4.proto.CenterLogV4.Decision;
import io.gridshed.migration.v4.proto.CenterLogV4.EventDelivered;
import io.gridshed.migration.v4.proto.CenterLogV4.EventRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.RebalanceShares;
import io.gridshed.migration.v4.proto.CenterLogV4.Share;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.region.ReplacedEventIdsV4;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The events, each with its desired state per region and how far that state has been delivered. */
public final class EventTableV4 {
    public static final long MAX_DURATION_MILLIS = Duration.ofDays(7).toMillis();

    /** An amended start up to this far in the past means now. An earlier one is more likely a typing error. */
    private static final long MAX_AMENDED_START_AGE_MILLIS =
            Duration.ofMinutes(1).toMillis();

    /** Cancel-all includes events this long past their hard end, so that an error of the center's clock omits none. */
    private static final long CLOCK_ERROR_MARGIN_MILLIS = Duration.ofHours(1).toMillis();

    private final LinkedHashMap<String, EventRecord> events = new LinkedHashMap<>();
    private final Set<String> undeliveredEventIds = new LinkedHashSet<>();

    EventTableV4() {}

    public Optional<EventRecord> findEvent(String eventId) {
        return Optional.ofNullable(events.get(eventId));
    }

    /** Returns all events, oldest first. */
    public List<EventRecord> listEvents() {
        return List.copyOf(events.values());
    }

    /** Returns the time after which no region curtails, counting the regions that follow an earlier revision. */
    public static long getHardEndMillis(EventRecord event) {
        long newestMillis = computeHardEndMillis(event, event.getCancelMillis());
        return event.getSharesMap().values().stream()
                .mapToLong(share -> {
                    // A region that has refused the newest revision keeps its earlier hard end.
                    boolean hasRefused =
                            share.getAppliedRevision() < share.getDeliveredRevision() && share.getHardEndMillis() != 0;
                    long estimateMillis =
                            hasRefused ? share.getHardEndMillis() : Math.max(share.getHardEndMillis(), newestMillis);
                    // The estimate of a cancel's hard end comes from a center node's clock, which may be wrong.
                    long hardEndMillis =
                            share.getCancelHardEndMillis() == 0 ? estimateMillis : share.getCancelHardEndMillis();
                    return selectEarlierTime(share.getLocalHardEndMillis(), hardEndMillis);
                })
                .max()
                .orElse(newestMillis);
    }

    /** @param knownMillis 0 if unknown */
    private static long selectEarlierTime(long knownMillis, long otherMillis) {
        return knownMillis == 0 ? otherMillis : Math.min(knownMillis, otherMillis);
    }

    /** Returns a bound of the hard end that does not rely on what regions have refused or cancelled. */
    private static long getLatestHardEndMillis(EventRecord event) {
        return event.getSharesMap().values().stream()
                .mapToLong(Share::getHardEndMillis)
                .reduce(computeHardEndMillis(event, event.getCancelMillis()), Math::max);
    }

    /** Returns the end of the restore window of the newest revision, regardless of a cancel. */
    public static long computeScheduledHardEndMillis(EventRecord event) {
        return event.getEndMillis() + event.getRestoreWindowMillis();
    }

    /** Returns the hard end of the newest revision, in a region that got it at {@code deliveryMillis}. */
    private static long computeHardEndMillis(EventRecord event, long deliveryMillis) {
        long hardEndMillis = computeScheduledHardEndMillis(event);
        return event.getIsCancelled()
                ? Math.min(hardEndMillis, deliveryMillis + event.getCancelRampMillis())
                : hardEndMillis;
    }

    public static boolean isUndelivered(Share share) {
        return share.getDeliveredRevision() < share.getRevision();
    }

    /** Returns whether the region accepts no further amend, because the event was cancelled or has ended there. */
    public static boolean isClosed(Share share) {
        return share.getIsCancelledLocally() || share.getAppliedRevision() < share.getDeliveredRevision();
    }

    /** Returns the highest revision that may have commanded a device in the region. Only a later one can be refused. */
    static int getLastAcceptedRevision(Share share) {
        return Math.max(share.getAppliedRevision(), share.getLostCellRevision());
    }

    static List<String> listReplacedIds(EventRecord event) {
        return ReplacedEventIdsV4.listAllIds(event.getReplacedEventIdsList(), event.getOmittedReplacedCount());
    }

    public static EventSpec createSpec(EventRecord event, Share share) {
        return EventSpec.newBuilder()
                .setEventId(event.getEventId())
                .setRevision(share.getRevision())
                .setScope(event.getScope())
                .setTargetWatts(share.getWatts())
                .setTotalTargetWatts(event.getTargetWatts())
                .setStartMillis(event.getStartMillis())
                .setEndMillis(event.getEndMillis())
                .setRestoreWindowMillis(event.getRestoreWindowMillis())
                .setRampInMillis(event.getRampInMillis())
                .setCommandLimitPercent(event.getCommandLimitPercent())
                .setPriority(event.getPriority())
                .addAllReplacedEventIds(event.getReplacedEventIdsList())
                .setOmittedReplacedCount(event.getOmittedReplacedCount())
                .addAllSeriesPeriods(
                        share.hasSeriesPeriods()
                                ? share.getSeriesPeriods().getPeriodsList()
                                : event.getSeriesPeriodsList())
                .setIsCancelled(event.getIsCancelled())
                .setCancelRampMillis(event.getCancelRampMillis())
                .build();
    }

    /** Returns why {@code event} cannot run at {@code nowMillis}, if its times are the reason. */
    public static Optional<String> findTimeError(EventRecord event, long nowMillis) {
        Instant end = Instant.ofEpochMilli(event.getEndMillis());
        if (event.getEndMillis() <= Math.max(nowMillis, event.getStartMillis())) {
            return Optional.of("end=%s must be after the start (%s) and the present time (%s)"
                    .formatted(end, Instant.ofEpochMilli(event.getStartMillis()), Instant.ofEpochMilli(nowMillis)));
        }
        if (event.getEndMillis() - event.getStartMillis() > MAX_DURATION_MILLIS) {
            return Optional.of("end=" + end + " must be at most 7 days after the start");
        }
        return Optional.empty();
    }

    Decision createEvent(CreateEvent request, long nowMillis) {
        Map<String, Double> capacities = new TreeMap<>(request.getCapacityWattsMap());
        EventRecord draft = request.getEvent().toBuilder()
                .setQuotedCapacityWatts(capacities.values().stream().reduce(0.0, Double::sum))
                .build();
        if (events.containsKey(draft.getEventId())) {
            return DecisionsV4.refuseAsConflict("event_id=" + draft.getEventId() + " already exists");
        }
        Optional<String> timeError = findTimeError(draft, nowMillis);
        if (timeError.isPresent()) {
            return DecisionsV4.refuseAsConflict(timeError.get());
        }
        List<String> unreachable = request.getUnreachableRegionsList();
        boolean requiresEveryRegion = draft.getNamedRegionsCount() > 0 || request.getRequiresEveryRegion();
        if (capacities.isEmpty() || (requiresEveryRegion && !unreachable.isEmpty())) {
            return DecisionsV4.refuseAsConflict("Cannot create the event: regions=" + unreachable
                            + " are cut off or have no quorum. Send a new request once they are reachable.")
                    .toBuilder()
                    .addAllRefusedRegions(unreachable)
                    .build();
        }
        List<String> warnings =
                request.hasGuardLimits() ? EventGuardsV4.findWarnings(draft, request.getGuardLimits()) : List.of();
        if (!warnings.isEmpty()) {
            return EventGuardsV4.requireConfirmation(warnings);
        }
        EventRecord.Builder event = draft.toBuilder().setRevision(1).setEventNumber(events.size() + 1L);
        RegionSharesV4.splitTarget(draft.getTargetWatts(), capacities).forEach((region, watts) -> {
            Share.Builder share = Share.newBuilder().setWatts(watts).setRevision(1);
            if (request.containsSeriesPeriods(region)) {
                share.setSeriesPeriods(request.getSeriesPeriodsOrThrow(region));
            }
            event.putShares(region, share.build());
        });
        // The shares are removed after the split, so that no region takes over the part of one that cancelled.
        listReplacedIds(draft).stream()
                .flatMap(replacedId -> findEvent(replacedId).stream())
                .flatMap(replaced ->
                        Maps.filterValues(replaced.getSharesMap(), Share::getIsCancelledLocally).keySet().stream())
                .distinct()
                .filter(capacities::containsKey)
                .forEach(region -> event.removeShares(region).addLeftOutRegions(region));
        if (event.getSharesCount() == 0) {
            return DecisionsV4.refuseAsConflict("regions=%s have cancelled the event that event_id=%s replaces"
                    .formatted(capacities.keySet(), draft.getEventId()));
        }
        return Decision.newBuilder()
                .addEvents(putEvent(event.build()))
                .addAllRefusedRegions(unreachable)
                .build();
    }

    /**
     * @param earliestMillis a time that has passed, even if {@code nowMillis} is from a clock that is ahead
     * @param isReversible false for an entry of format version 1, whose values stay even if every region refuses them
     * @param assignsIncrease false for an entry before format version 4, which never raises a share of 0
     */
    Decision amendEvent(
            AmendEvent request, long nowMillis, long earliestMillis, boolean isReversible, boolean assignsIncrease) {
        EventRecord current = events.get(request.getEventId());
        if (current == null) {
            return DecisionsV4.refuseAsUnknown("event_id", List.of(request.getEventId()));
        }
        Map<String, Share> openShares = Maps.filterValues(current.getSharesMap(), share -> !isClosed(share));
        if (current.getIsCancelled() || current.getEndMillis() <= earliestMillis || openShares.isEmpty()) {
            return DecisionsV4.refuseAsConflict("Cannot amend event_id=%s: it %s"
                    .formatted(
                            request.getEventId(),
                            current.getIsCancelled() ? "is cancelled" : "has ended in every region"));
        }
        EventRecord.Builder event = current.toBuilder().setRevision(current.getRevision() + 1);
        if (request.hasTargetWatts()) {
            event.setTargetWatts(request.getTargetWatts());
        }
        if (request.hasStartMillis() && request.getStartMillis() != current.getStartMillis()) {
            Optional<String> startError = findStartError(current, request.getStartMillis(), nowMillis);
            if (startError.isPresent()) {
                return DecisionsV4.refuseAsConflict(startError.get());
            }
            event.setStartMillis(Math.max(request.getStartMillis(), nowMillis));
        }
        if (request.hasEndMillis()) {
            event.setEndMillis(request.getEndMillis());
        }
        if (request.hasRestoreWindowMillis()) {
            event.setRestoreWindowMillis(request.getRestoreWindowMillis());
        }
        if (request.hasCommandLimitPercent()) {
            event.setCommandLimitPercent(request.getCommandLimitPercent());
        }
        Optional<Decision> refusal = checkAmendment(request, current, event.build(), nowMillis);
        if (refusal.isPresent()) {
            return refusal.get();
        }
        if (isReversible) {
            RefusedAmendsV4.saveValues(current, event);
        }
        computeAmendedShares(current, openShares, event.getTargetWatts(), assignsIncrease)
                .forEach((region, watts) -> reviseShare(current, event, region, watts));
        return Decision.newBuilder().addEvents(putEvent(event.build())).build();
    }

    private static Map<String, Long> computeAmendedShares(
            EventRecord current, Map<String, Share> openShares, long targetWatts, boolean assignsIncrease) {
        // In a replacement, regions that are cut off or have cancelled may have kept the whole target. Scaling would
        // give them the whole increase, so the other regions get it, in equal parts.
        long increaseWatts = targetWatts - current.getTargetWatts();
        Map<String, Share> confirmedShares = Maps.filterValues(openShares, share -> share.getDeliveredRevision() > 0);
        Map<String, Share> recipients = confirmedShares.isEmpty() ? openShares : confirmedShares;
        if (assignsIncrease
                && increaseWatts > 0
                && current.getReplacedEventIdsCount() > 0
                && recipients.values().stream().allMatch(share -> share.getWatts() == 0)) {
            Map<String, Long> shares = new TreeMap<>(Maps.transformValues(openShares, Share::getWatts));
            shares.putAll(RegionSharesV4.splitTarget(increaseWatts, Maps.transformValues(recipients, _ -> 1.0)));
            return shares;
        }
        // Every open share scales by the same factor, so that no region takes over the part of a closed one.
        long openWatts = openShares.values().stream().mapToLong(Share::getWatts).sum();
        long newOpenWatts = Math.round((double) openWatts / current.getTargetWatts() * targetWatts);
        return RegionSharesV4.splitTarget(
                newOpenWatts, Maps.transformValues(openShares, share -> 1.0 * share.getWatts()));
    }

    Decision cancelEvents(CancelEvents request, long nowMillis) {
        List<EventRecord> selected;
        if (request.getEventId().isEmpty()) {
            selected = events.values().stream()
                    .filter(event -> mayStillCurtail(event, nowMillis))
                    .toList();
        } else {
            selected = findEvent(request.getEventId()).stream().toList();
            if (selected.isEmpty()) {
                return DecisionsV4.refuseAsUnknown("event_id", List.of(request.getEventId()));
            }
            if (selected.getFirst().getIsCancelled()) {
                // The operator may not know yet that the event was replaced.
                selected = events.values().stream()
                        .filter(event -> event.getEventId().equals(request.getEventId())
                                || listReplacedIds(event).contains(request.getEventId()))
                        .toList();
            }
        }
        Decision.Builder decision = Decision.newBuilder();
        selected.forEach(event -> decision.addEvents(cancelEvent(event, request.getRampMillis(), nowMillis)));
        return decision.build();
    }

    boolean mayStillCurtail(EventRecord event, long nowMillis) {
        return nowMillis < getLatestHardEndMillis(event) + CLOCK_ERROR_MARGIN_MILLIS
                || undeliveredEventIds.contains(event.getEventId());
    }

    void rebalanceShares(RebalanceShares request) {
        EventRecord current = events.get(request.getEventId());
        if (current == null || current.getRevision() != request.getBaseRevision() || current.getIsCancelled()) {
            return;
        }
        Map<String, Long> changes = Maps.filterEntries(
                request.getShareWattsMap(),
                entry -> current.getSharesOrThrow(entry.getKey()).getWatts() != entry.getValue());
        if (changes.keySet().stream().map(current::getSharesOrThrow).anyMatch(EventTableV4::isClosed)) {
            return;
        }
        EventRecord.Builder event = current.toBuilder().setRevision(current.getRevision() + 1);
        changes.forEach((region, watts) -> reviseShare(current, event, region, watts));
        putEvent(event.build());
    }

    void recordDelivery(EventDelivered delivery, long nowMillis) {
        EventRecord event = events.get(delivery.getEventId());
        if (event == null) {
            return;
        }
        if (delivery.hasCancelRampMillis()) {
            // This bound holds although a later cancel may still be undelivered.
            updateShare(
                    delivery.getEventId(),
                    delivery.getRegion(),
                    share -> share.toBuilder()
                            .setHardEndMillis(
                                    Math.min(share.getHardEndMillis(), nowMillis + delivery.getCancelRampMillis()))
                            .build());
        }
        if (delivery.getCancelHardEndMillis() != 0) {
            updateShare(
                    delivery.getEventId(),
                    delivery.getRegion(),
                    share -> share.toBuilder()
                            .setCancelHardEndMillis(selectEarlierTime(
                                    share.getCancelHardEndMillis(), delivery.getCancelHardEndMillis()))
                            .build());
        }
        // A region follows a cancel even where it accepts no further revision.
        int effectiveRevision =
                event.getIsCancelled() ? delivery.getDeliveredRevision() : delivery.getAppliedRevision();
        updateShare(
                delivery.getEventId(),
                delivery.getRegion(),
                share -> share.toBuilder()
                        .setHardEndMillis(
                                isUndelivered(share) && effectiveRevision >= share.getRevision()
                                        ? Math.min(share.getHardEndMillis(), computeHardEndMillis(event, nowMillis))
                                        : share.getHardEndMillis())
                        .setDeliveredRevision(Math.max(share.getDeliveredRevision(), delivery.getDeliveredRevision()))
                        .setAppliedRevision(Math.max(share.getAppliedRevision(), delivery.getAppliedRevision()))
                        .setIsCancelledLocally(share.getIsCancelledLocally() || delivery.getIsCancelledLocally())
                        .build());
        putEvent(RefusedAmendsV4.revertRefusedAmends(requireNonNull(events.get(delivery.getEventId()))));
    }

    /** @param hardEndMillis the end of the ramp. A later cancel can only bring it forward. */
    void recordLocalCancel(String eventId, String region, long hardEndMillis) {
        updateShare(
                eventId,
                region,
                share -> share.toBuilder()
                        .setIsCancelledLocally(true)
                        .setLocalHardEndMillis(selectEarlierTime(share.getLocalHardEndMillis(), hardEndMillis))
                        .build());
    }

    /** Records the region's share of each event that has not ended as cancelled. */
    void closeShares(String region, long nowMillis) {
        for (EventRecord event : listEvents()) {
            if (!event.getIsCancelled() && nowMillis < event.getEndMillis()) {
                recordLocalCancel(event.getEventId(), region, nowMillis);
            }
        }
    }

    void recordAppliedRevision(String eventId, String region, int revision) {
        updateShare(
                eventId,
                region,
                share -> share.toBuilder()
                        .setAppliedRevision(Math.max(share.getAppliedRevision(), revision))
                        .build());
    }

    /** Records the revisions that the lost cell of {@code region} may have applied. Those of a closed share are known. */
    void recordLostCell(String region) {
        for (EventRecord event : listEvents()) {
            updateShare(
                    event.getEventId(),
                    region,
                    share -> isClosed(share)
                            ? share
                            : share.toBuilder()
                                    .setLostCellRevision(share.getRevision())
                                    .build());
        }
    }

    /** Delivers the unfinished events again, to a rebuilt cell that has lost them. */
    void resetDeliveries(String region, long nowMillis) {
        for (EventRecord event : listEvents()) {
            if (!event.getIsCancelled() && nowMillis < event.getEndMillis()) {
                updateShare(
                        event.getEventId(),
                        region,
                        share -> isClosed(share)
                                ? share
                                : share.toBuilder()
                                        .clearDeliveredRevision()
                                        .clearAppliedRevision()
                                        .build());
            }
        }
    }

    EventRecord putEvent(EventRecord event) {
        events.put(event.getEventId(), event);
        if (event.getSharesMap().values().stream().anyMatch(EventTableV4::isUndelivered)) {
            undeliveredEventIds.add(event.getEventId());
        } else {
            undeliveredEventIds.remove(event.getEventId());
        }
        return event;
    }

    private static Optional<String> findStartError(EventRecord current, long startMillis, long nowMillis) {
        long beginMillis = current.getStartMillis() - current.getRampInMillis();
        if (beginMillis <= nowMillis) {
            return Optional.of("Cannot amend the start of event_id=%s: it began at %s"
                    .formatted(current.getEventId(), Instant.ofEpochMilli(beginMillis)));
        }
        if (startMillis < nowMillis - MAX_AMENDED_START_AGE_MILLIS) {
            return Optional.of("start=%s is before the present time (%s)"
                    .formatted(Instant.ofEpochMilli(startMillis), Instant.ofEpochMilli(nowMillis)));
        }
        return Optional.empty();
    }

    /** Guards only the values that the amend raises, so that reducing a confirmed event needs no confirmation. */
    private static Optional<Decision> checkAmendment(
            AmendEvent request, EventRecord current, EventRecord amended, long nowMillis) {
        Optional<String> timeError = findTimeError(amended, nowMillis);
        if (timeError.isPresent() || !request.hasGuardLimits()) {
            return timeError.map(DecisionsV4::refuseAsConflict);
        }
        List<String> warnings = new ArrayList<>();
        if (amended.getTargetWatts() > current.getTargetWatts()) {
            EventGuardsV4.checkTarget(amended, request.getGuardLimits()).ifPresent(warnings::add);
        }
        if (amended.getEndMillis() - amended.getStartMillis() > current.getEndMillis() - current.getStartMillis()) {
            EventGuardsV4.checkDuration(amended, request.getGuardLimits()).ifPresent(warnings::add);
        }
        return warnings.isEmpty() ? Optional.empty() : Optional.of(EventGuardsV4.requireConfirmation(warnings));
    }

    /** A second cancel changes the event only if it shortens the ramp. */
    EventRecord cancelEvent(EventRecord current, long rampMillis, long nowMillis) {
        if (current.getIsCancelled() && current.getCancelRampMillis() <= rampMillis) {
            return current;
        }
        EventRecord.Builder event = current.toBuilder()
                .setRevision(current.getRevision() + 1)
                .setIsCancelled(true)
                .setCancelMillis(current.getIsCancelled() ? current.getCancelMillis() : nowMillis)
                .setCancelRampMillis(rampMillis);
        current.getSharesMap().forEach((region, share) -> reviseShare(current, event, region, share.getWatts()));
        return putEvent(event.build());
    }

    private static void reviseShare(EventRecord current, EventRecord.Builder event, String region, long watts) {
        Share share = current.getSharesOrThrow(region);
        long hardEndMillis =
                Math.max(share.getHardEndMillis(), computeHardEndMillis(current, current.getCancelMillis()));
        event.putShares(
                region,
                share.toBuilder()
                        .setHardEndMillis(hardEndMillis)
                        .setWatts(watts)
                        .setRevision(event.getRevision())
                        .build());
    }

    private void updateShare(String eventId, String region, UnaryOperator<Share> update) {
        EventRecord event = events.get(eventId);
        if (event != null && event.containsShares(region)) {
            putEvent(event.toBuilder()
                    .putShares(region, update.apply(event.getSharesOrThrow(region)))
                    .build());
        }
    }
}
