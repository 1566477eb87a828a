package io.gridshed.center.openadr;

import static io.gridshed.client.operator.Checks.checkInput;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.service.Caller;
import io.gridshed.center.service.EventQuoter;
import io.gridshed.center.service.RequestRunner;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Scope;
import io.gridshed.core.center.EventSchedules;
import io.gridshed.core.center.EventTable;
import io.gridshed.core.center.OpenAdrTable;
import io.gridshed.core.center.proto.AmendEvent;
import io.gridshed.core.center.proto.EventLink;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.GuardLimits;
import io.gridshed.core.center.proto.OpenAdrObject;
import io.gridshed.core.center.proto.OperatorRequest;
import io.gridshed.core.center.proto.Refusal;
import io.gridshed.core.region.EventSteps;
import io.gridshed.core.region.proto.EventStep;
import io.gridshed.server.openadr.Messages.Event;
import io.gridshed.server.openadr.Messages.Program;
import io.gridshed.server.registry.StepViews;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Makes one event follow the revisions of an OpenADR event. Each change commits one entry, which applies only if {@code base} is
 * still the stored object; otherwise it throws a refusal. Thread-safe.
 */
record EventDispatcher(OpenAdrSettings settings, CenterReplica replica, ObjectStore store, EventQuoter quoter) {
    private static final int MAX_NAME_LENGTH = 400;
    private static final int HIGHEST_PRIORITY = 100;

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
                    if (revision == 1 && link.getEventIdsCount() == 0 && !isOnlyForTelemetry(event, planner)) {
                        planner.checkFirstRevision(modifiedMillis);
                    }
                    setAnchors(link, planner, findEvent(base), modifiedMillis);
                    prepareOperation(operation, object.build(), event, program);
                    quoter.limitUnlessGridOperator(operation);
                    if (operation.hasCreateEvent()) {
                        link.clearEventIds().addEventIds(base.getId());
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
        return !planner.hasPayload() && !TelemetryReports.listDescriptors(event).isEmpty();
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
                                        .allMatch(share -> share.getIsCancelledLocally() || share.getIsOutOfScope()))
                        .isPresent();
    }

    /** Returns an error if {@code document}, the revision in {@code object}, asks for a shed after the end of its event. */
    Optional<String> findEndError(OpenAdrObject object, Event document, Program program) {
        long nowMillis = replica.getEarliestEpochMillis();
        var planner = new StepPlanner(document, program, settings);
        long anchorMillis = object.getLink().getAnchorMillis();
        return findEvent(object)
                .filter(event -> EventTable.hasEnded(event, nowMillis) && planner.shedsAfter(anchorMillis, nowMillis))
                .map(event -> "event_id=%s has ended%s, which is final; create a new event"
                        .formatted(
                                event.getEventId(),
                                planner.isOpenEnded(anchorMillis)
                                        ? " after open_ended_duration=" + settings.openEndedDuration()
                                        : ""));
    }

    /** Returns a link to the event {@code id}, if it exists. A restored center may have recovered it without its OpenADR object. */
    EventLink recoverLink(String id) {
        EventLink.Builder link = EventLink.newBuilder();
        replica.readState(state -> state.getEvents().findEvent(id)).ifPresent(_ -> link.addEventIds(id));
        return link.build();
    }

    Optional<EventRecord> findEvent(OpenAdrObject object) {
        return replica.readState(state -> state.getEvents().findEvent(OpenAdrTable.getEventId(object)))
                .filter(_ -> object.getLink().getEventIdsCount() > 0);
    }

    /** Stores the times on which the steps depend besides the document. An amendment moves neither. */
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
        } else if (link.getOpenEndedStartMillis() == 0) {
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
            OperatorRequest.Builder operation, OpenAdrObject object, Event event, Program program) {
        EventLink link = object.getLink();
        Optional<String> error = link.getIsCancelled() || isCancelledByOperator(object)
                ? Optional.of("eventID=%s was cancelled%s, which is final; create a new event"
                        .formatted(object.getId(), link.getIsCancelled() ? "" : " by an operator"))
                : findEndError(object, event, program);
        if (error.isPresent()) {
            operation.setRefusal(RequestRunner.createRefusal(Refusal.Reason.REASON_CONFLICT, error.get()));
            return;
        }

        long nowMillis = replica.getEarliestEpochMillis();
        List<EventStep> steps = new StepPlanner(event, program, settings)
                .planSteps(link.getAnchorMillis(), link.getOpenEndedStartMillis());
        Optional<EventStep> nextShed = EventSteps.findShedStep(steps, nowMillis);
        EventRecord current = findEvent(object).orElse(null);
        if (current == null && nextShed.isPresent()) {
            prepareCreation(
                    operation,
                    object.getId(),
                    event,
                    program,
                    steps,
                    Math.max(nowMillis, nextShed.get().getStartMillis()));
        } else if (current == null) {
            checkInput(
                    link.getRevision() > 1 || steps.stream().allMatch(step -> step.getWatts() == 0),
                    "Every interval that sheds has already ended");
        } else if (!EventTable.hasEnded(current, nowMillis)) {
            long startMillis = nowMillis < current.getStartMillis() && nextShed.isPresent()
                    ? Math.max(nowMillis, nextShed.get().getStartMillis())
                    : current.getStartMillis();
            AmendEvent.Builder amend = operation
                    .getAmendEventBuilder()
                    .setEventId(current.getEventId())
                    .addAllSteps(steps)
                    .setReplacesAllSteps(true)
                    .setEndMillis(steps.isEmpty() ? current.getEndMillis() : computeEndMillis(steps, startMillis))
                    .setPriority(getPriority(event));
            // The steps of an open-ended shed that resumes include the time before it.
            long pastMillis = Math.max(0, link.getOpenEndedStartMillis() - current.getStartMillis());
            findGuardLimits(program)
                    .map(limits -> limits.toBuilder().setMaxDurationMillis(limits.getMaxDurationMillis() + pastMillis))
                    .ifPresent(amend::setGuardLimits);
            if (nextShed.isPresent()) {
                quoter.prepareScopeChange(current, resolveScope(event, program), operation);
            }
        }
    }

    private void prepareCreation(
            OperatorRequest.Builder operation,
            String eventId,
            Event event,
            Program program,
            List<EventStep> steps,
            long startMillis) {
        String name =
                Ascii.truncate(requireNonNullElse(event.eventName(), program.programName()), MAX_NAME_LENGTH, "...");
        long endMillis = computeEndMillis(steps, startMillis);
        List<EventStep> remainingSteps = steps.stream()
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

    /** Final steps of 0 keep the event amendable, as far as its maximum duration from {@code startMillis} allows. */
    private static long computeEndMillis(List<EventStep> steps, long startMillis) {
        return steps.stream()
                .mapToLong(step -> step.getWatts() > 0
                        ? step.getEndMillis()
                        : Math.min(step.getEndMillis(), startMillis + EventTable.MAX_DURATION_MILLIS))
                .max()
                .orElseThrow();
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
