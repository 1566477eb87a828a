package io.gridshed.cellstate;

import com.google.common.collect.Maps;
import io.gridshed.cellstate.selection.CandidateTable;
import io.gridshed.cellstate.selection.EventDesigns;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.registry.format.Bitmaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import org.roaringbitmap.RoaringBitmap;

/** Applies a round. Whatever its planner believed, the checks here use the state at the round's own log index. */
final class RoundApplier {
    static final long NO_LIMIT = Long.MAX_VALUE;

    private final CellData data;
    private final EntryContext context;

    /** Replaced by its expansion if it is compact. */
    private RoundEntry round;

    RoundApplier(CellData data, EntryContext context, RoundEntry round) {
        this.data = data;
        this.context = context;
        this.round = round;
    }

    ControlResult applyRound() {
        TrackedEvent tracked = data.events.findEvent(round.getEventId()).orElse(null);
        if (tracked == null) {
            return context.createRejection(
                    Rejection.REJECTION_UNKNOWN_EVENT, "event_id=" + round.getEventId() + " is unknown");
        }
        Optional<ControlResult> rejection = findRejection(tracked.event());
        if (rejection.isPresent()) {
            return rejection.get();
        }
        if (round.hasDerivation()) {
            CandidateTable table = data.candidates
                    .findTable(round.getDerivation().getTableLogIndex())
                    .orElseThrow();
            try {
                RoundEntry compact = round;
                round = data.expansions.expandRound(tracked.event().createRoundBasis(table), compact);
                data.expansions.discardExpansion(compact);
            } catch (IllegalArgumentException exception) {
                return createRejection(Rejection.REJECTION_INVALID, String.valueOf(exception.getMessage()))
                        .orElseThrow();
            }
        }
        return changeAssignment(tracked);
    }

    private ControlResult changeAssignment(TrackedEvent tracked) {
        RoaringBitmap requestedAdditions = Bitmaps.decodeBitmap(round.getAddedDevices());
        RoaringBitmap requestedReleases = Bitmaps.decodeBitmap(round.getReleasedDevices());
        CellEvent event = tracked.event();
        var eligibility = new Eligibility(data, event.getSpec(), context.timeMillis());
        RoaringBitmap released = RoaringBitmap.and(requestedReleases, event.assignedDevices());
        RoaringBitmap added = eligibility.filterDevices(
                RoaringBitmap.andNot(requestedAdditions, RoaringBitmap.or(requestedReleases, event.assignedDevices())));
        added.andNot(Eligibility.findBusyDevices(
                data, event.getEventId(), added, context.timeMillis(), round.getNotBeforeMillis()));
        Map<Long, RoaringBitmap> cohorts = groupByLimitEnd(tracked, added, eligibility);

        Map<Long, RoaringBitmap> startByCohorts = groupByStartBy(event.getSpec(), added);
        TrackedEvent numbered = numberGroups(tracked, added);
        data.events.commandRelease(event, released, context);
        if (eligibility.hasOtherEvents()) {
            displaceDevices(added);
        }
        cohorts.forEach((limitEndMillis, devices) -> startByCohorts.forEach((startByMillis, members) -> commandDevices(
                event.getSpec(),
                RoaringBitmap.and(devices, members),
                createCurtailment(tracked, limitEndMillis, startByMillis))));
        TrackedEvent changed = recordRound(numbered, added, released)
                .withLimitCohorts(Maps.filterKeys(cohorts, limitEndMillis -> limitEndMillis != NO_LIMIT));
        data.events.putEvent(
                raisesLead(event) || changesLeaseStagger(event)
                        ? new EventLifecycle(data, context)
                                .updateCommands(
                                        changed,
                                        RoaringBitmap.andNot(event.assignedDevices(), released),
                                        CommandTimes.getPlannedBeginMillis(event))
                        : changed);
        data.rosters.recordRound(changed.event(), round, context);
        return context.createResult()
                .setAddedCount(added.getCardinality())
                .setReleasedCount(released.getCardinality())
                .build();
    }

