package io.gridshed.core.center;

import io.gridshed.core.center.proto.CancelEvents;
import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.center.proto.EventLink;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.OpenAdrChange;
import io.gridshed.core.center.proto.OpenAdrObject;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The OpenADR programs, events and reports. An event changes in the same entry as the dispatch events behind it. */
public final class OpenAdrTable {
    static final long MAX_TOTAL_REPORT_LENGTH = 64 << 20;

    private final Map<String, OpenAdrObject> objects = new LinkedHashMap<>();
    private final EventTable events;

    OpenAdrTable(EventTable events) {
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
    Decision applyChange(OpenAdrChange change, Supplier<Decision> operation, long nowMillis) {
        Decision decision = findConflict(change.getObject())
                .map(Decisions::refuseAsConflict)
                .orElseGet(operation);
        if (decision.hasRefusal()) {
            return decision;
        }
        putObject(change.getObject());
        Decision.Builder result = decision.toBuilder();
        for (String eventId : change.getCancelledEventIdsList()) {
            CancelEvents cancel = CancelEvents.newBuilder()
                    .setEventId(eventId)
                    .setRampMillis(change.getCancelRampMillis())
                    .build();
            result.addAllEvents(events.cancelEvents(cancel, nowMillis).getEventsList());
        }
        return result.build();
    }

    /** Links each event of a backup to the dispatch events that have replaced its own since. Their steps are lost. */
    void recoverReplacements() {
        Map<String, EventRecord> newestByFirstId = new HashMap<>();
        for (EventRecord event : events.listEvents()) {
            if (event.getReplacedEventIdsCount() > 0) {
                newestByFirstId.merge(
                        event.getReplacedEventIds(0),
                        event,
                        BinaryOperator.maxBy(Comparator.comparingInt(EventRecord::getReplacedEventIdsCount)));
            }
        }
        for (OpenAdrObject object : listObjects(OpenAdrObject.Type.TYPE_EVENT)) {
            EventRecord newest = newestByFirstId.get(object.getId());
            if (newest != null
                    && newest.getReplacedEventIdsCount() >= object.getLink().getEventIdsCount()) {
                EventLink.Builder link = object.getLink().toBuilder()
                        .clearEventIds()
                        .addAllEventIds(newest.getReplacedEventIdsList())
                        .addEventIds(newest.getEventId())
                        .setActiveEventId(newest.getEventId())
                        .clearSteps();
                putObject(object.toBuilder().setLink(link).build());
            }
        }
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
