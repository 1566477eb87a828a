package io.gridshed.center.openadr;

import static io.gridshed.client.operator.Checks.checkInput;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.openadr.Messages.Event;
import io.gridshed.center.openadr.Messages.Program;
import io.gridshed.center.openadr.StepGuards.Extent;
import io.gridshed.center.service.Caller;
import io.gridshed.center.service.EventQuoter;
import io.gridshed.center.service.RequestRunner;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Scope;
import io.gridshed.core.center.EventTable;
import io.gridshed.core.center.proto.AmendEvent;
import io.gridshed.core.center.proto.CreateEvent;
import io.gridshed.core.center.proto.EventLink;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.OpenAdrObject;
import io.gridshed.core.center.proto.OperatorRequest;
import io.gridshed.core.center.proto.Refusal;
import io.gridshed.core.center.proto.Share;
import io.gridshed.core.center.proto.TargetStep;
import io.gridshed.core.dispatch.proto.CapacityQuote;
import io.gridshed.core.region.ControlTiming;
import io.gridshed.core.region.ReplacedEventIds;
import io.gridshed.server.registry.RegionViews;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Turns the revisions of an OpenADR event into dispatch events. Each method commits one entry, which applies only if
 * {@code base} is still the stored object; otherwise it throws a refusal. Thread-safe.
 */
final class EventDispatcher {
    private static final int MAX_NAME_LENGTH = 400;
    private static final int HIGHEST_PRIORITY = 100;

    private static final long OCCURRENCE_RETRY_MILLIS = 30_000;

    private final OpenAdrSettings settings;
    private final CenterReplica replica;
    private final ObjectStore store;
    private final EventQuoter quoter;

    EventDispatcher(OpenAdrSettings settings, CenterReplica replica, ObjectStore store, EventQuoter quoter) {
        this.settings = settings;
        this.replica = replica;
        this.store = store;
        this.quoter = quoter;
    }

    /**
     * Makes {@code event} the next revision of {@code base}.
     *
     * @param modifiedMillis when the revision was written; a start of "now" stands for this time in its first revision
     */
    void reviseEvent(Caller caller, OpenAdrObject base, Event event, Program program, long modifiedMillis) {
        String document = Documents.formatDocument(event);
        int revision = base.getLink().getRevision() + 1;
        store.commitRequest(
                caller,
                revision == 1 ? "create_event" : "amend_event",
                ImmutableMap.of("id", base.getId(), "revision", revision, "event", Documents.toTree(event)),
                operation -> {
                    OpenAdrObject.Builder object = ObjectStore.createSuccessor(base)
                            .setDocument(document)
                            .setParentId(event.programId())
                            .setModifiedMillis(modifiedMillis);
                    EventLink.Builder link =
                            object.getLinkBuilder().setRevision(revision).clearOperatorAmendMillis();
                    PresentTime time = PresentTime.readTime(replica);
                    String lastEventId = Iterables.getLast(link.getEventIdsList(), "");
                    if (base.getChangeCount() > 0) {
                        SeriesPeriods.recordRevision(
                                base,
                                link,
                                replica.readState(state -> state.getEvents().findEvent(lastEventId)),
                                time.earliestMillis());
                    }
                    planSteps(link, event, program, modifiedMillis, time);
                    prepareOperation(operation, base, link, event, program, time);
                    operation.getOpenadrChangeBuilder().setObject(object);
                });
    }

    /** Returns whether {@code event}, taken as a first revision, has a step that has not ended. */
    boolean hasRemainingStep(Event event, Program program, long modifiedMillis) {
        var planner = new StepPlanner(event, program, settings);
        planner.checkFirstRevision(modifiedMillis);
        long nowMillis = replica.getEpochMillis();
        return StepPlanner.findStep(planner.planSteps(modifiedMillis, nowMillis), nowMillis)
                .isPresent();
    }

    /** Cancels every dispatch event of {@code base}, at once and for good. */
    void cancelEvent(Caller caller, OpenAdrObject base, boolean isDeleted) {
        OpenAdrObject.Builder object = store.reviseObject(base).setIsDeleted(isDeleted);
        int revision = base.getLink().getRevision() + 1;
        object.getLinkBuilder()
                .setRevision(revision)
                .setIsCancelled(true)
                .clearActiveEventId()
                .clearSteps();
        store.commitRequest(
                caller,
                isDeleted ? "delete_event" : "cancel_event",
                ImmutableMap.of("id", base.getId(), "revision", revision),
                operation -> operation
                        .getOpenadrChangeBuilder()
                        .setObject(object)
                        .addAllCancelledEventIds(base.getLink().getEventIdsList()));
    }

