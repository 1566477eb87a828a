package io.gridshed.migration.v4.region;

import com.google.common.collect.Maps;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.proto.ControlLogV4.RoundEntry;
import io.gridshed.migration.v4.proto.DispatchV4.ControllerState;
import io.gridshed.migration.v4.proto.DispatchV4.EventDesign;
import io.gridshed.migration.v4.proto.RegionModelV4.AssignmentCause;
import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionModelV4.Rejection;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;
import io.gridshed.migration.v4.selection.CandidateTableV4;
import io.gridshed.migration.v4.selection.EventDesignsV4;
import io.gridshed.migration.v4.selection.RoundExpanderV4;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.IntToLongFunction;
import org.roaringbitmap.RoaringBitmap;

/** Applies a round. Whatever its planner believed, the checks here use the state at the round's own log index. */
final class RoundApplierV4 {
    static final long NO_LIMIT = Long.MAX_VALUE;

    private final RegionDataV4 data;
    private final EntryContextV4 context;

    /** Replaced by its expansion if it is compact. */
    private RoundEntry round;

    RoundApplierV4(RegionDataV4 data, EntryContextV4 context, RoundEntry round) {
        this.data = data;
        this.context = context;
        this.round = round;
    }

    ControlResult applyRound() {
        TrackedEventV4 tracked = data.events.findEvent(round.getEventId()).orElse(null);
        if (tracked == null) {
            return context.createRejection(
                    Rejection.REJECTION_UNKNOWN_EVENT, "event_id=" + round.getEventId() + " is unknown");
        }
        Optional<ControlResult> rejection = findRejection(tracked.event());
        if (rejection.isPresent()) {
            return rejection.get();
        }
        if (round.hasDerivation()) {
            CandidateTableV4 table = data.candidates
                    .findTable(round.getDerivation().getTableLogIndex())
                    .orElseThrow();
            try {
                round = RoundExpanderV4.expandRound(tracked.event().createRoundBasis(table), round);
            } catch (IllegalArgumentException exception) {
                return createRejection(Rejection.REJECTION_INVALID, String.valueOf(exception.getMessage()))
                        .orElseThrow();
            }
        }
        return changeAssignment(tracked);
    }

    private ControlResult changeAssignment(TrackedEventV4 tracked) {
        RoaringBitmap requestedAdditions = BitmapsV4.decodeBitmap(round.getAddedDevices());
        RoaringBitmap requestedReleases = BitmapsV4.decodeBitmap(round.getReleasedDevices());
        RegionEventV4 event = tracked.event();
        var eligibility = new EligibilityV4(data, event.getSpec(), context.timeMillis(), getRules());
        RoaringBitmap released = RoaringBitmap.and(requestedReleases, event.assignedDevices());
        RoaringBitmap added = eligibility.filterDevices(
                RoaringBitmap.andNot(requestedAdditions, RoaringBitmap.or(requestedReleases, event.assignedDevices())));
        if (getRules() == EligibilityV4.Rules.HANDOVER) {
            added.andNot(EligibilityV4.findBusyDevices(
                    data, event.getEventId(), added, context.timeMillis(), round.getNotBeforeMillis()));
        }
        Map<Long, RoaringBitmap> cohorts = groupByLimitEnd(tracked, added, eligibility);

        EventUsageV4 usage = new UsageApplierV4(data, context)
                .chargeDevices(tracked, eligibility.getContinuedEvents(), added, round.getNotBeforeMillis());
        data.events.commandRelease(event, released, context);
        if (eligibility.hasOtherEvents()) {
            displaceDevices(added);
        }
        cohorts.forEach((limitEndMillis, devices) ->
                data.shadows.commandDevices(devices, createCurtailment(tracked, limitEndMillis)));
        TrackedEventV4 changed = recordRound(tracked, added, released)
                .withUsage(usage)
                .withLimitCohorts(Maps.filterKeys(cohorts, limitEndMillis -> limitEndMillis != NO_LIMIT));
        data.events.putEvent(
                raisesLead(event)
                        ? new EventLifecycleV4(data, context)
                                .advanceBegin(
                                        changed,
                                        RoaringBitmap.andNot(event.assignedDevices(), released),
                                        CommandTimesV4.getPlannedBeginMillis(event))
                        : changed);
        return context.createResult()
                .setAddedCount(added.getCardinality())
                .setReleasedCount(released.getCardinality())
                .build();
    }

    private boolean raisesLead(RegionEventV4 event) {
        return context.formatVersion() >= 4
                && !event.selectedDevices().isEmpty()
                && round.getControllerState().getLeadMillis()
                        > event.controllerState().getLeadMillis();
    }

    /** Returns the round's state with the history of the lead, which results need. */
    private ControllerState createControllerState(RegionEventV4 event) {
        ControllerState previous = event.controllerState();
        boolean isRaised = raisesLead(event);
        return round.getControllerState().toBuilder()
                .setLeadLogIndex(isRaised ? context.logIndex() : previous.getLeadLogIndex())
                .setEarlierLeadMillis(isRaised ? previous.getLeadMillis() : previous.getEarlierLeadMillis())
                .build();
    }

    private EligibilityV4.Rules getRules() {
        if (context.formatVersion() >= 4) {
            return EligibilityV4.Rules.HANDOVER;
        }
        return round.getHasRestoreRules() ? EligibilityV4.Rules.RESTORE : EligibilityV4.Rules.PRIORITY;
    }

