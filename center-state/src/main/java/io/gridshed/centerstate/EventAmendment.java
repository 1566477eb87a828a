package io.gridshed.centerstate;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Computes the revision of an open event that one amend asks for. */
public final class EventAmendment {
    /** An amended start up to this far in the past means now. An earlier one is more likely a typing error. */
    private static final long MAX_START_AGE_MILLIS = Duration.ofMinutes(1).toMillis();

    /** A request's own steps, each followed by a gap, and as many again that it keeps. */
    private static final int MAX_STORED_STEP_COUNT = 4 * EventSteps.MAX_STEP_COUNT;

    private final EventRecord current;
    private final AmendEvent request;
    private final long nowMillis;
    private final boolean isVersion5;
    private final EventRecord.Builder event;

    EventAmendment(EventRecord current, AmendEvent request, long nowMillis, long earliestMillis, boolean isVersion5) {
        this.isVersion5 = isVersion5;
        this.current = current;
        this.request = request;
        this.nowMillis = nowMillis;
        event = current.toBuilder().setRevision(current.getRevision() + 1).setRevisedMillis(earliestMillis);
    }

    /** Returns {@code current} with the values of {@code request}, unchecked, and with its old scope and shares. */
    public static EventRecord previewAmend(EventRecord current, AmendEvent request, long nowMillis) {
        var amendment = new EventAmendment(current, request, nowMillis, nowMillis, /* isVersion5= */ false);
        amendment.amendValues();
        return amendment.event.build();
    }

    /** Returns a refusal, or a decision with the amended event. Call it once. */
    Decision decideAmend() {
        Optional<String> error = findRequestError();
        if (error.isPresent()) {
            return Decisions.refuseAsConflict(error.get());
        }
        amendValues();
        var shares = new AmendedShares(current, event, isVersion5);
        error = findResultError()
                .or(() -> request.hasScopeQuote() ? shares.changeScope(request.getScopeQuote()) : Optional.empty());
        if (error.isPresent()) {
            return Decisions.refuseAsConflict(error.get());
        }
        List<String> warnings = request.hasGuardLimits()
                ? EventGuards.findWarnings(current, event.build(), request.getGuardLimits())
                : List.of();
        if (!warnings.isEmpty()) {
            return EventGuards.requireConfirmation(warnings, request.getGuardLimits());
        }
        if (!request.hasScopeQuote()) {
            shares.scaleShares();
        }
        DeferredIncreases.removeDeferrals(event);
        RefusedAmends.saveValues(current, event);
        return Decision.newBuilder()
                .addEvents(event)
                .addAllRefusedRegions(request.hasScopeQuote() ? event.getLeftOutRegionsList() : List.of())
                .build();
    }

    private void amendValues() {
        if (request.hasEndMillis()) {
            event.setEndMillis(
                    request.getReplacesAllSteps()
                            ? Math.max(request.getEndMillis(), nowMillis)
                            : request.getEndMillis());
        }
        if (request.hasRestoreWindowMillis()) {
            event.setRestoreWindowMillis(request.getRestoreWindowMillis());
            if (event.getReturnLimits().hasMinWindowMillis()
                    && event.getReturnLimits().getMaxReboundWatts() == 0) {
                event.getReturnLimitsBuilder().clearMinWindowMillis();
            }
            if (event.getReturnLimits().hasDefaultWindowMillis()
                    && event.getReturnLimits().getMaxReboundWatts() == 0) {
                event.getReturnLimitsBuilder().clearDefaultWindowMillis();
            }
        }
        if (request.hasCommandLimitPercent()) {
            event.setCommandLimitPercent(request.getCommandLimitPercent());
        }
        if (request.hasReturnLimits()) {
            event.mergeReturnLimits(request.getReturnLimits());
        }
        if (request.hasPrecoolMillis()) {
            event.setPrecoolMillis(request.getPrecoolMillis());
        }
        if (request.hasActions()) {
            event.setActions(request.getActions());
        }
        if (request.hasPriority()) {
            event.setPriority(request.getPriority());
        }
        if (request.getReplacesAllSteps() || request.getStepsCount() > 0 || current.getStepsCount() > 0) {
            if (changesStart() && !isVersion5) {
                // No step gives the start if all are 0.
                event.setStartMillis(Math.max(request.getStartMillis(), nowMillis));
            }
            EventSchedules.setSteps(event, listAmendedSteps(), hasBegun(), nowMillis);
            if (!isVersion5) {
                shortenRampIn();
            }
            return;
        }
        if (request.hasTargetWatts()) {
            event.setTargetWatts(request.getTargetWatts());
        }
        if (changesStart()) {
            event.setStartMillis(Math.max(request.getStartMillis(), nowMillis));
        }
    }