    private TrackedEvent numberGroups(TrackedEvent tracked, RoaringBitmap added) {
        List<RoaringBitmap> groups = data.registry.listVendorGroups(added);
        if (groups.isEmpty()) {
            return tracked;
        }
        EventPeriods periods = tracked.event().periods();
        TrackedEvent numbered = tracked.withPeriods(periods.withOffsets(
                periods.offsets().withGroups(groups, tracked.event().selectedDevices())));
        data.events.publishOffsets(numbered.event());
        return numbered;
    }

    private boolean raisesLead(CellEvent event) {
        return !event.selectedDevices().isEmpty()
                && round.getControllerState().getLeadMillis()
                        > event.controllerState().getLeadMillis();
    }

    /** That is no renewal, because it shortens some leases, and a device may miss it. */
    private boolean changesLeaseStagger(CellEvent event) {
        return !event.assignedDevices().isEmpty()
                && round.getControllerState().getLeaseStaggerMillis()
                        != event.controllerState().getLeaseStaggerMillis();
    }

    /** Returns the round's state with the history of the lead, which results need. */
    private ControllerState createControllerState(CellEvent event) {
        ControllerState previous = event.controllerState();
        boolean isRaised = raisesLead(event);
        return round.getControllerState().toBuilder()
                .setLeadLogIndex(isRaised ? context.logIndex() : previous.getLeadLogIndex())
                .setEarlierLeadMillis(isRaised ? previous.getLeadMillis() : previous.getEarlierLeadMillis())
                .build();
    }

    private Optional<ControlResult> findRejection(CellEvent event) {
        EventSpec spec = event.getSpec();
        if (context.epoch() == 0) {
            return createRejection(Rejection.REJECTION_NO_EPOCH, "the region has no epoch");
        }
        if (data.getHeader().getIsRebuilding()) {
            return createRejection(Rejection.REJECTION_REBUILDING, "the cell is being rebuilt");
        }
        if (!event.isRunning() || context.timeMillis() >= spec.getEndMillis()) {
            return createRejection(Rejection.REJECTION_EVENT_NOT_RUNNING, "the event is cancelled or past its end");
        }
        if (round.getEventRevision() != spec.getRevision()) {
            return createRejection(
                    Rejection.REJECTION_STALE_REVISION,
                    "event_revision=" + round.getEventRevision() + "; expected " + spec.getRevision());
        }
        if (round.getStepLogIndex() != spec.getPosition().getStepLogIndex()) {
            return createRejection(
                    Rejection.REJECTION_STALE_REVISION,
                    "step_log_index=" + round.getStepLogIndex() + "; expected "
                            + spec.getPosition().getStepLogIndex());
        }
        if (round.getPreviousRoundNumber() != event.getRoundNumber()) {
            return createRejection(
                    Rejection.REJECTION_STALE_ROUND,
                    "previous_round_number=" + round.getPreviousRoundNumber() + "; expected " + event.getRoundNumber());
        }
        if (event.getRoundNumber() == 0 && !round.hasDesign()) {
            return createRejection(Rejection.REJECTION_INVALID, "the first round has no design");
        }
        if (round.hasDesign() && !event.selectedDevices().isEmpty()) {
            return createRejection(Rejection.REJECTION_INVALID, "the design is fixed, since devices were selected");
        }
        if (round.hasLateDesign() && event.selectedDevices().isEmpty()) {
            return createRejection(Rejection.REJECTION_INVALID, "late_design is set, but no device was selected");
        }
        long tableLogIndex = round.getDerivation().getTableLogIndex();
        if (round.hasDerivation() && data.candidates.findTable(tableLogIndex).isEmpty()) {
            return createRejection(
                    Rejection.REJECTION_STALE_CANDIDATE_TABLE, "table_log_index=" + tableLogIndex + " is not kept");
        }
        return Optional.empty();
    }