    /** Amends the active event if a step has begun that has another target, or that ends an operator's amend. */
    void applyCurrentStep(OpenAdrObject base) {
        EventLink link = base.getLink();
        long nowMillis = replica.getEpochMillis();
        StepPlanner.findStep(link.getStepsList(), nowMillis)
                .filter(step -> step.getStartMillis() <= nowMillis
                        && (step.getWatts() != link.getAppliedWatts() || followsOperatorAmend(link, step)))
                .filter(_ -> findActiveEvent(link)
                        .filter(active -> !isCancelledByOperator(active) && nowMillis < active.getEndMillis())
                        .isPresent())
                .ifPresent(step -> {
                    // With a fixed key, a refused step is in the log once however often it is tried.
                    String key = "openadr-step-%s-%d-%d"
                            .formatted(base.getId(), base.getChangeCount(), step.getStartMillis());
                    OpenAdrObject.Builder object = ObjectStore.createSuccessor(base);
                    AmendEvent.Builder amend = AmendEvent.newBuilder()
                            .setEventId(link.getActiveEventId())
                            .setTargetWatts(step.getWatts());
                    if (followsOperatorAmend(link, step)) {
                        selectStep(object.getLinkBuilder(), step);
                        amend.setEndMillis(object.getLink().getOccurrenceEndMillis());
                    } else {
                        object.getLinkBuilder().setAppliedWatts(step.getWatts());
                    }
                    store.commitRequest(
                            new Caller(base.getClientId(), key),
                            "step_event",
                            ImmutableMap.of("id", base.getId(), "target_mw", RegionViews.toMegawatts(step.getWatts())),
                            operation -> operation
                                    .setAmendEvent(amend)
                                    .getOpenadrChangeBuilder()
                                    .setObject(object));
                });
    }

    /**
     * Schedules the next occurrence once the active event has ended, so that operators can see and cancel it. Also
     * dispatches the rest of the present occurrence, if its extension reached a region too late.
     */
    void scheduleNextOccurrence(OpenAdrObject base) {
        EventLink link = base.getLink();
        long nowMillis = replica.getEpochMillis();
        List<TargetStep> steps = link.getStepsList().stream()
                .filter(step -> nowMillis < step.getEndMillis())
                .toList();
        EventRecord previous = steps.isEmpty() ? null : findActiveEvent(link).orElse(null);
        if (previous == null || isCancelledByOperator(previous)) {
            return;
        }
        if (!findLapsedRegions(link, previous, nowMillis).isEmpty()) {
            createOccurrence(base, previous, steps.getFirst());
        } else if (previous.getEndMillis() <= nowMillis) {
            long previousEndMillis = link.getOccurrenceEndMillis();
            steps.stream()
                    .filter(step -> (previousEndMillis != 0 && previousEndMillis < step.getStartMillis())
                            || followsOperatorAmend(link, step))
                    .findFirst()
                    .ifPresent(step -> createOccurrence(base, previous, step));
        }
    }

    /** Returns the regions in which {@code active} ended before an extension arrived whose steps are still due. */
    static Set<String> findLapsedRegions(EventLink link, EventRecord active, long nowMillis) {
        return nowMillis < link.getOccurrenceEndMillis()
                        && link.getStepsCount() > 0
                        && link.getOperatorAmendMillis() == 0
                        && !active.getIsCancelled()
                ? Maps.filterValues(active.getSharesMap(), EventDispatcher::hasLapsed)
                        .keySet()
                : Set.of();
    }

    private static boolean hasLapsed(Share share) {
        return EventTable.isClosed(share) && !share.getIsCancelledLocally();
    }

    private static boolean followsOperatorAmend(EventLink link, TargetStep step) {
        return link.getOperatorAmendMillis() != 0 && link.getOperatorAmendMillis() < step.getStartMillis();
    }

