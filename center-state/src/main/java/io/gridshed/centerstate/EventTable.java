package io.gridshed.centerstate;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FeederFractions;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventDelivered;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.RebalanceShares;
import io.gridshed.proto.center.Share;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.store.RecordStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The events, each with its desired state per region and how far that state has been delivered. */
public final class EventTable {
    public static final long MAX_DURATION_MILLIS = Duration.ofDays(7).toMillis();

    /** Cancel-all includes an event this long past its hard end if a region, whose clock may differ, has not reported its finish. */
    private static final long CLOCK_ERROR_MARGIN_MILLIS = Duration.ofHours(1).toMillis();

    private final StateVersion version;
    private final EventRecords events;
    private final Set<String> undeliveredEventIds = new LinkedHashSet<>();
    private final Set<String> unfinishedEventIds = new LinkedHashSet<>();

    /** An event state that {@code region} has yet to confirm. */
    public record Delivery(String region, EventSpec spec) {}

    EventTable(RecordStore store, StateVersion version) {
        this.version = version;
        events = new EventRecords(store);
    }

    public Optional<EventRecord> findEvent(String eventId) {
        return events.findEvent(eventId);
    }

    /** Returns up to {@code maxCount} events whose numbers are below {@code beforeNumber}, newest first. */
    public List<EventRecord> listNewestEvents(long beforeNumber, int maxCount) {
        return events.listNewestEvents(beforeNumber, maxCount);
    }

    /** Returns the events that are undelivered or not {@linkplain #isFinal final}. Only these are in the heap. */
    public List<EventRecord> listUnsealedEvents() {
        return events.listUnsealedEvents();
    }

    /** Returns the unsealed events, and those whose end or hard end is at least {@code timeMillis}. */
    public List<String> listEventIdsSince(long timeMillis) {
        return events.listEventIdsSince(timeMillis);
    }

    /** Returns the events of {@link #listEventIdsSince}, oldest first. */
    List<EventRecord> listEventsSince(long timeMillis) {
        return listEventIdsSince(timeMillis).stream()
                .map(this::getEvent)
                .sorted(Comparator.comparingLong(EventRecord::getEventNumber))
                .toList();
    }

    boolean isVersion5() {
        return version.isVersion5();
    }

    boolean isAtLeastVersion7() {
        return version.isAtLeastVersion7();
    }

    long getNextEventNumber() {
        return events.getLastNumber() + 1;
    }

    void finishRestore() {
        events.finishRestore();
    }

    private EventRecord getEvent(String eventId) {
        return findEvent(eventId).orElseThrow();
    }

    public List<Delivery> listDeliveries() {
        List<Delivery> deliveries = new ArrayList<>();
        for (String eventId : undeliveredEventIds) {
            EventRecord event = getEvent(eventId);
            event.getSharesMap().forEach((region, share) -> {
                if (isUndelivered(share)) {
                    deliveries.add(new Delivery(region, createSpec(event, region, share)));
                }
            });
        }
        return deliveries;
    }

    public List<String> listUndeliveredEventIds(String region) {
        return undeliveredEventIds.stream()
                .filter(eventId ->
                        isUndelivered(getEvent(eventId).getSharesOrDefault(region, Share.getDefaultInstance())))
                .toList();
    }

    /** Returns the time after which no region curtails, counting the regions that follow an earlier revision. */
    public static long getHardEndMillis(EventRecord event) {
        return event.getSharesMap().values().stream()
                .mapToLong(share -> getHardEndMillis(event, share))
                .max()
                .orElseGet(() -> computeHardEndMillis(event, event.getCancelMillis()));
    }