    private Optional<ControlResult> createRejection(Rejection rejection, String reason) {
        return Optional.of(context.createRejection(
                rejection, "Cannot apply a round of event_id=" + round.getEventId() + ": " + reason));
    }

    /** Groups {@code added} by the time at which each device reaches its program's duration limit. */
    private Map<Long, RoaringBitmap> groupByLimitEnd(
            TrackedEvent tracked, RoaringBitmap added, Eligibility eligibility) {
        SortedMap<Long, RoaringBitmap> earlierCohorts = tracked.limitCohorts();
        // A device can also inherit a limit from an earlier curtailment, whose program has since been changed.
        if (!eligibility.hasDurationLimits()
                && earlierCohorts.isEmpty()
                && data.events.getHistory().getUnsealedChunks().stream().noneMatch(chunk -> chunk.hasLimitCohorts)) {
            return Map.of(NO_LIMIT, added);
        }
        Long2ObjectMap<RoaringBitmap> cohorts = new Long2ObjectOpenHashMap<>();
        RoaringBitmap remaining = added.clone();
        // A device that returns to the event keeps the limit of its first curtailment.
        earlierCohorts.forEach((limitEndMillis, devices) -> {
            if (RoaringBitmap.intersects(remaining, devices)) {
                addToCohorts(cohorts, RoaringBitmap.and(remaining, devices), limitEndMillis);
                remaining.andNot(devices);
            }
        });
        addToCohorts(cohorts, remaining, NO_LIMIT);
        return cohorts;
    }

    private void addToCohorts(Long2ObjectMap<RoaringBitmap> cohorts, RoaringBitmap devices, long maxLimitEndMillis) {
        Map<Long, RoaringBitmap> groups = new HashMap<>();
        BiConsumer<Long, RoaringBitmap> addGroup = (limitEndMillis, members) -> groups.merge(
                Math.min(maxLimitEndMillis, limitEndMillis),
                members,
                (first, second) -> RoaringBitmap.or(first, second));
        // A displaced device is curtailed without a break, so its earlier limit still binds.
        RoaringBitmap displaced = findHeldDevices(devices);
        long beginMillis = Math.max(context.timeMillis(), round.getNotBeforeMillis());
        data.programs
                .groupByLimitEnd(RoaringBitmap.andNot(devices, displaced), beginMillis)
                .forEach(addGroup);
        data.programs
                .groupByLimitEnd(displaced, beginMillis)
                .forEach((ownEndMillis, members) -> Bitmaps.groupBitmap(
                                members,
                                deviceIndex -> Math.min(
                                        ownEndMillis,
                                        Eligibility.getLimitEndMillis(data.shadows.getShadow(deviceIndex))))
                        .forEach(addGroup));
        // The order of insertion decides the order of the stored periods.
        groups.entrySet().stream()
                .sorted(Comparator.comparingInt(group -> group.getValue().first()))
                .forEach(group -> cohorts.computeIfAbsent(group.getKey().longValue(), (long _) -> new RoaringBitmap())
                        .or(group.getValue()));
    }

    /** Returns a new bitmap of the {@code devices} that another event still curtails. */
    private RoaringBitmap findHeldDevices(RoaringBitmap devices) {
        return Bitmaps.filterBitmap(
                data.shadows.filterAssignedDevices(devices),
                deviceIndex -> Eligibility.getHeldUntilMillis(data, deviceIndex) > context.timeMillis());
    }

    private Map<Long, RoaringBitmap> groupByStartBy(EventSpec spec, RoaringBitmap added) {
        RoaringBitmap withRest = data.programs.filterDevicesWithRest(added);
        RoaringBitmap held = findHeldDevices(withRest);
        var rests = new RestRule(data, spec, context.timeMillis(), held);
        long beginMillis = Math.max(context.timeMillis(), round.getNotBeforeMillis());
        Map<Long, RoaringBitmap> cohorts =
                Bitmaps.groupBitmap(held, deviceIndex -> rests.computeStartByMillis(deviceIndex, beginMillis));
        RoaringBitmap unbounded = cohorts.computeIfAbsent(0L, _ -> new RoaringBitmap());
        unbounded.or(RoaringBitmap.andNot(withRest, held));
        unbounded.or(RoaringBitmap.andNot(added, withRest));
        return cohorts;
    }

