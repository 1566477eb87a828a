package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.proto.RegionModelV4.AssignmentCause;
import io.gridshed.migration.v4.proto.RegionModelV4.EventPhase;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.EventSchedule;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Creates, amends, cancels, renews and ends events.
 *
 * <p>The phase moves from running to restoring to finished, may skip restoring, and never goes back.
 */
final class EventLifecycleV4 {
    private final RegionDataV4 data;
    private final EntryContextV4 context;

    EventLifecycleV4(RegionDataV4 data, EntryContextV4 context) {
        this.data = data;
        this.context = context;
    }

    /** Applies the center's state of an event. An old revision, or an amend after a cancel or the end, is ignored. */
    void deliverSpec(EventSpec spec) {
        TrackedEventV4 tracked = data.events.findEvent(spec.getEventId()).orElse(null);
        if (spec.getIsCancelled()) {
            cancelEvent(spec, false);
        } else if (tracked == null && data.auditLog.hasCancelOfPredecessor(spec)) {
            // The center created this replacement before it learned of the regional cancel.
            cancelEvent(spec.toBuilder().setIsCancelled(true).build(), true);
        } else if (tracked == null) {
            data.events.putEvent(TrackedEventV4.createEvent(
                    createRunningRevision(spec),
                    createSchedule(spec, context.timeMillis()).build()));
        } else if (isAmendable(tracked)
                && spec.getRevision() > tracked.event().getSpec().getRevision()) {
            data.events.putEvent(amendEvent(tracked, spec));
        }
    }

    /** After an outage, an amend can arrive before the time advance that ends the event. */
    private boolean isAmendable(TrackedEventV4 tracked) {
        long endMillis = Math.min(
                tracked.event().getSpec().getEndMillis(), tracked.schedule().getFinishMillis());
        return tracked.event().isRunning() && (context.formatVersion() < 4 || context.timeMillis() < endMillis);
    }

    /** Cancels whatever the revision of {@code cancel} is. A repeated cancel can only bring the finish forward. */
    void cancelEvent(EventSpec request, boolean isLocal) {
        TrackedEventV4 tracked = data.events.findEvent(request.getEventId()).orElse(null);
        EventSpec cancel = tracked == null ? request : limitRamp(tracked.event(), request);
        if (tracked == null) {
            var tombstone = new EventRevisionV4(
                    context.logIndex(),
                    context.timeMillis(),
                    cancel,
                    EventPhase.EVENT_PHASE_FINISHED,
                    context.timeMillis(),
                    isLocal);
            data.events.putEvent(TrackedEventV4.createEvent(tombstone, EventSchedule.getDefaultInstance()));
            return;
        }
        RegionEventV4 event = tracked.event();
        boolean isFinished = event.getPhase() == EventPhase.EVENT_PHASE_FINISHED;
        boolean isFirstCancel = event.getCancelMillis() == 0;
        RoaringBitmap unstarted = findUnstartedDevices(event, cancel);
        boolean hasRamp = unstarted.getCardinality() < event.assignedDevices().getCardinality();
        long finishMillis = context.timeMillis() + (hasRamp ? cancel.getCancelRampMillis() : 0);
        boolean isEffective = !isFinished
                && (isFirstCancel || finishMillis < tracked.schedule().getFinishMillis());
        if (!isEffective && cancel.getRevision() <= event.getSpec().getRevision()) {
            return;
        }
        EventSpec.Builder spec = adoptEarlierEnd(tracked, cancel)
                .setIsCancelled(true)
                .setRevision(Math.max(cancel.getRevision(), event.getSpec().getRevision()));
        if (!isEffective) {
            data.events.putEvent(tracked.withRevision(deriveRevision(event, spec.build(), event.getPhase())));
            return;
        }
        boolean isImmediate = finishMillis == context.timeMillis();
        TrackedEventV4 cancelled = tracked.withRevision(new EventRevisionV4(
                context.logIndex(),
                context.timeMillis(),
                spec.setCancelRampMillis(cancel.getCancelRampMillis()).build(),
                isImmediate ? EventPhase.EVENT_PHASE_FINISHED : EventPhase.EVENT_PHASE_RESTORING,
                isFirstCancel ? context.timeMillis() : event.getCancelMillis(),
                isLocal || event.isCancelledLocally()));
        data.events.putEvent(
                isImmediate
                        ? releaseAllDevices(cancelled, AssignmentCause.ASSIGNMENT_CAUSE_CANCEL)
                        : startRamp(
                                data.events.releaseDevices(
                                        cancelled, unstarted, AssignmentCause.ASSIGNMENT_CAUSE_CANCEL, context),
                                finishMillis));
    }

