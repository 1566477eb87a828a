package io.gridshed.center.openadr;

import static io.gridshed.files.format.Checks.checkInput;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.center.events.EventQuoter;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.EventSchedules;
import io.gridshed.centerstate.EventTable;
import io.gridshed.centerstate.OpenAdrTable;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Scope;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.cell.TimePeriod;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.EventLink;
import io.gridshed.proto.center.EventLinkOrBuilder;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.GuardLimits;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.Refusal;
import io.gridshed.proto.center.Share;
import io.gridshed.server.openadr.Messages.Event;
import io.gridshed.server.openadr.Messages.Program;
import io.gridshed.server.openadr.OpenAdrJson;
import io.gridshed.server.registry.StepViews;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Makes an event follow the revisions of an OpenADR event, and creates another for a shed after its end. Each change commits one entry, which applies only if {@code base} is
 * still the stored object; otherwise it throws a refusal. Thread-safe.
 */
record EventDispatcher(
        OpenAdrSettings settings, CenterReplica replica, ObjectStore store, EventQuoter quoter, CellLinks links) {
    private static final int MAX_NAME_LENGTH = 400;
    private static final int HIGHEST_PRIORITY = 100;

    /** The next event of a schedule waits for a cut-off region, which it would leave out, until this long before its start. */
    private static final long MIN_LEAD_MILLIS = Duration.ofMinutes(10).toMillis();

    /** Up to this long after a shed from "now" has ended, a shorter one with its values is a late amendment, and no new dispatch. */
    private static final long MAX_SHORTENING_DELAY_MILLIS =
            Duration.ofMinutes(5).toMillis();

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
                    EventLink.Builder link = object.getLinkBuilder().setRevision(revision);
                    var planner = new StepPlanner(event, program, settings);
                    if (revision == 1
                            && link.getEventIdsCount() == 0
                            && (planner.hasPayload() || !isOnlyForTelemetry(event, planner))) {
                        planner.checkFirstRevision(modifiedMillis);
                    }
                    deriveRequestedEnd(link, base, program);
                    if (isNewDispatch(base, planner, program, modifiedMillis)) {
                        link.clearAnchorMillis();
                    }
                    setAnchors(link, planner, findEvent(base), modifiedMillis);
                    prepareOperation(operation, object, event, program);
                    quoter.limitUnlessGridOperator(operation);
                    // The center creates the later events by itself, so no threshold would apply to them.
                    checkInput(
                            link.getNextShedMillis() == 0 || !operation.hasApprovalRule(),
                            "All sheds must lie within 7 days, unless the token has the role openadr");
                    if (operation.hasCreateEvent()) {
                        link.addEventIds(operation.getCreateEvent().getEvent().getEventId());
                    }
                    operation.getOpenadrChangeBuilder().setObject(object);
                });
    }

    /** Returns whether {@code event}, taken as a first revision, has a step that sheds and has not ended, or is only for telemetry. */
    boolean hasRemainingStep(Event event, Program program, long modifiedMillis) {
        var planner = new StepPlanner(event, program, settings);
        if (isOnlyForTelemetry(event, planner)) {
            return true;
        }
        planner.checkFirstRevision(modifiedMillis);
        return planner.shedsAfter(modifiedMillis, replica.getEpochMillis());
    }

    private static boolean isOnlyForTelemetry(Event event, StepPlanner planner) {
        return !planner.hasShed() && !TelemetryReports.listDescriptors(event).isEmpty();
    }

    /** Cancels the event of {@code base}, at once and for good. */
    void cancelEvent(Caller caller, OpenAdrObject base, boolean isDeleted) {
        OpenAdrObject.Builder object = store.reviseObject(base).setIsDeleted(isDeleted);
        int revision = base.getLink().getRevision() + 1;
        object.getLinkBuilder().setRevision(revision).setIsCancelled(true);
        store.commitRequest(
                caller,
                isDeleted ? "delete_event" : "cancel_event",
                ImmutableMap.of("id", base.getId(), "revision", revision),
                operation -> operation
                        .getOpenadrChangeBuilder()
                        .setObject(object)
                        .addAllCancelledEventIds(base.getLink().getEventIdsList()));
    }

    /** Returns whether an operator cancelled the event of {@code object}, at the center or in every region of its scope. */
    boolean isCancelledByOperator(OpenAdrObject object) {
        EventLink link = object.getLink();
        return link.getIsCancelledByOperator()
                || findEvent(object)
                        .filter(event -> (event.getIsCancelled() && !link.getIsCancelled())
                                || event.getSharesMap().values().stream()
                                        .allMatch(EventDispatcher::isCancelledOrOutOfScope))
                        .isPresent();
    }

    /** Returns an error if {@code document}, the revision in {@code object}, continues a shed of its event, which has ended. */
    Optional<String> findEndError(OpenAdrObject object, Event document, Program program) {
        long nowMillis = replica.getEarliestEpochMillis();
        var planner = new StepPlanner(document, program, settings);
        EventLink link = object.getLink();
        long anchorMillis = link.getAnchorMillis();
        return findEvent(object)
                .filter(event -> EventTable.hasEnded(event, nowMillis) && planner.shedsAfter(anchorMillis, nowMillis))
                .filter(event -> EventSteps.listOccurrences(planSteps(planner, link, nowMillis), nowMillis).stream()
                        .findFirst()
                        .filter(next -> Math.max(next.getStartMillis(), link.getOpenEndedStartMillis())
                                >= computeMinNextStartMillis(link, event, nowMillis))
                        .isEmpty())
                .map(event -> "event_id=%s has ended%s, which is final; create a new event, or a shed that starts later"
                        .formatted(
                                event.getEventId(),
                                planner.isOpenEnded(anchorMillis)
                                        ? " after open_ended_duration=" + settings.openEndedDuration()
                                        : ""));
    }

    /** @param fromMillis the time from which the steps of a recurring event are needed */
    private static List<EventStep> planSteps(StepPlanner planner, EventLinkOrBuilder link, long fromMillis) {
        long anchorMillis = link.getAnchorMillis();
        return planner.planSteps(
                anchorMillis, planner.isRecurring(anchorMillis) ? fromMillis : link.getOpenEndedStartMillis());
    }

    /** A new event would escape the opt-outs, the duration limits and the operator's earlier end of a shed that it continued. */
    private static long computeMinNextStartMillis(EventLink link, EventRecord ended, long nowMillis) {
        long endMillis = ended.getEndMillis();
        if (nowMillis < endMillis || endMillis < link.getRequestedEndMillis()) {
            return Math.max(endMillis, link.getRequestedEndMillis());
        }
        return EventSchedules.getTargetWatts(ended, endMillis - 1) > 0 ? endMillis : 0;
    }

    /** Returns whether the event of {@code object} has ended, and its unchanged document needs another. */
    boolean isNextEventDue(OpenAdrObject object) {
        long nowMillis = replica.getEarliestEpochMillis();
        return OpenAdrTable.hasNextShed(object)
                && links.listLinks().stream()
                        .allMatch(link -> isRegionReady(link, object.getLink().getNextShedMillis() - nowMillis))
                && !isCancelledByOperator(object)
                && findEvent(object)
                        .filter(event -> !EventTable.hasEnded(event, nowMillis))
                        .isEmpty();
    }

    /** Returns whether the region answers and its cancels are merged, or a shed in {@code leadMillis} cannot wait for that. */
    private boolean isRegionReady(CellLink link, long leadMillis) {
        if (link.isCutOff() || leadMillis <= 0) {
            return leadMillis <= MIN_LEAD_MILLIS;
        }
        long mergedSequence = replica.readState(
                state -> state.getCells().getCell(link.getRegion()).getLocalActionSequence());
        return link.findRecentContact()
                .filter(contact -> contact.status().getLastLocalActionSequence() <= mergedSequence)
                .isPresent();
    }

    /** Returns a link to the events of {@code id}, if any exist. A restored center may have recovered them without their OpenADR object. */
    EventLink recoverLink(String id) {
        return replica.readState(state -> state.getOpenAdr()
                        .linkRecoveredEvents(
                                OpenAdrObject.newBuilder().setId(id).build()))
                .getLink();
    }

    Optional<EventRecord> findEvent(OpenAdrObject object) {
        return replica.readState(state -> state.getEvents().findEvent(OpenAdrTable.getEventId(object)))
                .filter(_ -> object.getLink().getEventIdsCount() > 0);
    }

    /**
     * Returns whether "now" in the revision of {@code planner} stands for that revision's time, since {@code base} is at 0 with no shed left.
     * Refuses changed sheds that would lie wholly in the past of an event that has ended.
     */
    private boolean isNewDispatch(OpenAdrObject base, StepPlanner planner, Program program, long modifiedMillis) {
        EventLink link = base.getLink();
        long anchorMillis = link.getAnchorMillis();
        if (anchorMillis == 0 || !planner.hasShed() || !planner.isAnchored()) {
            return false;
        }
        if (base.hasOrigin() && link.getEventIdsCount() == 0) {
            return true;
        }
        long nowMillis = replica.getEarliestEpochMillis();
        if (link.getIsCancelled() || isCancelledByOperator(base)) {
            return false;
        }
        StepPlanner storedPlanner = findStoredPlanner(base, program).orElse(null);
        if (storedPlanner == null) {
            return false;
        }
        List<EventStep> storedSteps = storedPlanner.planSteps(anchorMillis, anchorMillis);
        List<EventStep> storedSheds = listShedSteps(storedSteps);
        if (storedSheds.isEmpty()) {
            return true;
        }
        List<EventStep> steps = planner.planSteps(anchorMillis, anchorMillis);
        // A poll can see a revision long after it was written.
        long writtenMillis = Math.min(modifiedMillis, nowMillis);
        if (storedSteps.getLast().getWatts() == 0 && !storedPlanner.shedsAfter(anchorMillis, writtenMillis)) {
            // A revision that repeats the past sheds, and at most appends remaining ones, edits that dispatch.
            List<EventStep> sheds = listShedSteps(steps);
            boolean isRepeated = Collections.indexOfSubList(sheds, storedSheds) == 0
                    || isLateShortening(sheds, storedSheds, writtenMillis);
            boolean isNew = !isRepeated
                    || (sheds.size() > storedSheds.size() && !planner.shedsAfter(anchorMillis, writtenMillis));
            if (isNew || writtenMillis < storedSteps.getLast().getEndMillis()) {
                return isNew;
            }
        }
        checkInput(
                planner.shedsAfter(anchorMillis, nowMillis)
                        || findEvent(base)
                                .filter(event -> EventTable.hasEnded(event, nowMillis))
                                .isEmpty()
                        || storedSteps.equals(steps),
                "Every interval that sheds has already ended, since the start 0001-01-01 stands for %s; send an absolute start"
                        .formatted(Instant.ofEpochMilli(anchorMillis)));
        return false;
    }

    /** Returns whether {@code sheds} only shorten {@code storedSheds}, which ended just before {@code writtenMillis}, and at most append future ones. */
    private static boolean isLateShortening(List<EventStep> sheds, List<EventStep> storedSheds, long writtenMillis) {
        return writtenMillis - storedSheds.getLast().getEndMillis() <= MAX_SHORTENING_DELAY_MILLIS
                && !sheds.isEmpty()
                && sheds.getFirst().getStartMillis() == storedSheds.getFirst().getStartMillis()
                && sheds.stream().skip(storedSheds.size()).allMatch(shed -> shed.getStartMillis() >= writtenMillis)
                && IntStream.range(0, Math.min(sheds.size(), storedSheds.size()))
                        .allMatch(index -> {
                            EventStep shed = sheds.get(index);
                            EventStep stored = storedSheds.get(index);
                            return shed.getWatts() == stored.getWatts()
                                    && shed.getStartMillis() <= stored.getStartMillis()
                                    && shed.getEndMillis() - shed.getStartMillis()
                                            <= stored.getEndMillis() - stored.getStartMillis();
                        });
    }

    /** Returns nothing if the program or its settings have changed, so that the revision in {@code base} is no longer valid. */
    private Optional<StepPlanner> findStoredPlanner(OpenAdrObject base, Program program) {
        try {
            Event stored = OpenAdrJson.parseDocument(Documents.readStoredDocument(base), Event.class);
            var planner = new StepPlanner(stored, program, settings);
            long anchorMillis = base.getLink().getAnchorMillis();
            var _ = planner.planSteps(anchorMillis, anchorMillis);
            return Optional.of(planner);
        } catch (InvalidInputException _) {
            return Optional.empty();
        }
    }

    /** A link of version 5 lacks the requested end, without which an operator's earlier end would pass for it. */
    private void deriveRequestedEnd(EventLink.Builder link, OpenAdrObject base, Program program) {
        Optional<EventRecord> current = findEvent(base);
        if (link.getRequestedEndMillis() != 0 || current.isEmpty()) {
            return;
        }
        if (link.getOpenEndedStartMillis() != 0) {
            link.setRequestedEndMillis(
                    Math.max(link.getOpenEndedStartMillis(), current.get().getStartMillis())
                            + settings.openEndedDuration().toMillis());
        } else if (!base.getDocument().isEmpty()) {
            long anchorMillis = link.getAnchorMillis();
            findStoredPlanner(base, program)
                    .filter(planner -> !planner.isRecurring(anchorMillis))
                    .map(planner -> listShedSteps(planner.planSteps(anchorMillis, anchorMillis)))
                    .filter(sheds -> !sheds.isEmpty())
                    .ifPresent(
                            sheds -> link.setRequestedEndMillis(sheds.getLast().getEndMillis()));
        }
    }

    private static List<EventStep> listShedSteps(List<EventStep> steps) {
        return steps.stream().filter(step -> step.getWatts() > 0).toList();
    }

    /** Stores the times on which the steps depend besides the document. An amendment moves neither, but restarts an open-ended shed that has ended. */
    private void setAnchors(
            EventLink.Builder link, StepPlanner planner, Optional<EventRecord> current, long modifiedMillis) {
        if (!planner.hasPayload()) {
            return;
        }
        if (!planner.isAnchored()) {
            link.clearAnchorMillis();
        } else if (link.getAnchorMillis() == 0) {
            link.setAnchorMillis(Math.min(modifiedMillis, readCheckedMillis()));
        }
        if (!planner.isOpenEnded(link.getAnchorMillis())) {
            link.clearOpenEndedStartMillis();
        } else if (link.getOpenEndedStartMillis() == 0
                || current.filter(event -> event.getEndMillis() <= replica.getEarliestEpochMillis())
                        .isPresent()) {
            // The bound counts from the start of a shed that is under way.
            long nowMillis = readCheckedMillis();
            link.setOpenEndedStartMillis(current.stream()
                    .flatMap(event -> EventSteps.listOccurrences(EventSchedules.listSteps(event), nowMillis).stream()
                            .map(occurrence -> Math.max(event.getStartMillis(), occurrence.getStartMillis())))
                    .reduce(nowMillis, Math::min));
        }
    }

    /** Fails with a status that makes the client repeat the request if no region has checked the clock, which may then be far ahead. */
    private long readCheckedMillis() {
        if (replica.getTimeSource().isUnchecked()) {
            throw ProblemType.UNAVAILABLE.createException("The effect of this revision depends on the present time,"
                    + " and this node reaches no region to check its clock. Nothing has changed; repeat the request.");
        }
        return replica.getEpochMillis();
    }

    private void prepareOperation(
            OperatorRequest.Builder operation, OpenAdrObject.Builder revision, Event event, Program program) {
        OpenAdrObject object = revision.build();
        EventLink.Builder link = revision.getLinkBuilder();
        Optional<String> error = link.getIsCancelled() || isCancelledByOperator(object)
                ? Optional.of(describeCancel(object))
                : findEndError(object, event, program);
        if (error.isPresent()) {
            operation.setRefusal(RequestRunner.createRefusal(Refusal.Reason.REASON_CONFLICT, error.get()));
            return;
        }
        long nowMillis = replica.getEarliestEpochMillis();
        EventRecord current = findEvent(object)
                .filter(record -> !EventTable.hasEnded(record, nowMillis))
                .orElse(null);
        List<EventStep> steps = planSteps(
                new StepPlanner(event, program, settings),
                link,
                current == null ? nowMillis : Math.min(nowMillis, current.getStartMillis()));
        link.clearNextShedMillis()
                .setPeriodEndMillis(steps.isEmpty() ? 0 : steps.getLast().getEndMillis());
        TimePeriod next = Iterables.getFirst(EventSteps.listOccurrences(steps, nowMillis), null);
        if (next != null && (current == null || isPausedTooLong(current, next, nowMillis))) {
            long startMillis = Math.max(nowMillis, next.getStartMillis());
            var window = DispatchWindow.selectSteps(steps, startMillis, nowMillis);
            link.setNextShedMillis(window.nextShedMillis())
                    .setRequestedEndMillis(window.computeShedEndMillis(nowMillis));
            prepareCreation(operation, OpenAdrTable.getNextEventId(object), event, program, window, startMillis);
            if (operation.hasCreateEvent()
                    && isCancelledInEveryRegion(
                            object, operation.getCreateEvent().getUnreachableRegionsList())) {
                operation.setRefusal(
                        RequestRunner.createRefusal(Refusal.Reason.REASON_CONFLICT, describeCancel(object)));
            } else if (current != null) {
                operation.getOpenadrChangeBuilder().addCancelledEventIds(current.getEventId());
            }
        } else if (current == null) {
            checkInput(
                    link.getRevision() > 1
                            || link.getEventIdsCount() > 0
                            || steps.stream().allMatch(step -> step.getWatts() == 0),
                    "Every interval that sheds has already ended");
        } else {
            long startMillis = nowMillis < current.getStartMillis() && next != null
                    ? Math.max(nowMillis, next.getStartMillis())
                    : current.getStartMillis();
            DispatchWindow window = steps.isEmpty()
                    ? new DispatchWindow(steps, current.getEndMillis(), 0)
                    : DispatchWindow.selectSteps(steps, startMillis, nowMillis);
            link.setNextShedMillis(window.nextShedMillis())
                    .setRequestedEndMillis(window.computeShedEndMillis(nowMillis));
            AmendEvent.Builder amend = operation
                    .getAmendEventBuilder()
                    .setEventId(current.getEventId())
                    .addAllSteps(window.steps())
                    .setReplacesAllSteps(true)
                    .setEndMillis(window.endMillis())
                    .setPriority(getPriority(event));
            // The steps of an open-ended shed that resumes include the time before it.
            long pastMillis = Math.max(0, link.getOpenEndedStartMillis() - current.getStartMillis());
            findGuardLimits(program)
                    .map(limits -> limits.toBuilder().setMaxDurationMillis(limits.getMaxDurationMillis() + pastMillis))
                    .ifPresent(amend::setGuardLimits);
            if (next != null && next.getStartMillis() < window.endMillis()) {
                quoter.prepareScopeChange(current, resolveScope(event, program), operation);
            }
        }
    }

    private static String describeCancel(OpenAdrObject object) {
        return "eventID=%s was cancelled%s, which is final; create a new event"
                .formatted(object.getId(), object.getLink().getIsCancelled() ? "" : " by an operator");
    }

    /** Asks the regions whether each has cancelled the last event of {@code object}, since the center may not have merged that yet. */
    private boolean isCancelledInEveryRegion(OpenAdrObject object, List<String> unreachableRegions) {
        // These are read first, so the event has every cancel up to them.
        Map<String, Long> mergedSequences = replica.readState(state -> links.listLinks().stream()
                .map(CellLink::getRegion)
                .collect(toMap(
                        region -> region,
                        region -> state.getCells().getCell(region).getLocalActionSequence())));
        EventRecord event = findEvent(object).orElse(null);
        if (event == null) {
            return false;
        }
        List<CellLink> openLinks = links.listLinks().stream()
                .filter(link -> event.containsShares(link.getRegion())
                        && !isCancelledOrOutOfScope(event.getSharesOrThrow(link.getRegion())))
                .toList();
        try {
            return openLinks.stream()
                            .noneMatch(link -> link.isCutOff() || unreachableRegions.contains(link.getRegion()))
                    && openLinks.stream()
                            .allMatch(link ->
                                    link.fetchLocalCancels(mergedSequences.getOrDefault(link.getRegion(), 0L)).stream()
                                            .anyMatch(record -> record.getAction()
                                                    .getCancel()
                                                    .getEventIdsList()
                                                    .contains(event.getEventId())));
        } catch (StatusRuntimeException e) {
            throw ProblemType.UNAVAILABLE.createException(
                    "A region has not answered whether it cancelled event_id=%s (%s). Nothing has changed; repeat the request."
                            .formatted(event.getEventId(), e.getStatus().getCode()));
        }
    }

    private static boolean isCancelledOrOutOfScope(Share share) {
        return share.getIsCancelledLocally() || share.getIsOutOfScope();
    }

    /** Returns whether {@code event} is in a gap, and {@code next} would end beyond its maximum duration. */
    private static boolean isPausedTooLong(EventRecord event, TimePeriod next, long nowMillis) {
        return event.getStartMillis() <= nowMillis
                && EventSchedules.getTargetWatts(event, nowMillis) == 0
                && next.getEndMillis() > event.getStartMillis() + EventTable.MAX_DURATION_MILLIS;
    }

    private void prepareCreation(
            OperatorRequest.Builder operation,
            String eventId,
            Event event,
            Program program,
            DispatchWindow window,
            long startMillis) {
        String name =
                Ascii.truncate(requireNonNullElse(event.eventName(), program.programName()), MAX_NAME_LENGTH, "...");
        long endMillis = window.endMillis();
        List<EventStep> remainingSteps = window.steps().stream()
                .filter(step -> startMillis < step.getEndMillis() && step.getStartMillis() < endMillis)
                .map(step -> step.toBuilder()
                        .setStartMillis(Math.max(startMillis, step.getStartMillis()))
                        .build())
                .toList();
        quoter.prepareCreation(
                new EventRequest(
                        eventId,
                        "OpenADR: " + name,
                        resolveScope(event, program),
                        /* targetMw= */ null,
                        /* start= */ null,
                        Instant.ofEpochMilli(endMillis),
                        /* durationS= */ null,
                        /* restoreWindowS= */ null,
                        /* rampInS= */ null,
                        getPriority(event),
                        /* confirm= */ true,
                        /* expectedRegions= */ null,
                        StepViews.describeSteps(remainingSteps, EventStep::getWatts)),
                operation);
        if (operation.hasCreateEvent()) {
            // Nobody can confirm this request, so a forecast that the shed will not last must not refuse it.
            operation.getCreateEventBuilder().getEventBuilder().clearSustainedCapacityWatts();
            findGuardLimits(program).ifPresent(operation.getCreateEventBuilder()::setGuardLimits);
        }
    }

    private Optional<GuardLimits> findGuardLimits(Program program) {
        return settings.getProgram(program.programName()).confirm()
                ? Optional.empty()
                : Optional.of(quoter.getGuardLimits().toBuilder()
                        .setConfirmationHint(
                                "To accept such events, set settings.openadr.programs.%s.confirm in cluster.yaml."
                                        .formatted(program.programName()))
                        .build());
    }

    private Scope resolveScope(Event event, Program program) {
        return Targets.resolveScope(
                requireNonNullElse(event.targets(), List.of()),
                settings.getProgram(program.programName()).scope(),
                settings.targets());
    }

    private static int getPriority(Event event) {
        Integer priority = event.priority();
        return priority == null ? EventRequest.DEFAULT_PRIORITY : Math.max(0, HIGHEST_PRIORITY - priority);
    }
}