    private void displaceDevices(RoaringBitmap added) {
        Set<String> holderIds = new LinkedHashSet<>();
        data.shadows
                .filterAssignedDevices(added)
                .forEach((int deviceIndex) ->
                        holderIds.add(data.shadows.getShadow(deviceIndex).getEventId()));
        for (String holderId : holderIds) {
            TrackedEvent holder = data.events.findEvent(holderId).orElseThrow();
            RoaringBitmap displaced = RoaringBitmap.and(added, holder.event().assignedDevices());
            data.events.putEvent(EventStore.recordRelease(
                    holder, displaced, AssignmentCause.ASSIGNMENT_CAUSE_DISPLACEMENT, context));
        }
    }

    private void commandDevices(EventSpec spec, RoaringBitmap devices, Shadow curtailment) {
        RoaringBitmap thermostats = Precooling.filterDevices(data, spec, devices);
        data.shadows.commandDevices(RoaringBitmap.andNot(devices, thermostats), curtailment);
        data.shadows.commandDevices(
                thermostats,
                curtailment.toBuilder()
                        .setPrecoolStartMillis(Precooling.computeStartMillis(spec, curtailment, context.timeMillis()))
                        .build());
    }

    private Shadow createCurtailment(TrackedEvent tracked, long limitEndMillis, long startByMillis) {
        EventSpec spec = tracked.event().getSpec();
        // A device interrupts its running curtailment until the lower bound of its clock reaches not_before.
        boolean continuesAtOnce = startByMillis != 0 && round.getNotBeforeMillis() <= context.timeMillis();
        return context.createShadow(ShadowKind.SHADOW_KIND_CURTAILMENT)
                .setEventId(spec.getEventId())
                .setEventRevision(spec.getRevision())
                .setActions(spec.hasActions() ? spec.getActions() : round.getDefaultActions())
                .setNotBeforeMillis(continuesAtOnce ? 0 : round.getNotBeforeMillis())
                .setLeaseStartMillis(tracked.getLeaseStartMillis(context.timeMillis()))
                .setRestoreStartMillis(spec.getEndMillis())
                .setRestoreWindowMillis(spec.getRestoreWindowMillis())
                .setLimitEndMillis(limitEndMillis)
                .setLeaseStaggerMillis(round.getControllerState().getLeaseStaggerMillis())
                .setStartByMillis(startByMillis)
                .build();
    }

    private TrackedEvent recordRound(TrackedEvent tracked, RoaringBitmap added, RoaringBitmap released) {
        var change = new AssignmentChange(
                context.epoch(),
                context.logIndex(),
                context.timeMillis(),
                AssignmentCause.ASSIGNMENT_CAUSE_ROUND,
                round.getNotBeforeMillis(),
                added,
                released);
        TrackedEvent changed = tracked.withChange(change);
        if (tracked.event().assignedDevices().isEmpty()) {
            // No older lease exists, so the renewal interval counts from this round.
            changed = changed.withSchedule(
                    tracked.schedule().toBuilder().setRenewalMillis(tracked.getLeaseStartMillis(context.timeMillis())));
        }
        var appliedRound = new EventRound(
                round.getPreviousRoundNumber() + 1,
                round.getEventRevision(),
                change,
                changed.event().assignedDevices().getCardinality(),
                round.getMeasurement());
        EventDesign design = EventDesigns.applyRound(tracked.event().design(), round, context.logIndex());
        return changed.withRound(appliedRound, design, createControllerState(tracked.event()));
    }
}