    /** Ends the ramp at a hard end that an amend has brought forward, since a device may get the ramp without the amend. */
    private EventSpec limitRamp(RegionEventV4 event, EventSpec cancel) {
        long hardEndMillis = Math.min(
                RegionEventV4.computeScheduledHardEndMillis(event.getSpec()),
                cancel.getEndMillis() == 0 ? Long.MAX_VALUE : RegionEventV4.computeScheduledHardEndMillis(cancel));
        if (context.formatVersion() < 4
                || event.revisions().stream()
                        .allMatch(revision ->
                                RegionEventV4.computeScheduledHardEndMillis(revision.spec()) <= hardEndMillis)) {
            return cancel;
        }
        return cancel.toBuilder()
                .setCancelRampMillis(Math.clamp(hardEndMillis - context.timeMillis(), 0, cancel.getCancelRampMillis()))
                .build();
    }

    /** The center delivers only its newest revision, so its cancel also carries the amends that it has overtaken. */
    private EventSpec.Builder adoptEarlierEnd(TrackedEventV4 tracked, EventSpec cancel) {
        EventSpec spec = tracked.event().getSpec();
        if (context.formatVersion() < 4
                || cancel.getEndMillis() == 0
                || cancel.getRevision() <= spec.getRevision()
                || !isAmendable(tracked)) {
            return spec.toBuilder();
        }
        long endMillis = Math.min(spec.getEndMillis(), cancel.getEndMillis());
        long hardEndMillis = Math.min(
                RegionEventV4.computeScheduledHardEndMillis(spec), RegionEventV4.computeScheduledHardEndMillis(cancel));
        return spec.toBuilder()
                .setStartMillis(endMillis <= spec.getStartMillis() ? cancel.getStartMillis() : spec.getStartMillis())
                .setEndMillis(endMillis)
                .setRestoreWindowMillis(hardEndMillis - endMillis);
    }

    /** Returns the devices that a ramp leaves out. They have no load to return, and their release can waive their charge. */
    private RoaringBitmap findUnstartedDevices(RegionEventV4 event, EventSpec cancel) {
        return context.formatVersion() < 4 || cancel.getCancelRampMillis() == 0
                ? new RoaringBitmap()
                : BitmapsV4.filterBitmap(
                        event.assignedDevices(),
                        deviceIndex -> data.shadows.getShadow(deviceIndex).getNotBeforeMillis() > context.timeMillis());
    }

    /** Returns whether {@link #advanceEvent} would change the unfinished event at {@code timeMillis}. */
    static boolean isWorkDue(TrackedEventV4 tracked, long timeMillis) {
        return timeMillis >= tracked.schedule().getFinishMillis()
                || isEndDue(tracked.event(), timeMillis)
                || isRenewalDue(tracked, timeMillis)
                || RoaringBitmap.intersects(
                        tracked.findExhaustedDevices(timeMillis),
                        tracked.event().assignedDevices());
    }

    /** Does what is due for an unfinished event. */
    void advanceEvent(TrackedEventV4 original, boolean isElapsedTimeInDoubt) {
        long timeMillis = context.timeMillis();
        if (!isElapsedTimeInDoubt && !isWorkDue(original, timeMillis)) {
            return;
        }
        TrackedEventV4 tracked = isElapsedTimeInDoubt ? suspendRenewals(original) : original;
        RegionEventV4 event = tracked.event();
        if (timeMillis >= tracked.schedule().getFinishMillis()) {
            data.events.putEvent(releaseAllDevices(
                    tracked.withRevision(deriveRevision(event, event.getSpec(), EventPhase.EVENT_PHASE_FINISHED)),
                    event.getCancelMillis() == 0
                            ? AssignmentCause.ASSIGNMENT_CAUSE_EVENT_END
                            : AssignmentCause.ASSIGNMENT_CAUSE_CANCEL));
            return;
        }
        // Nothing is sent at the end: each lease already expires at the device's offset in the restore window.
        if (isEndDue(event, timeMillis)) {
            tracked = tracked.withRevision(deriveRevision(event, event.getSpec(), EventPhase.EVENT_PHASE_RESTORING));
        }
        tracked = data.events.releaseDevices(
                tracked,
                tracked.findExhaustedDevices(timeMillis),
                AssignmentCause.ASSIGNMENT_CAUSE_PROGRAM_LIMIT,
                context);
        data.events.putEvent(isRenewalDue(tracked, timeMillis) ? renewLeases(tracked) : tracked);
    }

