package io.gridshed.cellstate;

import com.google.common.collect.Lists;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSchedule;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/**
 * Creates, amends, cancels, renews and ends events.
 *
 * <p>The phase moves from running to restoring to finished, and may skip restoring. An occurrence that ends before the event
 * does leads to paused instead, from which {@link ResumeRule} lets the event run again. A finished event stays finished.
 */
final class EventLifecycle {
    private final CellData data;
    private final EntryContext context;

    EventLifecycle(CellData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    /** Applies the center's state of an event. An old revision, or an amend after a cancel or the end, is ignored. */
    void deliverSpec(EventSpec delivered) {
        EventSpec whole = delivered.toBuilder().clearConfirmedMillis().build();
        TrackedEvent known = data.events.findEvent(whole.getEventId()).orElse(null);
        if (whole.getIsCancelled()) {
            cancelEvent(whole, false);
        } else if (known == null) {
            putConfirmedEvent(createEvent(whole), delivered.getConfirmedMillis());
        } else if (isAmendable(known)
                && whole.getRevision() >= known.event().getSpec().getRevision()) {
            putConfirmedEvent(
                    whole.getRevision() > known.event().getSpec().getRevision() ? amendSteps(known, whole) : known,
                    Math.max(delivered.getConfirmedMillis(), known.schedule().getConfirmedMillis()));
        }
    }

    private void putConfirmedEvent(TrackedEvent tracked, long confirmedMillis) {
        data.events.putEvent(
                data.version.isVersion5()
                        ? tracked.withSchedule(tracked.schedule().toBuilder()
                                .setConfirmedMillis(Math.min(confirmedMillis, context.timeMillis())))
                        : tracked);
    }

    private TrackedEvent createEvent(EventSpec whole) {
        StepSelector selector = createSelector(whole);
        EventSpec first = selector.selectFirstStep().orElse(null);
        if (first != null) {
            return TrackedEvent.createEvent(
                    createRunningRevision(first),
                    createSchedule(first, context.timeMillis()).build());
        }
        EventSpec paused = selector.stopOccurrence(
                whole.toBuilder().clearRestoreWindowMillis().build());
        return TrackedEvent.createEvent(
                new EventRevision(
                        context.logIndex(), context.timeMillis(), paused, EventPhase.EVENT_PHASE_PAUSED, 0, false),
                EventSchedule.newBuilder().setFinishMillis(whole.getEndMillis()).build());
    }

    private TrackedEvent amendSteps(TrackedEvent tracked, EventSpec whole) {
        CellEvent event = tracked.event();
        if (EventSteps.isConstant(whole) && !event.getSpec().hasPosition()) {
            return amendEvent(tracked, createRunningRevision(whole));
        }
        StepSelector selector = createSelector(whole);
        Optional<EventSpec> continued = selector.selectContinuedStep(event.getSpec())
                .filter(step -> event.isRunning() && (data.version.isVersion5() || !selector.skipsFirstStart(step)));
        if (continued.isPresent()) {
            return amendEvent(tracked, createRunningRevision(continued.get()));
        }
        EventSpec stopped = selector.stopOccurrence(event.getSpec());
        // A controlled return can end before its restore window does.
        boolean hasReturned = event.getPhase() == EventPhase.EVENT_PHASE_PAUSED && !data.version.isVersion5();
        return hasReturned || CellEvent.computeScheduledHardEndMillis(stopped) <= context.timeMillis()
                ? finishOccurrence(tracked, stopped)
                : amendEvent(tracked, deriveRevision(event, stopped, EventPhase.EVENT_PHASE_RESTORING));
    }

    /** Releases every device. The event pauses if {@code spec} lets it resume, and otherwise finishes. */
    private TrackedEvent finishOccurrence(TrackedEvent tracked, EventSpec spec) {
        CellEvent event = tracked.event();
        EventRevision pause = deriveRevision(event, spec, EventPhase.EVENT_PHASE_PAUSED);
        return releaseAllDevices(
                pause.isOpen() && !tracked.schedule().getIsRenewalSuspended()
                        ? tracked.withRevision(pause)
                                .withSchedule(tracked.schedule().toBuilder()
                                        .setFinishMillis(
                                                EventSteps.getWholeSpec(spec).getEndMillis()))
                        : tracked.withRevision(deriveRevision(event, spec, EventPhase.EVENT_PHASE_FINISHED)),
                event.getCancelMillis() == 0
                        ? AssignmentCause.ASSIGNMENT_CAUSE_EVENT_END
                        : AssignmentCause.ASSIGNMENT_CAUSE_CANCEL);
    }

    private StepSelector createSelector(EventSpec spec) {
        return new StepSelector(EventSteps.getWholeSpec(spec), context.logIndex(), context.timeMillis());
    }

    /** After an outage, an amend can arrive before the time advance that ends the event. */
    private boolean isAmendable(TrackedEvent tracked) {
        EventSchedule schedule = tracked.schedule();
        return tracked.event().isOpen()
                && context.timeMillis()
                        < EventSteps.getWholeSpec(tracked.event().getSpec()).getEndMillis()
                && (!schedule.getIsRenewalSuspended() || context.timeMillis() < schedule.getFinishMillis());
    }

    /** Cancels whatever the revision of {@code cancel} is. A repeated cancel can only bring the finish forward. */
    void cancelEvent(EventSpec request, boolean isLocal) {
        TrackedEvent tracked = data.events.findEvent(request.getEventId()).orElse(null);
        EventSpec cancel = tracked == null
                ? request
                : limitRamp(
                        tracked.event(),
                        new RampBudget(listStagedEvents(), tracked.event().getSpec())
                                .scheduleCancel(tracked.event(), request, context.timeMillis(), data.version));
        if (tracked == null) {
            var tombstone = new EventRevision(
                    context.logIndex(),
                    context.timeMillis(),
                    cancel,
                    EventPhase.EVENT_PHASE_FINISHED,
                    context.timeMillis(),
                    isLocal);
            data.events.putEvent(TrackedEvent.createEvent(tombstone, EventSchedule.getDefaultInstance()));
            return;
        }
        CellEvent event = tracked.event();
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
        long cancelMillis = isFirstCancel ? context.timeMillis() : event.getCancelMillis();
        boolean isImmediate = finishMillis == context.timeMillis();
        TrackedEvent cancelled = tracked.withRevision(new EventRevision(
                context.logIndex(),
                context.timeMillis(),
                spec.setCancelRampMillis(cancel.getCancelRampMillis())
                        .setCancelDelayMillis(Math.clamp(
                                finishMillis - cancelMillis,
                                0,
                                (isFirstCancel ? cancel : event.getSpec()).getCancelDelayMillis()))
                        .setCancelReturnWatts(cancel.getCancelReturnWatts())
                        .build(),
                isImmediate ? EventPhase.EVENT_PHASE_FINISHED : EventPhase.EVENT_PHASE_RESTORING,
                cancelMillis,
                isLocal || event.isCancelledLocally()));
        data.events.putEvent(
                isImmediate
                        ? releaseAllDevices(cancelled, AssignmentCause.ASSIGNMENT_CAUSE_CANCEL)
                        : startRamp(
                                data.events.releaseDevices(
                                        cancelled, unstarted, AssignmentCause.ASSIGNMENT_CAUSE_CANCEL, context),
                                finishMillis));
    }

    /** One entry can cancel many events, and each must see the ramps of those before it. */
    private List<CellEvent> listStagedEvents() {
        return Lists.transform(
                data.events.getEvents(),
                event -> data.events.getStagedEvent(event.getEventId()).event());
    }

    /** Ends the ramp at a hard end that an amend has brought forward, since a device may get the ramp without the amend. */
    private EventSpec limitRamp(CellEvent event, EventSpec cancel) {
        long hardEndMillis = Math.min(
                CellEvent.computeScheduledHardEndMillis(event.getSpec()),
                cancel.getEndMillis() == 0 ? Long.MAX_VALUE : CellEvent.computeScheduledHardEndMillis(cancel));
        if (event.revisions().stream()
                .allMatch(revision -> CellEvent.computeScheduledHardEndMillis(revision.spec()) <= hardEndMillis)) {
            return cancel;
        }
        return cancel.toBuilder()
                .setCancelRampMillis(Math.clamp(hardEndMillis - context.timeMillis(), 0, cancel.getCancelRampMillis()))
                .build();
    }

    /** The center delivers only its newest revision, so its cancel also carries the amends that it has overtaken. */
    private EventSpec.Builder adoptEarlierEnd(TrackedEvent tracked, EventSpec cancel) {
        EventSpec spec = tracked.event().getSpec();
        if (cancel.getEndMillis() == 0 || cancel.getRevision() <= spec.getRevision() || !isAmendable(tracked)) {
            return spec.toBuilder();
        }
        long endMillis = Math.min(spec.getEndMillis(), cancel.getEndMillis());
        long hardEndMillis = Math.min(
                CellEvent.computeScheduledHardEndMillis(spec), CellEvent.computeScheduledHardEndMillis(cancel));
        return spec.toBuilder()
                .setStartMillis(endMillis <= spec.getStartMillis() ? cancel.getStartMillis() : spec.getStartMillis())
                .setEndMillis(endMillis)
                .setRestoreWindowMillis(hardEndMillis - endMillis);
    }

    /** Returns the devices that a ramp leaves out. They have no load to return, and a confirmed release removes their period. */
    private RoaringBitmap findUnstartedDevices(CellEvent event, EventSpec cancel) {
        return cancel.getCancelRampMillis() == 0
                ? new RoaringBitmap()
                : Bitmaps.filterBitmap(
                        event.assignedDevices(),
                        deviceIndex -> data.shadows.getShadow(deviceIndex).getNotBeforeMillis() > context.timeMillis());
    }

    /** Returns whether {@link #advanceEvent} would change the unfinished event at {@code timeMillis}. */
    static boolean isWorkDue(CellData data, TrackedEvent tracked, long timeMillis, AdvanceTimeEntry advance) {
        return timeMillis >= getFinishMillis(data, tracked)
                || isEndDue(tracked.event(), timeMillis)
                || isStepDue(tracked.event(), timeMillis)
                || ResumeRule.isResumeDue(tracked, timeMillis, data.version.isVersion5())
                || isRenewalDue(tracked, timeMillis)
                || !Precooling.findDueDevices(tracked.event(), timeMillis).isEmpty()
                || RoaringBitmap.intersects(
                        tracked.findDevicesToRelease(timeMillis, advance.getAwaitsConfirmations()),
                        tracked.event().assignedDevices());
    }

    /** In version 5, an amend in a gap could leave a restoring event with the finish of the whole event. */
    private static long getFinishMillis(CellData data, TrackedEvent tracked) {
        CellEvent event = tracked.event();
        return event.getPhase() == EventPhase.EVENT_PHASE_RESTORING && event.isOpen() && !data.version.isVersion5()
                ? Math.min(tracked.schedule().getFinishMillis(), event.getHardEndMillis())
                : tracked.schedule().getFinishMillis();
    }

    /** Does what is due for an unfinished event. */
    void advanceEvent(TrackedEvent original, AdvanceTimeEntry advance) {
        boolean isElapsedTimeInDoubt = advance.getIsElapsedTimeInDoubt();
        long timeMillis = context.timeMillis();
        if (!isElapsedTimeInDoubt && !isWorkDue(data, original, timeMillis, advance)) {
            return;
        }
        TrackedEvent tracked = isElapsedTimeInDoubt ? suspendRenewals(original) : original;
        CellEvent event = tracked.event();
        if (timeMillis >= getFinishMillis(data, tracked)) {
            data.events.putEvent(finishOccurrence(tracked, event.getSpec()));
            return;
        }
        if (ResumeRule.isResumeDue(tracked, timeMillis, data.version.isVersion5())) {
            StepSelector selector = createSelector(event.getSpec());
            EventSpec step = data.version.isVersion5()
                    ? selector.selectResumedStep()
                    : selector.selectResumedStep(event.getSpec());
            // Each occurrence has its own duration limits.
            tracked = (step.getPosition().hasContinuedLogIndex()
                            ? tracked
                            : tracked.withoutLimits(event.selectedDevices()))
                    .withRevision(createRunningRevision(step))
                    .withSchedule(tracked.schedule().toBuilder()
                            .setFinishMillis(CellEvent.computeScheduledHardEndMillis(step)));
        } else if (isStepDue(event, timeMillis)) {
            tracked = tracked.withRevision(createRunningRevision(createSelector(event.getSpec())
                    .selectContinuedStep(event.getSpec())
                    .orElseThrow()));
        }
        // Nothing is sent at the end: each lease already expires at the device's offset in the restore window.
        if (isEndDue(event, timeMillis)) {
            tracked = tracked.withRevision(deriveRevision(event, event.getSpec(), EventPhase.EVENT_PHASE_RESTORING));
        }
        tracked = data.events.releaseDevices(
                tracked,
                tracked.findDevicesToRelease(timeMillis, advance.getAwaitsConfirmations()),
                AssignmentCause.ASSIGNMENT_CAUSE_PROGRAM_LIMIT,
                context);
        RoaringBitmap precooled = RoaringBitmap.and(
                Precooling.findDueDevices(event, timeMillis), tracked.event().assignedDevices());
        // An entry gives a device one state, so a renewal then waits for the next one.
        if (!precooled.isEmpty()) {
            tracked = updateCommands(tracked, precooled, CommandTimes.getPlannedBeginMillis(tracked.event()));
        } else if (isRenewalDue(tracked, timeMillis)) {
            tracked = renewLeases(tracked);
        }
        data.events.putEvent(tracked);
    }

    private TrackedEvent amendEvent(TrackedEvent tracked, EventRevision revision) {
        EventSpec spec = revision.spec();
        EventSpec previous = tracked.event().getSpec();
        TrackedEvent amended = tracked.withRevision(revision);
        if (!spec.getScope().equals(previous.getScope())) {
            RoaringBitmap outOfScope = Bitmaps.filterBitmap(
                    amended.event().assignedDevices(),
                    ScopeFilter.createFilter(spec.getScope(), data.devices).negate());
            amended = data.events.releaseDevices(
                    amended, outOfScope, AssignmentCause.ASSIGNMENT_CAUSE_SCOPE_CHANGE, context);
        }
        long previousBeginMillis = CommandTimes.getPlannedBeginMillis(tracked.event());
        if (CommandTimes.getPlannedBeginMillis(amended.event()) > Math.max(previousBeginMillis, context.timeMillis())) {
            // These devices may still obey the event that they were taken from, and a later begin would be a break
            // without a rest.
            amended = data.events.releaseDevices(
                    amended,
                    tracked.event().periods().findDevicesWithStartBy(),
                    AssignmentCause.ASSIGNMENT_CAUSE_PROGRAM_LIMIT,
                    context);
        }
        // A new target or priority changes no desired state. The next round acts on it.
        if (CommandTimes.getPlannedBeginMillis(amended.event()) == previousBeginMillis
                && spec.getEndMillis() == previous.getEndMillis()
                && spec.getRestoreWindowMillis() == previous.getRestoreWindowMillis()
                && spec.getPrecoolMillis() == previous.getPrecoolMillis()
                && spec.getActions().equals(previous.getActions())) {
            return amended;
        }
        return reissueCommands(amended, amended.event().assignedDevices(), previousBeginMillis, context.timeMillis())
                .withSchedule(createSchedule(spec, context.timeMillis()));
    }

    /** Commands {@code devices} again, which were assigned before the round that has changed the lead or the lease stagger. */
    TrackedEvent updateCommands(TrackedEvent tracked, RoaringBitmap devices, long previousBeginMillis) {
        CellEvent event = tracked.event();
        return reissueCommands(
                tracked.withRevision(deriveRevision(event, event.getSpec(), event.getPhase())),
                devices,
                previousBeginMillis,
                tracked.getLeaseStartMillis(context.timeMillis()));
    }

    /** Gives {@code assigned} commands with the times and actions of the newest revision of {@code tracked}. */
    private TrackedEvent reissueCommands(
            TrackedEvent tracked, RoaringBitmap assigned, long previousBeginMillis, long leaseStartMillis) {
        TrackedEvent amended = tracked;
        EventSpec spec = tracked.event().getSpec();
        long beginMillis = CommandTimes.getPlannedBeginMillis(tracked.event());
        boolean isBeginChanged = beginMillis != previousBeginMillis;
        // A duration limit counts from the begin. It follows a later one only once the device cannot have begun.
        long effectiveMillis = Math.max(beginMillis, context.timeMillis());
        boolean isAdvanced = effectiveMillis < previousBeginMillis;
        Map<Long, RoaringBitmap> limits = isAdvanced
                ? findLoweredLimits(amended, effectiveMillis)
                : findPostponedLimits(amended, previousBeginMillis);

        Function<Shadow, Shadow.Builder> reissueCommand = shadow -> {
            Shadow.Builder reissued = context.numberAsCommand(shadow.toBuilder())
                    .setEventRevision(spec.getRevision())
                    .setActions(spec.hasActions() ? spec.getActions() : shadow.getActions())
                    .setLeaseStartMillis(leaseStartMillis)
                    .setLeaseStaggerMillis(tracked.event().controllerState().getLeaseStaggerMillis())
                    .setRestoreStartMillis(spec.getEndMillis())
                    .setRestoreWindowMillis(spec.getRestoreWindowMillis());
            if (isBeginChanged) {
                reissued.setNotBeforeMillis(beginMillis > context.timeMillis() ? beginMillis : 0);
            }
            return reissued.clearPrecoolStartMillis();
        };
        RoaringBitmap remaining = assigned.clone();
        limits.forEach((limitEndMillis, devices) -> {
            reissueByType(
                    spec,
                    RoaringBitmap.and(remaining, devices),
                    shadow -> reissueCommand.apply(
                            shadow.toBuilder().setLimitEndMillis(limitEndMillis).build()));
            remaining.andNot(devices);
        });
        reissueByType(spec, remaining, reissueCommand);
        return limits.isEmpty() ? amended : amended.withReplacedLimits(limits);
    }

    private void reissueByType(EventSpec spec, RoaringBitmap devices, Function<Shadow, Shadow.Builder> reissueCommand) {
        RoaringBitmap thermostats = Precooling.filterDevices(data, spec, devices);
        data.shadows.reissueCommands(
                RoaringBitmap.andNot(devices, thermostats),
                shadow -> reissueCommand.apply(shadow).build());
        data.shadows.reissueCommands(thermostats, shadow -> {
            Shadow.Builder command = reissueCommand.apply(shadow);
            return command.setPrecoolStartMillis(Precooling.computeStartMillis(spec, command, context.timeMillis()))
                    .build();
        });
    }

    /** Returns the new limits of the devices whose present ones are too late for a begin at {@code beginMillis}. */
    private Map<Long, RoaringBitmap> findLoweredLimits(TrackedEvent tracked, long beginMillis) {
        Map<Long, RoaringBitmap> cohorts =
                data.programs.groupByLimitEnd(tracked.findExhaustedDevices(RoundApplier.NO_LIMIT), beginMillis);
        cohorts.forEach((limitEndMillis, devices) -> devices.andNot(tracked.findExhaustedDevices(limitEndMillis)));
        cohorts.values().removeIf(RoaringBitmap::isEmpty);
        return cohorts;
    }

    /** Returns the new limits of the devices that only pre-cool. They do not begin without a further command. */
    private Map<Long, RoaringBitmap> findPostponedLimits(TrackedEvent tracked, long previousBeginMillis) {
        CellEvent event = tracked.event();
        long beginMillis = CommandTimes.getPlannedBeginMillis(event);
        if (beginMillis <= previousBeginMillis || data.version.isVersion5()) {
            return Map.of();
        }
        RoaringBitmap precooled =
                RoaringBitmap.and(event.assignedDevices(), tracked.findExhaustedDevices(RoundApplier.NO_LIMIT));
        precooled.andNot(EventPeriods.findLimitedDevices(event.periods().getCohorts(), event.getSpec()));
        Map<Long, RoaringBitmap> cohorts = data.programs.groupByLimitEnd(precooled, beginMillis);
        cohorts.remove(RoundApplier.NO_LIMIT);
        return cohorts;
    }

    private TrackedEvent startRamp(TrackedEvent tracked, long finishMillis) {
        CellEvent event = tracked.event();
        // A second, shorter ramp keeps the first one's start, so that no device's release time moves later.
        long startMillis = event.getCancelMillis() + event.getSpec().getCancelDelayMillis();
        Shadow ramp = context.createShadow(ShadowKind.SHADOW_KIND_RAMP)
                .setEventId(event.getEventId())
                .setEventRevision(event.getSpec().getRevision())
                .setRestoreStartMillis(startMillis)
                .setRestoreWindowMillis(finishMillis - startMillis)
                .build();
        // The duration limit stays in the shadow, for an event that takes the device during the ramp.
        data.shadows.reissueCommands(event.assignedDevices(), shadow -> {
            Shadow.Builder next = ramp.toBuilder().setLimitEndMillis(shadow.getLimitEndMillis());
            // A connector that restarts during the ramp needs the action to continue the curtailment.
            return (data.version.isVersion5() || !shadow.hasActions() || shadow.getPrecoolStartMillis() != 0
                            ? next
                            : next.setActions(shadow.getActions()))
                    .build();
        });
        return tracked.withSchedule(tracked.schedule().toBuilder()
                .setFinishMillis(Math.min(finishMillis, tracked.schedule().getFinishMillis())));
    }

    private TrackedEvent renewLeases(TrackedEvent tracked) {
        CellEvent event = tracked.event();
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
    private TrackedEvent suspendRenewals(TrackedEvent tracked) {
        long lastExpiryMillis = context.timeMillis() + ControlTiming.MAX_LEASE.toMillis();
        return tracked.withSchedule(tracked.schedule().toBuilder()
                .setIsRenewalSuspended(true)
                .setFinishMillis(Math.min(lastExpiryMillis, tracked.schedule().getFinishMillis())));
    }

    private TrackedEvent releaseAllDevices(TrackedEvent tracked, AssignmentCause cause) {
        return data.events.releaseDevices(tracked, tracked.event().assignedDevices(), cause, context);
    }

    private EventRevision createRunningRevision(EventSpec spec) {
        return new EventRevision(
                context.logIndex(), context.timeMillis(), spec, EventPhase.EVENT_PHASE_RUNNING, 0, false);
    }

    private EventRevision deriveRevision(CellEvent event, EventSpec spec, EventPhase phase) {
        return new EventRevision(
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
                .setFinishMillis(CellEvent.computeScheduledHardEndMillis(spec));
    }

    private static boolean isStepDue(CellEvent event, long timeMillis) {
        return event.isRunning() && StepSelector.isStepDue(event.getSpec(), timeMillis);
    }

    private static boolean isEndDue(CellEvent event, long timeMillis) {
        return event.isRunning() && timeMillis >= event.getSpec().getEndMillis();
    }

    private static boolean isRenewalDue(TrackedEvent tracked, long timeMillis) {
        return tracked.event().getCancelMillis() == 0
                && !tracked.schedule().getIsRenewalSuspended()
                && !tracked.event().assignedDevices().isEmpty()
                && timeMillis >= tracked.schedule().getRenewalMillis() + ControlTiming.RENEWAL_INTERVAL.toMillis();
    }
}