    private Optional<ControlResult> findRejection(RegionEventV4 event) {
        EventSpec spec = event.getSpec();
        if (context.epoch() == 0) {
            return createRejection(Rejection.REJECTION_NO_EPOCH, "the region has no epoch");
        }
        if (data.header.getIsRebuilding()) {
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
            TrackedEventV4 tracked, RoaringBitmap added, EligibilityV4 eligibility) {
        SortedMap<Long, RoaringBitmap> earlierCohorts = tracked.withLimitCohorts(
                        data.adoptedCharges.getLimitCohorts(round.getEventId()))
                .withLimitCohorts(eligibility.getContinuedEvents().limitCohorts())
                .limitCohorts();
        // A device can also inherit a limit from an earlier curtailment, whose program has since been changed.
        if (!eligibility.hasDurationLimits()
                && earlierCohorts.isEmpty()
                && data.events.getUnfinishedEvents().stream()
                        .allMatch(unfinished -> unfinished.limitCohorts().isEmpty())) {
            return Map.of(NO_LIMIT, added);
        }
        Long2ObjectMap<RoaringBitmap> cohorts = new Long2ObjectOpenHashMap<>();
        RoaringBitmap remaining = added.clone();
        long beginMillis = Math.max(context.timeMillis(), round.getNotBeforeMillis());
        IntToLongFunction computeLimitEndMillis = deviceIndex -> {
            long durationMillis = eligibility.getProgram(deviceIndex).getMaxEventDurationMillis();
            return durationMillis == 0 ? NO_LIMIT : beginMillis + durationMillis;
        };
        // A device that returns to the event keeps the limit of its first curtailment, also in another region.
        earlierCohorts.forEach((limitEndMillis, devices) -> {
            if (RoaringBitmap.intersects(remaining, devices)) {
                // An adopted limit can count from a scheduled begin that has since been brought forward.
                boolean isBounded = context.formatVersion() >= 4 && limitEndMillis != NO_LIMIT;
                RoaringBitmap.and(remaining, devices).forEach((int deviceIndex) -> {
                    long boundMillis = isBounded ? computeLimitEndMillis.applyAsLong(deviceIndex) : NO_LIMIT;
                    addToCohort(cohorts, deviceIndex, Math.min(limitEndMillis, boundMillis));
                });
                remaining.andNot(devices);
            }
        });
        remaining.forEach(
                (int deviceIndex) -> addToCohort(cohorts, deviceIndex, computeLimitEndMillis.applyAsLong(deviceIndex)));
        return cohorts;
    }

    private void addToCohort(Long2ObjectMap<RoaringBitmap> cohorts, int deviceIndex, long ownLimitEndMillis) {
        // A displaced device is curtailed without a break, so its earlier limit still binds.
        Shadow shadow = data.shadows.getShadow(deviceIndex);
        boolean isDisplaced = context.formatVersion() < 4
                ? shadow.getKindValue() == ShadowKind.SHADOW_KIND_CURTAILMENT_VALUE
                : EligibilityV4.getHeldUntilMillis(data, deviceIndex) > context.timeMillis();
        long limitEndMillis =
                isDisplaced ? Math.min(ownLimitEndMillis, EligibilityV4.getLimitEndMillis(shadow)) : ownLimitEndMillis;
        cohorts.computeIfAbsent(limitEndMillis, (long _) -> new RoaringBitmap()).add(deviceIndex);
    }

    private void displaceDevices(RoaringBitmap added) {
        Set<String> holderIds = new LinkedHashSet<>();
        added.forEach((int deviceIndex) -> {
            Shadow shadow = data.shadows.getShadow(deviceIndex);
            if (EligibilityV4.isAssigned(shadow)) {
                holderIds.add(shadow.getEventId());
            }
        });
        for (String holderId : holderIds) {
            TrackedEventV4 holder = data.events.findEvent(holderId).orElseThrow();
            RoaringBitmap displaced = RoaringBitmap.and(added, holder.event().assignedDevices());
            data.events.putEvent(EventStoreV4.recordRelease(
                    holder, displaced, AssignmentCause.ASSIGNMENT_CAUSE_DISPLACEMENT, context));
        }
    }

    private Shadow createCurtailment(TrackedEventV4 tracked, long limitEndMillis) {
        EventSpec spec = tracked.event().getSpec();
        return context.createShadow(ShadowKind.SHADOW_KIND_CURTAILMENT)
                .setEventId(spec.getEventId())
                .setEventRevision(spec.getRevision())
                .setActions(spec.hasActions() ? spec.getActions() : round.getDefaultActions())
                .setNotBeforeMillis(round.getNotBeforeMillis())
                .setLeaseStartMillis(tracked.getLeaseStartMillis(context.timeMillis()))
                .setRestoreStartMillis(spec.getEndMillis())
                .setRestoreWindowMillis(spec.getRestoreWindowMillis())
                .setLimitEndMillis(limitEndMillis)
                .build();
    }

    private TrackedEventV4 recordRound(TrackedEventV4 tracked, RoaringBitmap added, RoaringBitmap released) {
        var change = new AssignmentChangeV4(
                context.epoch(),
                context.logIndex(),
                context.timeMillis(),
                AssignmentCause.ASSIGNMENT_CAUSE_ROUND,
                round.getNotBeforeMillis(),
                added,
                released);
        TrackedEventV4 changed = tracked.withChange(change);
        if (tracked.event().assignedDevices().isEmpty()) {
            // No older lease exists, so the renewal interval counts from this round.
            changed = changed.withSchedule(
                    tracked.schedule().toBuilder().setRenewalMillis(tracked.getLeaseStartMillis(context.timeMillis())));
        }
        var appliedRound = new EventRoundV4(
                round.getPreviousRoundNumber() + 1,
                round.getEventRevision(),
                change,
                changed.event().assignedDevices().getCardinality(),
                round.getMeasurement());
        EventDesign design = EventDesignsV4.applyRound(tracked.event().design(), round, context.logIndex());
        return changed.withRound(appliedRound, design, createControllerState(tracked.event()));
    }
}