    private TrackedEventV4 amendEvent(TrackedEventV4 tracked, EventSpec spec) {
        EventSpec previous = tracked.event().getSpec();
        TrackedEventV4 amended = tracked.withRevision(createRunningRevision(spec));
        if (!spec.getScope().equals(previous.getScope())) {
            RoaringBitmap outOfScope = BitmapsV4.filterBitmap(
                    amended.event().assignedDevices(),
                    ScopeFilterV4.createFilter(spec.getScope(), data.devices).negate());
            amended = data.events.releaseDevices(
                    amended, outOfScope, AssignmentCause.ASSIGNMENT_CAUSE_SCOPE_CHANGE, context);
        }
        long previousBeginMillis = CommandTimesV4.getPlannedBeginMillis(tracked.event());
        // A new target or priority changes no desired state. The next round acts on it.
        if (CommandTimesV4.getPlannedBeginMillis(amended.event()) == previousBeginMillis
                && spec.getEndMillis() == previous.getEndMillis()
                && spec.getRestoreWindowMillis() == previous.getRestoreWindowMillis()
                && spec.getActions().equals(previous.getActions())) {
            return amended;
        }
        return reissueCommands(amended, amended.event().assignedDevices(), previousBeginMillis, context.timeMillis())
                .withSchedule(createSchedule(spec, context.timeMillis()));
    }

    /** Sends the earlier begin to {@code devices}, which were assigned before the round that has raised the event's lead. */
    TrackedEventV4 advanceBegin(TrackedEventV4 tracked, RoaringBitmap devices, long previousBeginMillis) {
        RegionEventV4 event = tracked.event();
        return reissueCommands(
                tracked.withRevision(deriveRevision(event, event.getSpec(), event.getPhase())),
                devices,
                previousBeginMillis,
                tracked.getLeaseStartMillis(context.timeMillis()));
    }

    /** Gives {@code assigned} commands with the times and actions of the newest revision of {@code tracked}. */
    private TrackedEventV4 reissueCommands(
            TrackedEventV4 tracked, RoaringBitmap assigned, long previousBeginMillis, long leaseStartMillis) {
        TrackedEventV4 amended = tracked;
        EventSpec spec = tracked.event().getSpec();
        long beginMillis = CommandTimesV4.getPlannedBeginMillis(tracked.event());
        boolean isBeginChanged = beginMillis != previousBeginMillis;
        // A duration limit counts from the begin. It follows a later one only once the device has confirmed that.
        long effectiveMillis = Math.max(beginMillis, context.timeMillis());
        boolean isAdvanced = effectiveMillis < previousBeginMillis;
        long advanceMillis = isAdvanced && context.formatVersion() < 4 ? previousBeginMillis - effectiveMillis : 0;
        Map<Long, RoaringBitmap> lowered =
                isAdvanced && context.formatVersion() >= 4 ? findLoweredLimits(amended, effectiveMillis) : Map.of();
        if (isAdvanced) {
            amended = amended.withAdvancedLimits(advanceMillis)
                    .withUsage(amended.usage().withAmendedBegin(beginMillis));
        }
        UnaryOperator<Shadow> reissueCommand = shadow -> {
            Shadow.Builder reissued = context.numberAsCommand(shadow.toBuilder())
                    .setEventRevision(spec.getRevision())
                    .setActions(spec.hasActions() ? spec.getActions() : shadow.getActions())
                    .setLeaseStartMillis(leaseStartMillis)
                    .setRestoreStartMillis(spec.getEndMillis())
                    .setRestoreWindowMillis(spec.getRestoreWindowMillis());
            if (isBeginChanged) {
                reissued.setNotBeforeMillis(beginMillis > context.timeMillis() ? beginMillis : 0);
            }
            if (shadow.getLimitEndMillis() != RoundApplierV4.NO_LIMIT) {
                reissued.setLimitEndMillis(shadow.getLimitEndMillis() - advanceMillis);
            }
            return reissued.build();
        };
        RoaringBitmap remaining = assigned.clone();
        lowered.forEach((limitEndMillis, devices) -> {
            data.shadows.reissueCommands(
                    RoaringBitmap.and(remaining, devices),
                    shadow -> reissueCommand.apply(
                            shadow.toBuilder().setLimitEndMillis(limitEndMillis).build()));
            remaining.andNot(devices);
        });
        data.shadows.reissueCommands(remaining, reissueCommand);
        return lowered.isEmpty() ? amended : amended.withReplacedLimits(lowered);
    }

