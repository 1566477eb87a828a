package io.gridshed.migration.v4.center;

import io.gridshed.migration.v4.proto.CenterLogV4.AmendEvent;
import io.gridshed.migration.v4.proto.CenterLogV4.CancelEvents;
import io.gridshed.migration.v4.proto.CenterLogV4.Decision;
import io.gridshed.migration.v4.proto.CenterLogV4.EventRecord;
import io.gridshed.migration.v4.proto.OpenAdrV4.EventLink;
import io.gridshed.migration.v4.proto.OpenAdrV4.OpenAdrChange;
import io.gridshed.migration.v4.proto.OpenAdrV4.OpenAdrObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The OpenADR programs, events and reports. An event changes in the same entry as the dispatch events behind it. */
public final class OpenAdrTableV4 {
    static final long MAX_TOTAL_REPORT_LENGTH = 64 << 20;

    /** From this entry version on, an operator's cancels and amends are recorded in the OpenADR event. */
    private static final int OPERATOR_TRACKING_VERSION = 4;

    private final Map<String, OpenAdrObject> objects = new LinkedHashMap<>();
    private final EventTableV4 events;

    /** What the present request has changed. */
    private final List<OpenAdrObject> changedObjects = new ArrayList<>();

    OpenAdrTableV4(EventTableV4 events) {
        this.events = events;
    }

    public Optional<OpenAdrObject> findObject(OpenAdrObject.Type type, String id) {
        return Optional.ofNullable(objects.get(id)).filter(object -> object.getType() == type);
    }

    /** Returns the objects of {@code type}, tombstones included, oldest first. */
    public List<OpenAdrObject> listObjects(OpenAdrObject.Type type) {
        return streamObjects(type).toList();
    }

    /** Applies {@code operation} and {@code change} if both are accepted, and otherwise neither. */
    Decision applyChange(OpenAdrChange change, Supplier<Decision> operation, long nowMillis, int entryVersion) {
        Decision decision = findConflict(change.getObject())
                .map(DecisionsV4::refuseAsConflict)
                .orElseGet(operation);
        if (decision.hasRefusal()) {
            return decision;
        }
        changeObject(change.getObject());
        Decision.Builder result = decision.toBuilder();
        if (entryVersion >= OPERATOR_TRACKING_VERSION) {
            return result.addAllEvents(
                            cancelEach(change.getCancelledEventIdsList(), change.getCancelRampMillis(), nowMillis))
                    .build();
        }
        for (String eventId : change.getCancelledEventIdsList()) {
            CancelEvents cancel = CancelEvents.newBuilder()
                    .setEventId(eventId)
                    .setRampMillis(change.getCancelRampMillis())
                    .build();
            result.addAllEvents(events.cancelEvents(cancel, nowMillis).getEventsList());
        }
        return result.build();
    }

    /**
     * Applies an operator's cancel, which ends the whole OpenADR event of each dispatch event that it selects.
     *
     * @param earliestMillis a lower bound of the present time, which decides what is over
     */
    Decision cancelEvents(CancelEvents request, long nowMillis, long earliestMillis, int entryVersion) {
        String namedId = request.getEventId();
        Optional<EventRecord> named = events.findEvent(namedId);
        if (entryVersion < OPERATOR_TRACKING_VERSION || (!namedId.isEmpty() && named.isEmpty())) {
            return events.cancelEvents(request, nowMillis);
        }
        Set<String> selectedIds = new LinkedHashSet<>();
        named.ifPresent(_ -> selectedIds.add(namedId));
        for (EventRecord event : events.listEvents()) {
            if (named.isEmpty()
                    ? events.mayStillCurtail(event, earliestMillis)
                    : getFirstEventId(event).equals(getFirstEventId(named.get()))
                            && (earliestMillis < EventTableV4.getHardEndMillis(event)
                                    || event.getSharesMap().values().stream().anyMatch(EventTableV4::isUndelivered))) {
                selectedIds.add(event.getEventId());
            }
        }
        for (OpenAdrObject object : listObjects(OpenAdrObject.Type.TYPE_EVENT)) {
            EventLink link = object.getLink();
            boolean isSelected = link.getEventIdsList().stream().anyMatch(selectedIds::contains)
                    || (namedId.isEmpty()
                            && link.getStepsList().stream().anyMatch(step -> earliestMillis < step.getEndMillis()));
            if (isSelected && !link.getIsCancelled() && !link.getIsCancelledByOperator()) {
                boolean hasEnded = hasEnded(link, earliestMillis);
                // The modification time of a polled event is its server's.
                long modifiedMillis = object.hasOrigin() || hasEnded
                        ? object.getModifiedMillis()
                        : Math.max(nowMillis, object.getModifiedMillis() + 1);
                updateLink(
                        object.toBuilder().setModifiedMillis(modifiedMillis).build(),
                        builder -> builder.setIsCancelledByOperator(true)
                                .setHasEndedBeforeCancel(hasEnded)
                                .setRevision(link.getRevision() + (hasEnded ? 0 : 1))
                                .clearSteps());
                // A center that is restored from an earlier backup finds the cancel in the newest dispatch event.
                link.getEventIdsList().reversed().stream().limit(1).forEach(selectedIds::add);
            }
        }
        return Decision.newBuilder()
                .addAllEvents(cancelEach(selectedIds, request.getRampMillis(), nowMillis))
                .build();
    }

    /** Returns whether the period and every step of {@code link} have ended, and its active dispatch event too. */
    private boolean hasEnded(EventLink link, long nowMillis) {
        return link.getPeriodEndMillis() <= nowMillis
                && link.getStepsList().stream().allMatch(step -> step.getEndMillis() <= nowMillis)
                && events.findEvent(link.getActiveEventId())
                        .filter(active -> nowMillis < active.getEndMillis())
                        .isEmpty();
    }