    /** Returns the time after which the region of {@code share} does not curtail. */
    static long getHardEndMillis(EventRecord event, Share share) {
        long newestMillis = computeHardEndMillis(event, event.getCancelMillis());
        // A region that has refused the newest revision keeps its earlier hard end.
        boolean hasRefused = share.getAppliedRevision() < share.getDeliveredRevision() && share.getHardEndMillis() != 0;
        long estimateMillis = hasRefused ? share.getHardEndMillis() : Math.max(share.getHardEndMillis(), newestMillis);
        if (event.getIsCancelled()) {
            // A region that had finished the event gets no cancel, so it confirms no hard end.
            estimateMillis = selectEarlierTime(share.getFinishMillis(), estimateMillis);
        }
        // The estimate of a cancel's hard end comes from a center node's clock, which may be wrong.
        long hardEndMillis = share.getCancelHardEndMillis() == 0 ? estimateMillis : share.getCancelHardEndMillis();
        return selectEarlierTime(share.getLocalHardEndMillis(), hardEndMillis);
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

    /** Returns whether every region has cancelled the event at its own API. */
    public static boolean isCancelledInEveryRegion(EventRecord event) {
        return event.getSharesMap().values().stream().allMatch(Share::getIsCancelledLocally);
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

    /** Returns whether every region has finished the event. No request can then make it command a device. */
    public static boolean isFinal(EventRecord event) {
        return event.getSharesMap().values().stream().allMatch(Share::getIsFinished);
    }

    /** Returns the events that {@code region} has confirmed, and is not known to have finished. */
    public List<String> listUnfinishedEventIds(String region) {
        return unfinishedEventIds.stream()
                .filter(eventId -> {
                    Share share = getEvent(eventId).getSharesMap().get(region);
                    return share != null && !share.getIsFinished() && !isUndelivered(share);
                })
                .toList();
    }

    public static EventSpec createSpec(EventRecord event, String region, Share share) {
        EventSpec.Builder spec = EventSpec.newBuilder()
                .setEventId(event.getEventId())
                .setRevision(share.getRevision())
                .setScope(event.getScope())
                .setTargetWatts(DeferredIncreases.getGrantedWatts(event, share))
                .setTotalTargetWatts(event.getTargetWatts())
                .setStartMillis(event.getStartMillis())
                .setEndMillis(event.getEndMillis())
                .setRestoreWindowMillis(event.getRestoreWindowMillis())
                .setRampInMillis(event.getRampInMillis())
                .setCommandLimitPercent(event.getCommandLimitPercent())
                .setPriority(event.getPriority())
                .addAllSteps(event.getStepsList())
                .setIsOutOfScope(share.getIsOutOfScope())
                .setConfirmedMillis(event.getRevisedMillis())
                .setIsCancelled(event.getIsCancelled())
                .setCancelRampMillis(event.getCancelRampMillis())
                .setIsCancelRampLimited(event.getIsCancelled() && !event.getIsCancelImmediate())
                .setRampShareWattsPerMinute(event.getRampShareWattsPerMinuteOrDefault(region, 0))
                .setPrecoolMillis(event.getPrecoolMillis());
        if (event.containsFeederFractions(region)) {
            spec.setFeederFractions(event.getFeederFractionsOrThrow(region));
        }
        if (event.hasReturnLimits()) {
            spec.setReturnLimits(event.getReturnLimits());
        }
        return (event.hasActions() ? spec.setActions(event.getActions()) : spec).build();
    }

    /** Returns why {@code event} cannot run at {@code nowMillis}, if its times are the reason. */
    public static Optional<String> findTimeError(EventRecord event, long nowMillis) {
        Instant end = Instant.ofEpochMilli(event.getEndMillis());
        if (event.getEndMillis() <= Math.max(nowMillis, event.getStartMillis())) {
            return Optional.of("end=%s must be after the start (%s) and the present time (%s)"
                    .formatted(end, Instant.ofEpochMilli(event.getStartMillis()), Instant.ofEpochMilli(nowMillis)));
        }
        if (event.getTargetWatts() == 0) {
            return Optional.of("Every step above 0 MW ends before the present time (%s)"
                    .formatted(Instant.ofEpochMilli(nowMillis)));
        }
        return findDurationError(event);
    }

    static Optional<String> findDurationError(EventRecord event) {
        return event.getEndMillis() - event.getStartMillis() > MAX_DURATION_MILLIS
                ? Optional.of(
                        "end=" + Instant.ofEpochMilli(event.getEndMillis()) + " must be at most 7 days after the start")
                : Optional.empty();
    }

    Decision createEvent(CreateEvent request, long nowMillis, long earliestMillis, ApprovalTable.Gate gate) {
        Map<String, Double> capacities = new TreeMap<>(request.getCapacityWattsMap());
        EventRecord draft = request.getEvent().toBuilder()
                .setQuotedCapacityWatts(capacities.values().stream().reduce(0.0, Double::sum))
                .build();
        if (findEvent(draft.getEventId()).isPresent()) {
            return Decisions.refuseAsConflict("event_id=" + draft.getEventId() + " already exists");
        }
        Optional<String> timeError = findTimeError(draft, nowMillis);
        if (timeError.isPresent()) {
            return Decisions.refuseAsConflict(timeError.get());
        }
        List<String> unreachable = request.getUnreachableRegionsList();
        boolean requiresEveryRegion = draft.getNamedRegionsCount() > 0 || request.getRequiresEveryRegion();
        if (capacities.isEmpty() || (requiresEveryRegion && !unreachable.isEmpty())) {
            return Decisions.refuseAsConflict("Cannot create the event: regions=" + unreachable
                            + " are cut off or have no quorum. Send a new request once they are reachable.")
                    .toBuilder()
                    .addAllRefusedRegions(unreachable)
                    .build();
        }
        List<String> warnings =
                request.hasGuardLimits() ? EventGuards.findWarnings(draft, request.getGuardLimits()) : List.of();
        if (!warnings.isEmpty()) {
            return EventGuards.requireConfirmation(warnings, request.getGuardLimits());
        }
        EventRecord.Builder event = draft.toBuilder()
                .setRevision(1)
                .putAllRampShareWattsPerMinute(grantRampShares(draft.getRampShareWattsPerMinuteMap()))
                .setRevisedMillis(earliestMillis)
                .setEventNumber(getNextEventNumber());
        CellShares.splitTarget(draft.getTargetWatts(), capacities)
                .forEach((region, watts) -> event.putShares(
                        region,
                        Share.newBuilder().setWatts(watts).setRevision(1).build()));
        Decision decision = gate.reviewDecision(Decision.newBuilder()
                .addEvents(event)
                .addAllRefusedRegions(unreachable)
                .build());
        decision.getEventsList().forEach(this::putEvent);
        return decision;
    }

    /** @param earliestMillis a time that has passed, even if {@code nowMillis} is from a clock that is ahead */
    Decision amendEvent(AmendEvent request, long nowMillis, long earliestMillis, ApprovalTable.Gate gate) {
        Decision decision = decideAmend(request, nowMillis, earliestMillis, gate);
        decision.getEventsList().forEach(this::putEvent);
        return decision;
    }

    /** Returns the decision on {@code request} apart from any approval, and changes nothing. */
    public Decision decideAmend(AmendEvent request, long nowMillis, long earliestMillis) {
        return decideAmend(request, nowMillis, earliestMillis, decision -> decision);
    }

    private Decision decideAmend(AmendEvent request, long nowMillis, long earliestMillis, ApprovalTable.Gate gate) {
        EventRecord current = findEvent(request.getEventId()).orElse(null);
        if (current == null) {
            return Decisions.refuseAsUnknown("event_id", List.of(request.getEventId()));
        }
        if (current.getIsCancelled() || hasEnded(current, earliestMillis)) {
            return Decisions.refuseAsConflict("Cannot amend event_id=%s: it %s"
                    .formatted(
                            request.getEventId(),
                            current.getIsCancelled() ? "is cancelled" : "has ended in every region"));
        }
        // A time that an operator gives is checked against the node's own, since a lower bound would let a past one
        // through.
        boolean hasTime = !request.getReplacesAllSteps() && (request.hasStartMillis() || request.hasEndMillis());
        return gate.reviewDecision(
                new EventAmendment(current, request, hasTime ? nowMillis : earliestMillis, earliestMillis, isVersion5())
                        .decideAmend());
    }

    /** Returns whether no region accepts an amend of {@code event} at {@code nowMillis}. */
    public static boolean hasEnded(EventRecord event, long nowMillis) {
        return event.getEndMillis() <= nowMillis
                || event.getSharesMap().values().stream().allMatch(share -> isClosed(share) || share.getIsFinished());
    }

    /** @param earliestMillis a lower bound of the present time, which decides what is over */
    Decision cancelEvents(CancelEvents request, long nowMillis, long earliestMillis) {
        List<EventRecord> selected = request.getEventId().isEmpty()
                ? listUnsealedEvents().stream()
                        .filter(event -> mayStillCurtail(event, earliestMillis))
                        .toList()
                : findEvent(request.getEventId()).stream().toList();
        if (selected.isEmpty() && !request.getEventId().isEmpty()) {
            return Decisions.refuseAsUnknown("event_id", List.of(request.getEventId()));
        }
        Decision.Builder decision = Decision.newBuilder();
        selected.forEach(event ->
                decision.addEvents(cancelEvent(event, request.getRampMillis(), request.getIsImmediate(), nowMillis)));
        return decision.build();
    }

    private boolean mayStillCurtail(EventRecord event, long nowMillis) {
        return !isFinal(event)
                && (nowMillis < getLatestHardEndMillis(event) + CLOCK_ERROR_MARGIN_MILLIS
                        || undeliveredEventIds.contains(event.getEventId()));
    }

    void recordFinish(String eventId, String region, long finishMillis) {
        updateShare(
                eventId,
                region,
                share -> share.toBuilder()
                        .setIsFinished(true)
                        .setFinishMillis(finishMillis)
                        .build());
    }

    private Map<String, Long> grantRampShares(Map<String, Long> proposed) {
        return RampShares.limitShares(proposed, Iterables.transform(unfinishedEventIds, this::getEvent));
    }

    /** Returns the events whose ramp shares {@code request} changes, as it leaves them. */
    public List<EventRecord> planRampShares(RebalanceShares request) {
        Map<String, Long> granted = new TreeMap<>(grantRampShares(request.getRampShareWattsPerMinuteMap()));
        return request.getRampEventIdsList().stream()
                .filter(unfinishedEventIds::contains)
                .map(eventId -> RampShares.moveShares(getEvent(eventId), granted))
                .filter(event -> !event.equals(getEvent(event.getEventId())))
                .toList();
    }

    void rebalanceShares(RebalanceShares request, long nowMillis) {
        planRampShares(request).forEach(this::putEvent);
        EventRecord current = findEvent(request.getEventId()).orElse(null);
        if (current == null || current.getRevision() != request.getBaseRevision() || current.getIsCancelled()) {
            return;
        }
        if (request.getReplacesFeederFractions()) {
            putEvent(replaceFeederFractions(current, request.getFeederFractionsMap()));
            return;
        }
        Map<String, Long> changes = Maps.filterEntries(
                request.getShareWattsMap(),
                entry -> current.getSharesOrThrow(entry.getKey()).getWatts() != entry.getValue());
        if (changes.keySet().stream().map(current::getSharesOrThrow).anyMatch(EventTable::isClosed)) {
            return;
        }
        EventRecord.Builder event = current.toBuilder().setRevision(current.getRevision() + 1);
        changes.forEach((region, watts) -> reviseShare(current, event, region, watts));
        if (!request.hasThresholdWatts()) {
            putEvent(event.build());
            return;
        }
        // A region counts toward the threshold with its previous share until it has confirmed.
        RefusedAmends.saveValues(current, event);
        putEvent(ApprovalThreshold.deferIncreases(
                this, event.build(), /* isScopeNarrowed= */ false, request.getThresholdWatts(), nowMillis));
    }

    private static EventRecord replaceFeederFractions(EventRecord current, Map<String, FeederFractions> fractions) {
        EventRecord.Builder event = current.toBuilder()
                .setRevision(current.getRevision() + 1)
                .clearFeederFractions()
                .putAllFeederFractions(fractions);
        Maps.filterValues(current.getSharesMap(), share -> !isClosed(share) && !share.getIsFinished())
                .forEach((region, share) -> reviseShare(current, event, region, share.getWatts()));
        return event.build();
    }

    void recordDelivery(EventDelivered delivery, long nowMillis) {
        EventRecord event = findEvent(delivery.getEventId()).orElse(null);
        if (event == null) {
            return;
        }
        if (!isVersion5()) {
            updateShare(
                    delivery.getEventId(),
                    delivery.getRegion(),
                    share -> share.toBuilder()
                            .clearReplacedTargets()
                            .addAllReplacedTargets(CurtailedLoad.listReplacedTargets(
                                    event, delivery.getRegion(), delivery.getDeliveredRevision(), nowMillis))
                            .build());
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
        EventRecord delivered = getEvent(delivery.getEventId());
        putEvent(DeferredIncreases.grantIncreases(
                RefusedAmends.revertRefusedAmends(delivered), delivered.getAmendedValuesList()));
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
        for (EventRecord event : listEventsSince(nowMillis)) {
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
        for (EventRecord event : listUnsealedEvents()) {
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
        for (EventRecord event : listEventsSince(nowMillis)) {
            if (!event.getIsCancelled() && nowMillis < event.getEndMillis()) {
                updateShare(
                        event.getEventId(),
                        region,
                        share -> isClosed(share) || share.getIsFinished()
                                ? share
                                : share.toBuilder()
                                        .clearDeliveredRevision()
                                        .clearAppliedRevision()
                                        .build());
            }
        }
    }

    EventRecord putEvent(EventRecord event) {

        if (event.getSharesMap().values().stream().anyMatch(EventTable::isUndelivered)) {
            undeliveredEventIds.add(event.getEventId());
        } else {
            undeliveredEventIds.remove(event.getEventId());
        }
        if (isFinal(event)) {
            unfinishedEventIds.remove(event.getEventId());
        } else {
            unfinishedEventIds.add(event.getEventId());
        }
        events.putEvent(event, isFinal(event) && !undeliveredEventIds.contains(event.getEventId()));
        return event;
    }

    /** A second cancel changes the event only if it shortens the ramp. */
    EventRecord cancelEvent(EventRecord current, long rampMillis, boolean isImmediate, long nowMillis) {
        if (current.getIsCancelled()
                && current.getCancelRampMillis() <= rampMillis
                && (current.getIsCancelImmediate() || !isImmediate)) {
            return current;
        }
        EventRecord.Builder event = current.toBuilder()
                .setRevision(current.getRevision() + 1)
                .setIsCancelled(true)
                .setCancelMillis(current.getIsCancelled() ? current.getCancelMillis() : nowMillis)
                .setCancelRampMillis(rampMillis)
                .setIsCancelImmediate(isImmediate);
        current.getSharesMap().forEach((region, share) -> {
            reviseShare(current, event, region, share.getWatts());
            if (share.getIsFinished()) {
                // The cancel can change nothing there, so it waits for no delivery.
                event.putShares(
                        region,
                        event.getSharesOrThrow(region).toBuilder()
                                .setHardEndMillis(share.getHardEndMillis())
                                .setDeliveredRevision(event.getRevision())
                                .build());
            }
        });
        return putEvent(event.build());
    }

    static void reviseShare(EventRecord current, EventRecord.Builder event, String region, long watts) {
        Share share = current.getSharesOrDefault(region, Share.getDefaultInstance());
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
        EventRecord event = findEvent(eventId).orElse(null);
        if (event != null && event.containsShares(region)) {
            putEvent(event.toBuilder()
                    .putShares(region, update.apply(event.getSharesOrThrow(region)))
                    .build());
        }
    }
}