    /** Returns the new limits of the devices whose present ones are too late for a begin at {@code beginMillis}. */
    private Map<Long, RoaringBitmap> findLoweredLimits(TrackedEventV4 tracked, long beginMillis) {
        Map<Long, RoaringBitmap> cohorts =
                data.programs.groupByLimitEnd(tracked.findExhaustedDevices(RoundApplierV4.NO_LIMIT), beginMillis);
        cohorts.forEach((limitEndMillis, devices) -> devices.andNot(tracked.findExhaustedDevices(limitEndMillis)));
        cohorts.values().removeIf(RoaringBitmap::isEmpty);
        return cohorts;
    }

    private TrackedEventV4 startRamp(TrackedEventV4 tracked, long finishMillis) {
        RegionEventV4 event = tracked.event();
        // A second, shorter ramp keeps the first one's start, so that no device's release time moves later.
        Shadow ramp = context.createShadow(ShadowKind.SHADOW_KIND_RAMP)
                .setEventId(event.getEventId())
                .setEventRevision(event.getSpec().getRevision())
                .setRestoreStartMillis(event.getCancelMillis())
                .setRestoreWindowMillis(finishMillis - event.getCancelMillis())
                .build();
        // The duration limit stays in the shadow, for an event that takes the device during the ramp.
        data.shadows.reissueCommands(
                event.assignedDevices(),
                shadow -> context.formatVersion() < 4
                        ? ramp
                        : ramp.toBuilder()
                                .setLimitEndMillis(shadow.getLimitEndMillis())
                                .build());
        return tracked.withSchedule(tracked.schedule().toBuilder()
                .setFinishMillis(Math.min(finishMillis, tracked.schedule().getFinishMillis())));
    }

    private TrackedEventV4 renewLeases(TrackedEventV4 tracked) {
        RegionEventV4 event = tracked.event();
        int revision = event.getSpec().getRevision();
        data.shadows.renewShadows(
                tracked.event().assignedDevices(),
                shadow -> context.numberAsRenewal(shadow.toBuilder())
                        .setEventRevision(revision)
                        .setLeaseStartMillis(context.timeMillis())
                        .build());
        return tracked.withRevision(deriveRevision(event, event.getSpec(), event.getPhase()))
                .withSchedule(tracked.schedule().toBuilder().setRenewalMillis(context.timeMillis()));
    }

    /** Lets the event run out its present leases, and finishes it when the last of them has expired. */
    private TrackedEventV4 suspendRenewals(TrackedEventV4 tracked) {
        long lastExpiryMillis = context.timeMillis()
                + ControlTimingV4.MIN_LEASE.plus(ControlTimingV4.LEASE_STAGGER).toMillis();
        return tracked.withSchedule(tracked.schedule().toBuilder()
                .setIsRenewalSuspended(true)
                .setFinishMillis(Math.min(lastExpiryMillis, tracked.schedule().getFinishMillis())));
    }

    private TrackedEventV4 releaseAllDevices(TrackedEventV4 tracked, AssignmentCause cause) {
        return data.events.releaseDevices(tracked, tracked.event().assignedDevices(), cause, context);
    }

    private EventRevisionV4 createRunningRevision(EventSpec spec) {
        return new EventRevisionV4(
                context.logIndex(), context.timeMillis(), spec, EventPhase.EVENT_PHASE_RUNNING, 0, false);
    }

    private EventRevisionV4 deriveRevision(RegionEventV4 event, EventSpec spec, EventPhase phase) {
        return new EventRevisionV4(
                context.logIndex(),
                context.timeMillis(),
                spec,
                phase,
                event.getCancelMillis(),
                event.isCancelledLocally());
    }

    private static EventSchedule.Builder createSchedule(EventSpec spec, long renewalMillis) {
        return EventSchedule.newBuilder()
                .setRenewalMillis(renewalMillis)
                .setFinishMillis(RegionEventV4.computeScheduledHardEndMillis(spec));
    }

    private static boolean isEndDue(RegionEventV4 event, long timeMillis) {
        return event.isRunning() && timeMillis >= event.getSpec().getEndMillis();
    }

    private static boolean isRenewalDue(TrackedEventV4 tracked, long timeMillis) {
        return tracked.event().getCancelMillis() == 0
                && !tracked.schedule().getIsRenewalSuspended()
                && !tracked.event().assignedDevices().isEmpty()
                && timeMillis >= tracked.schedule().getRenewalMillis() + ControlTimingV4.RENEWAL_INTERVAL.toMillis();
    }
}