    /** Applies an amend, and records when an operator's amend overrides the present step of an OpenADR event. */
    Decision amendEvent(
            AmendEvent request, boolean isByOperator, long nowMillis, long earliestMillis, int entryVersion) {
        Decision decision = events.amendEvent(request, nowMillis, earliestMillis, entryVersion > 1, entryVersion >= 4);
        if (entryVersion >= OPERATOR_TRACKING_VERSION
                && isByOperator
                && !decision.hasRefusal()
                && (request.hasTargetWatts() || request.hasEndMillis())) {
            EventRecord amended = decision.getEvents(0);
            long effectiveMillis = Math.max(nowMillis, amended.getStartMillis());
            findObject(OpenAdrObject.Type.TYPE_EVENT, getFirstEventId(amended))
                    .filter(object -> object.getLink().getActiveEventId().equals(request.getEventId()))
                    .ifPresent(object -> updateLink(object, link -> link.setOperatorAmendMillis(effectiveMillis)));
        }
        return decision;
    }

    /** Returns the records without {@code replaced_event_ids}, which would make a decision quadratic in their count. */
    private List<EventRecord> cancelEach(Collection<String> eventIds, long rampMillis, long nowMillis) {
        List<EventRecord> records = new ArrayList<>();
        for (String eventId : eventIds) {
            events.findEvent(eventId)
                    .ifPresent(event -> records.add(events.cancelEvent(event, rampMillis, nowMillis).toBuilder()
                            .clearReplacedEventIds()
                            .clearOmittedReplacedCount()
                            .build()));
        }
        return records;
    }

    /** Raises the change count, so that a change that was prepared before this one is refused. */
    private void updateLink(OpenAdrObject object, Consumer<EventLink.Builder> update) {
        OpenAdrObject.Builder successor = object.toBuilder().setChangeCount(object.getChangeCount() + 1);
        update.accept(successor.getLinkBuilder());
        changeObject(successor.build());
    }

    private void changeObject(OpenAdrObject object) {
        putObject(object);
        changedObjects.add(object);
    }

    /** Returns the objects that requests have changed since the last call, deleted ones included. */
    List<OpenAdrObject> drainChangedObjects() {
        List<OpenAdrObject> drained = List.copyOf(changedObjects);
        changedObjects.clear();
        return drained;
    }

    /** The first dispatch event of an OpenADR event has that event's identifier. */
    private static String getFirstEventId(EventRecord event) {
        return event.getReplacedEventIdsCount() == 0 ? event.getEventId() : event.getReplacedEventIds(0);
    }

    List<OpenAdrObject> listAllObjects() {
        return List.copyOf(objects.values());
    }

    void putObject(OpenAdrObject object) {
        if (object.getIsDeleted() && object.getType() != OpenAdrObject.Type.TYPE_EVENT) {
            objects.remove(object.getId());
        } else {
            objects.put(object.getId(), object);
        }
    }

    private Optional<String> findConflict(OpenAdrObject object) {
        long changeCount = objects.getOrDefault(object.getId(), OpenAdrObject.getDefaultInstance())
                .getChangeCount();
        if (object.getChangeCount() != changeCount + 1) {
            return Optional.of("Another request changed id=" + object.getId() + " at the same time");
        }
        return switch (object.getType()) {
            case TYPE_PROGRAM -> findProgramConflict(object);
            case TYPE_EVENT -> findEventConflict(object);
            case TYPE_REPORT -> findReportConflict(object);
            case UNRECOGNIZED -> throw new IllegalStateException("id=" + object.getId() + " has an unknown type");
        };
    }

    private Optional<String> findProgramConflict(OpenAdrObject program) {
        if (program.getIsDeleted()) {
            return streamObjects(OpenAdrObject.Type.TYPE_EVENT)
                    .filter(event ->
                            !event.getIsDeleted() && event.getParentId().equals(program.getId()))
                    .findFirst()
                    .map(event -> "programID=%s still has eventID=%s; delete its events first"
                            .formatted(program.getId(), event.getId()));
        }
        return streamOthers(program)
                .filter(other -> other.getName().equals(program.getName()))
                .findFirst()
                .map(other -> "programName='%s' belongs to programID=%s".formatted(other.getName(), other.getId()));
    }

    private Optional<String> findEventConflict(OpenAdrObject event) {
        return event.hasOrigin()
                        || event.getIsDeleted()
                        || findObject(OpenAdrObject.Type.TYPE_PROGRAM, event.getParentId())
                                .isPresent()
                ? Optional.empty()
                : Optional.of("programID=" + event.getParentId() + " does not exist");
    }

    private Optional<String> findReportConflict(OpenAdrObject report) {
        long totalLength = Stream.concat(Stream.of(report), streamOthers(report))
                .mapToLong(object -> object.getDocument().length())
                .sum();
        return report.getIsDeleted() || totalLength <= MAX_TOTAL_REPORT_LENGTH
                ? Optional.empty()
                : Optional.of("The stored reports would exceed %d characters; delete old reports first"
                        .formatted(MAX_TOTAL_REPORT_LENGTH));
    }

    private Stream<OpenAdrObject> streamOthers(OpenAdrObject object) {
        return streamObjects(object.getType()).filter(other -> !other.getId().equals(object.getId()));
    }

    private Stream<OpenAdrObject> streamObjects(OpenAdrObject.Type type) {
        return objects.values().stream().filter(object -> object.getType() == type);
    }
}