    private void createOccurrence(OpenAdrObject base, EventRecord previous, TargetStep step) {
        // A key has one decision, so this one limits the rate of retries after a refusal.
        String key = "openadr-occurrence-%s-%d-%d"
                .formatted(base.getId(), base.getChangeCount(), replica.getEpochMillis() / OCCURRENCE_RETRY_MILLIS);
        store.commitRequest(
                new Caller(base.getClientId(), key), "resume_event", ImmutableMap.of("id", base.getId()), operation -> {
                    OpenAdrObject.Builder object = ObjectStore.createSuccessor(base);
                    EventLink.Builder link = object.getLinkBuilder();
                    selectStep(link, step);
                    Scope scope = RegionViews.describeScope(previous.getNamedRegionsList(), previous.getScope());
                    prepareCreation(
                            operation,
                            base,
                            link,
                            createRequest(base, link, step, previous.getName(), scope, previous.getPriority()),
                            /* replacesActive= */ replica.getEpochMillis() < previous.getEndMillis());
                    operation.getOpenadrChangeBuilder().setObject(object);
                });
    }

    private static void selectStep(EventLink.Builder link, TargetStep step) {
        link.setAppliedWatts(step.getWatts())
                .clearOperatorAmendMillis()
                .setOccurrenceEndMillis(StepPlanner.findOccurrenceEndMillis(link.getStepsList(), step));
    }

    /** The new dispatch event inherits the opt-outs and regional cancels of the earlier ones of {@code link}. */
    private void prepareCreation(
            OperatorRequest.Builder operation,
            OpenAdrObject base,
            EventLink.Builder link,
            EventRequest request,
            boolean replacesActive) {
        Map<String, CapacityQuote> quotes =
                quoter.prepareCreation(request, Iterables.getLast(link.getEventIdsList(), ""), operation);
        if (operation.hasRefusal()) {
            return;
        }
        CreateEvent.Builder creation = operation.getCreateEventBuilder();
        List<EventRecord> earlierEvents = replica.readState(state -> link.getEventIdsList().stream()
                .flatMap(eventId -> state.getEvents().findEvent(eventId).stream())
                .toList());
        if (!earlierEvents.isEmpty()) {
            SuccessorQuotes.addHeldCapacity(
                    creation, quotes, earlierEvents.getLast(), replacesActive, replica.getEpochMillis());
            SuccessorQuotes.keepUnreachableShares(creation, earlierEvents, replacesActive);
            creation.getEventBuilder()
                    .addAllSeriesPeriods(SeriesPeriods.listPeriods(base, link))
                    .setReplacementMillis(replica.getEpochMillis());
            SeriesPeriods.excludePeriodsOutsideScope(creation, earlierEvents);
        }
        if (replacesActive) {
            operation.getOpenadrChangeBuilder().addCancelledEventIds(link.getActiveEventId());
        }
        EventRecord.Builder created = creation.getEventBuilder();
        created.addAllReplacedEventIds(ReplacedEventIds.selectListedIds(link.getEventIdsList()));
        created.setOmittedReplacedCount(link.getEventIdsCount() - created.getReplacedEventIdsCount());
        link.addEventIds(created.getEventId()).setActiveEventId(created.getEventId());
    }

    /** Returns whether an operator cancelled the active event, at the center or in every region. */
    static boolean isCancelledByOperator(EventRecord active) {
        return active.getIsCancelled() || EventTable.isCancelledInEveryRegion(active);
    }