    /** A ramp-in that has begun keeps its begin, and ends at the first step that sheds. */
    private void shortenRampIn() {
        long beginMillis = current.getStartMillis() - current.getRampInMillis();
        EventSteps.findShedStep(event.getStepsList(), nowMillis)
                .map(step -> Math.max(nowMillis, step.getStartMillis()))
                .filter(startMillis -> hasBegun() && startMillis < event.getStartMillis())
                .ifPresent(startMillis -> event.setStartMillis(startMillis).setRampInMillis(startMillis - beginMillis));
    }

    private List<EventStep> listAmendedSteps() {
        if (request.getReplacesAllSteps()) {
            return request.getEndMillis() <= nowMillis ? List.of() : request.getStepsList();
        }
        List<EventStep> steps = new ArrayList<>(EventSchedules.listSteps(current));

        if (changesStart() && !isVersion5) {
            steps.clear();
            steps.addAll(EventSchedules.shiftSteps(current, request.getStartMillis() - current.getStartMillis()));
        } else if (changesStart()) {
            EventStep first =
                    EventSteps.findShedStep(steps, request.getStartMillis()).orElse(steps.getLast());
            steps.subList(0, steps.indexOf(first) + 1).clear();
            steps.addFirst(
                    first.toBuilder().setStartMillis(request.getStartMillis()).build());
        }
        if (request.hasTargetWatts()) {
            EventSteps.findShedStep(steps, nowMillis)
                    .ifPresent(step -> steps.set(
                            steps.indexOf(step),
                            step.toBuilder().setWatts(request.getTargetWatts()).build()));
        }
        if (request.getStepsCount() > 0) {
            long startMillis = request.getSteps(0).getStartMillis();
            steps.removeIf(step -> step.getStartMillis() >= startMillis);
            steps.replaceAll(step -> step.toBuilder()
                    .setEndMillis(Math.min(step.getEndMillis(), startMillis))
                    .build());
            steps.addAll(request.getStepsList());
            return EventSchedules.fillGaps(steps);
        }
        while (isVersion5
                && request.hasEndMillis()
                && steps.size() > 1
                && steps.getLast().getWatts() == 0
                && nowMillis < steps.getLast().getStartMillis()) {
            steps.removeLast();
        }
        return steps;
    }

    private Optional<String> findRequestError() {
        if (request.hasPrecoolMillis() && request.getPrecoolMillis() != current.getPrecoolMillis() && hasBegun()) {
            return Optional.of("Cannot amend precool_s of event_id=" + current.getEventId() + ": it has begun");
        }
        if (changesStart() && hasBegun()) {
            return Optional.of("Cannot amend the start of event_id=%s: it began at %s"
                    .formatted(
                            current.getEventId(),
                            Instant.ofEpochMilli(current.getStartMillis() - current.getRampInMillis())));
        }
        if (changesStart() && request.getStartMillis() < nowMillis - MAX_START_AGE_MILLIS) {
            return Optional.of("start=%s is before the present time (%s)"
                    .formatted(Instant.ofEpochMilli(request.getStartMillis()), Instant.ofEpochMilli(nowMillis)));
        }
        if (request.hasTargetWatts()
                && current.getStepsCount() > 0
                && EventSteps.findShedStep(current.getStepsList(), nowMillis).isEmpty()) {
            return Optional.of("Cannot amend the target of event_id=%s: every remaining step is 0. Give steps instead."
                    .formatted(current.getEventId()));
        }
        return Optional.empty();
    }

    private Optional<String> findResultError() {
        if (event.getStepsCount() > MAX_STORED_STEP_COUNT) {
            return Optional.of("The event would have %d steps; the limit is %d"
                    .formatted(event.getStepsCount(), MAX_STORED_STEP_COUNT));
        }
        if (request.getReplacesAllSteps()) {
            return EventTable.findDurationError(event.build());
        }
        // A last step of 0 W may start at the end, for which it stands.
        long lastStartMillis = request.getStepsList().stream()
                .filter(step -> step.getWatts() > 0)
                .mapToLong(EventStep::getStartMillis)
                .reduce(request.getStartMillis(), Math::max);
        return EventTable.findTimeError(event.build(), nowMillis)
                .or(() -> Optional.of("end=%s must be after start=%s"
                                .formatted(
                                        Instant.ofEpochMilli(event.getEndMillis()),
                                        Instant.ofEpochMilli(lastStartMillis)))
                        .filter(_ -> event.getEndMillis() <= lastStartMillis));
    }

    private boolean changesStart() {
        return request.hasStartMillis() && request.getStartMillis() != current.getStartMillis();
    }

    private boolean hasBegun() {
        return current.getStartMillis() - current.getRampInMillis() <= nowMillis;
    }
}