    /**
     * Returns a link to the dispatch events that exist for {@code id}, which has no stored object. A center that was
     * restored from a backup recovers later dispatch events from the regions, but not their OpenADR objects.
     */
    EventLink recoverLink(String id) {
        List<String> eventIds = replica.readState(state -> IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> ReplacedEventIds.formatEventId(id, number))
                .takeWhile(eventId -> state.getEvents().findEvent(eventId).isPresent())
                .toList());
        return EventLink.newBuilder()
                .addAllEventIds(eventIds)
                .setActiveEventId(Iterables.getLast(eventIds, ""))
                .build();
    }

    Optional<EventRecord> findActiveEvent(EventLink link) {
        return replica.readState(state -> state.getEvents().findEvent(link.getActiveEventId()));
    }

    /** An amendment restarts neither the steps of an event that starts "now" nor the bound of an open-ended one. */
    private void planSteps(
            EventLink.Builder link, Event event, Program program, long modifiedMillis, PresentTime time) {
        var planner = new StepPlanner(event, program, settings);
        boolean isNew = link.getRevision() == 1 && link.getEventIdsCount() == 0;
        long nowMillis = isNew ? time.nowMillis() : time.earliestMillis();
        if (isNew) {
            planner.checkFirstRevision(Math.min(modifiedMillis, nowMillis));
        }
        boolean keepsBound = link.getOpenEndedStartMillis() != 0
                && StepPlanner.findStep(link.getStepsList(), nowMillis).isPresent();
        long dispatchMillis = Math.min(
                nowMillis,
                keepsBound
                        ? link.getOpenEndedStartMillis()
                        : findActiveEvent(link.build())
                                .filter(active -> nowMillis < active.getEndMillis())
                                .map(EventRecord::getStartMillis)
                                .orElse(nowMillis));
        link.clearSteps().clearOpenEndedStartMillis().clearPeriodEndMillis();
        if (!planner.hasPayload()) {
            return;
        }
        if (!planner.isAnchored()) {
            link.clearAnchorMillis();
        } else if (link.getAnchorMillis() == 0) {
            time.requireCheckedClock(!isNew);
            link.setAnchorMillis(Math.min(modifiedMillis, nowMillis));
        }
        link.addAllSteps(planner.planSteps(link.getAnchorMillis(), dispatchMillis))
                .setPeriodEndMillis(planner.getPeriodEndMillis(link.getAnchorMillis()));
        if (link.getStepsCount() > 0 && planner.isOpenEnded(link.getAnchorMillis())) {
            time.requireCheckedClock(!isNew && !keepsBound);
            link.setOpenEndedStartMillis(
                    Math.max(dispatchMillis, link.getSteps(0).getStartMillis()));
        }
    }

    private void prepareOperation(
            OperatorRequest.Builder operation,
            OpenAdrObject base,
            EventLink.Builder link,
            Event event,
            Program program,
            PresentTime time) {
        long nowMillis = time.earliestMillis();
        Optional<EventRecord> active = findActiveEvent(base.getLink());
        if (link.getIsCancelled()
                || link.getIsCancelledByOperator()
                || active.filter(EventDispatcher::isCancelledByOperator).isPresent()) {
            operation.setRefusal(RequestRunner.createRefusal(
                    Refusal.Reason.REASON_CONFLICT,
                    "eventID=%s was cancelled%s, which is final; create a new event"
                            .formatted(base.getId(), link.getIsCancelled() ? "" : " by an operator")));
            return;
        }
        Optional<EventRecord> unfinished = active.filter(record -> nowMillis < record.getEndMillis());
        Optional<TargetStep> step = StepPlanner.findStep(link.getStepsList(), nowMillis);
        time.requireCheckedClock(!step.equals(StepPlanner.findStep(link.getStepsList(), time.nowMillis())));
        if (step.isEmpty()) {
            checkInput(
                    base.getChangeCount() > 0 || active.isPresent() || link.getStepsCount() == 0,
                    "Every interval that sheds has already ended");
            // The amendment ends the event, so devices return as they do at its end.
            unfinished.ifPresent(record -> {
                link.clearActiveEventId();
                operation.getOpenadrChangeBuilder().addCancelledEventIds(record.getEventId());
                setRestoreRamp(operation, record);
            });
            return;
        }
        selectStep(link, step.get());
        EventRequest request = createRequest(base, link, event, program, step.get());
        EventRecord planned;
        if (unfinished.isPresent() && canAmend(unfinished.get(), request, nowMillis)) {
            operation
                    .getAmendEventBuilder()
                    .setEventId(link.getActiveEventId())
                    .setTargetWatts(step.get().getWatts())
                    .setEndMillis(link.getOccurrenceEndMillis());
            planned = unfinished.get();
        } else {
            // A first dispatch event needs a region's quote, and is refused without one.
            time.requireCheckedClock(link.getEventIdsCount() > 0);
            prepareCreation(operation, base, link, request, unfinished.isPresent());
            CreateEvent creation = operation.getCreateEvent();
            if (creation.getCapacityWattsCount() == 0) {
                // Refused, or no region answered. The state machine's refusal says so, and a guard would only mislead.
                return;
            }
            // The quote has checked the clock, but the steps were planned before it.
            time.requireCheckedClock(
                    Math.abs(replica.getEpochMillis() - time.nowMillis()) > ControlTiming.MAX_SERVER_SKEW.toMillis());
            // Unlike a postponement, a zero or a gap at the present time ends the shed with its restore window.
            boolean isInGap = nowMillis < step.get().getStartMillis()
                    && new StepPlanner(event, program, settings).getStartMillis(link.getAnchorMillis()) <= nowMillis;
            unfinished
                    .filter(record -> isInGap && record.getStartMillis() <= nowMillis)
                    .ifPresent(record -> setRestoreRamp(operation, record));
            // The quote lets the replaced event run to its end, and so omits the devices that would then be resting.
            double replacedCapacityWatts = unfinished
                    .filter(record -> SuccessorQuotes.hasSameScope(creation.getEvent(), record))
                    .map(EventRecord::getQuotedCapacityWatts)
                    .orElse(0.0);
            planned = creation.getEvent().toBuilder()
                    .setQuotedCapacityWatts(
                            Math.max(replacedCapacityWatts, SuccessorQuotes.sumValues(creation.getCapacityWattsMap())))
                    .build();
        }
        if (!settings.getProgram(program.programName()).confirm()) {
            // No guard has compared the accepted steps with the capacity of other devices.
            Extent accepted = active.filter(record -> !SuccessorQuotes.hasDisjointScope(record, planned))
                    .map(record -> StepGuards.measureExtent(base.getLink(), record.getStartMillis(), nowMillis))
                    .orElse(Extent.NONE);
            Extent requested = StepGuards.measureExtent(link, planned.getStartMillis(), nowMillis);
            List<String> warnings = StepGuards.findWarnings(planned, requested, accepted, quoter.getGuardLimits());
            if (!warnings.isEmpty()) {
                operation.setRefusal(RequestRunner.createRefusal(
                        Refusal.Reason.REASON_CONFIRMATION_REQUIRED,
                        "%s To accept such events, set settings.openadr.programs.%s.confirm in cluster.yaml."
                                .formatted(String.join(" ", warnings), program.programName())));
            }
        }
    }

    private static void setRestoreRamp(OperatorRequest.Builder operation, EventRecord cancelled) {
        operation
                .getOpenadrChangeBuilder()
                .setCancelRampMillis(CancelRequest.limitRampMillis(cancelled.getRestoreWindowMillis()));
    }

    private EventRequest createRequest(
            OpenAdrObject base, EventLink.Builder link, Event event, Program program, TargetStep step) {
        Integer priority = event.priority();
        String name =
                Ascii.truncate(requireNonNullElse(event.eventName(), program.programName()), MAX_NAME_LENGTH, "...");
        Scope scope = Targets.resolveScope(
                requireNonNullElse(event.targets(), List.of()),
                settings.getProgram(program.programName()).scope(),
                settings.targets());
        return createRequest(
                base,
                link,
                step,
                "OpenADR: " + name,
                scope,
                priority == null ? EventRequest.DEFAULT_PRIORITY : Math.max(0, HIGHEST_PRIORITY - priority));
    }

    private static EventRequest createRequest(
            OpenAdrObject base, EventLink.Builder link, TargetStep step, String name, Scope scope, int priority) {
        return new EventRequest(
                ReplacedEventIds.formatEventId(base.getId(), link.getEventIdsCount() + 1),
                name,
                scope,
                RegionViews.toMegawatts(step.getWatts()),
                Instant.ofEpochMilli(step.getStartMillis()),
                Instant.ofEpochMilli(link.getOccurrenceEndMillis()),
                /* durationS= */ null,
                /* restoreWindowS= */ null,
                /* rampInS= */ null,
                priority,
                /* confirm= */ true);
    }

    /** A dispatch event's start, scope and priority are fixed. A change of one replaces the event, as does its end in a region. */
    private boolean canAmend(EventRecord current, EventRequest request, long nowMillis) {
        EventRecord draft = quoter.createDraft(request, "");
        long startMillis = RegionViews.toEpochMillis(request.start());
        return Math.max(nowMillis, startMillis) == Math.max(nowMillis, current.getStartMillis())
                && draft.getScope().equals(current.getScope())
                && draft.getNamedRegionsList().equals(current.getNamedRegionsList())
                && draft.getPriority() == current.getPriority()
                && current.getSharesMap().values().stream().noneMatch(EventDispatcher::hasLapsed);
    }
}
