package io.gridshed.centerstate;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventLink;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OpenAdrChange;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.registry.store.RecordStore;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The OpenADR programs, events and reports. An event changes in the same entry as the dispatch events behind it. An old event is
 * <i>sealed</i>: only the record store has it, until a change or a result version brings it back into the heap.
 */
public final class OpenAdrTable {
    /** The longest rebound that a region measures. */
    public static final long TELEMETRY_AFTER_END_MILLIS = Duration.ofHours(3).toMillis();

    static final long MAX_TOTAL_REPORT_LENGTH = 64 << 20;
    /** This many events stay unsealed in any case, so that no poll overlaps both the change of an event and its seal. */
    static final int MIN_UNSEALED_EVENT_COUNT = 200;

    private final Map<String, OpenAdrObject> objects = new LinkedHashMap<>();
    private final EventTable events;

    private final ResultVersionChains resultVersions;
    private final OpenAdrEventStore storedEvents;

    OpenAdrTable(EventTable events, ResultVersionChains resultVersions, RecordStore store) {
        this.resultVersions = resultVersions;
        storedEvents = new OpenAdrEventStore(store);
        this.events = events;
    }

    public Optional<OpenAdrObject> findObject(OpenAdrObject.Type type, String id) {
        return findAnyObject(id).filter(object -> object.getType() == type);
    }

    /** Returns the newest event with this identifier at an outside server. */
    public Optional<OpenAdrObject> findPolledEvent(String serverName, String remoteId) {
        return storedEvents.findNewestByOrigin(serverName, remoteId);
    }

    public boolean isSealed(OpenAdrObject event) {
        return !objects.containsKey(event.getId());
    }

    /** Lazily streams all events, tombstones included, oldest first. Any thread may read the stream. */
    public Stream<OpenAdrObject> streamEvents() {
        return storedEvents.streamObjects();
    }

    /** Returns the unsealed objects of {@code type}, tombstones included. Programs and reports are oldest first. */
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
        sealEvents(nowMillis);
        Decision.Builder result = decision.toBuilder();
        for (String eventId : change.getCancelledEventIdsList()) {
            events.findEvent(eventId)
                    .filter(event -> !EventTable.isFinal(event))
                    .ifPresent(event ->
                            result.addEvents(events.cancelEvent(event, 0, /* isImmediate= */ false, nowMillis)));
        }
        return result.build();
    }

    /**
     * Applies an operator's cancel, and records it in the OpenADR event of each event that it selects.
     *
     * @param earliestMillis a lower bound of the present time, which decides what is over
     */
    Decision cancelEvents(CancelEvents request, long nowMillis, long earliestMillis) {
        String eventId = findObject(OpenAdrObject.Type.TYPE_EVENT, request.getEventId())
                .map(OpenAdrTable::getEventId)
                .orElse(request.getEventId());
        Decision.Builder decision =
                events
                        .cancelEvents(request.toBuilder().setEventId(eventId).build(), nowMillis, earliestMillis)
                        .toBuilder();
        if (!events.isVersion5()) {
            listOtherCancelledIds(request, decision.build())
                    .forEach(otherId -> decision.mergeFrom(events.cancelEvents(
                            request.toBuilder().setEventId(otherId).build(), nowMillis, earliestMillis)));
        }
        Map<String, EventRecord> cancelled = Maps.uniqueIndex(decision.getEventsList(), EventRecord::getEventId);
        for (OpenAdrObject object : listObjects(OpenAdrObject.Type.TYPE_EVENT)) {
            EventLink link = object.getLink();
            EventRecord event = cancelled.get(getEventId(object));
            boolean hasNextShed = link.getNextShedMillis() != 0;
            if ((event != null || (hasNextShed && request.getEventId().isEmpty()))
                    && !link.getIsCancelled()
                    && !link.getIsCancelledByOperator()) {
                boolean hasEnded = event != null && !hasNextShed && event.getEndMillis() <= earliestMillis;
                // The higher change count refuses a change that was prepared before this one.
                OpenAdrObject.Builder successor = object.toBuilder().setChangeCount(object.getChangeCount() + 1);
                // The modification time of a polled event is its server's.
                if (!object.hasOrigin() && !hasEnded) {
                    successor.setModifiedMillis(Math.max(nowMillis, object.getModifiedMillis() + 1));
                }
                successor
                        .getLinkBuilder()
                        .setIsCancelledByOperator(true)
                        .setHasEndedBeforeCancel(hasEnded)
                        .setRevision(link.getRevision() + (hasEnded ? 0 : 1));
                putObject(successor.build());
            }
        }
        return decision.build();
    }

    /** Returns the unfinished events, other than those of {@code decision}, of the OpenADR event whose identifier {@code request} names. */
    private List<String> listOtherCancelledIds(CancelEvents request, Decision decision) {
        return findObject(OpenAdrObject.Type.TYPE_EVENT, request.getEventId()).stream()
                .flatMap(object -> object.getLink().getEventIdsList().stream())
                .filter(eventId -> decision.getEventsList().stream()
                        .noneMatch(event -> event.getEventId().equals(eventId)))
                .filter(eventId -> events.findEvent(eventId)
                        .filter(event -> !EventTable.isFinal(event))
                        .isPresent())
                .toList();
    }

    /** Returns the identifier for the next event of {@code object}. */
    public static String getNextEventId(OpenAdrObject object) {
        int eventCount = object.getLink().getEventIdsCount();
        String lastNumber = getEventId(object).substring(getEventId(object).lastIndexOf('-') + 1);
        return eventCount == 0
                ? object.getId()
                : object.getId() + "-"
                        + (1
                                + (getEventId(object).equals(object.getId())
                                        ? 1
                                        : requireNonNullElse(Ints.tryParse(lastNumber), eventCount)));
    }

    /** Returns {@code object} with the events that a restored center has recovered without their link. */
    public OpenAdrObject linkRecoveredEvents(OpenAdrObject object) {
        OpenAdrObject.Builder linked = object.toBuilder();
        while (events.findEvent(getNextEventId(linked.build())).isPresent()) {
            String eventId = getNextEventId(linked.build());
            linked.getLinkBuilder().addEventIds(eventId).clearRequestedEndMillis();
        }
        return linked.build();
    }

    /** Returns the OpenADR event that {@code eventId} follows or has followed. */
    Optional<OpenAdrObject> findByEventId(String eventId) {
        return findObject(OpenAdrObject.Type.TYPE_EVENT, eventId).or(() -> storedEvents.findByEventId(eventId));
    }

    /** Returns false if {@code object} has no report descriptor, or its period is over, whatever its events do. */
    public static boolean mayRequestTelemetry(OpenAdrObject object, long nowMillis) {
        EventLink link = object.getLink();
        return !link.getIsCancelled()
                && !link.getIsCancelledByOperator()
                && (link.getPeriodEndMillis() == 0
                        ? link.getEventIdsCount() == 0
                        : nowMillis < link.getPeriodEndMillis() + TELEMETRY_AFTER_END_MILLIS)
                && object.getDocument().contains("reportDescriptors");
    }

    /** Returns whether {@code object} has a shed that no event holds yet. */
    public static boolean hasNextShed(OpenAdrObject object) {
        EventLink link = object.getLink();
        return link.getNextShedMillis() != 0 && !link.getIsCancelled() && !link.getIsCancelledByOperator();
    }

    /** Returns the identifier of the event that follows {@code object}, or will once a revision sheds. */
    public static String getEventId(OpenAdrObject object) {
        return Iterables.getLast(object.getLink().getEventIdsList(), object.getId());
    }

    /** Applies an amend. In version 5, an operator's end of an OpenADR event held only until the next step that sheds. */
    Decision amendEvent(AmendEvent request, long nowMillis, long earliestMillis, ApprovalTable.Gate gate) {
        long endMillis = request.getEndMillis();
        List<EventStep> steps = events.findEvent(request.getEventId())
                .map(EventRecord::getStepsList)
                .orElse(List.of());
        List<EventStep> laterSteps = steps.stream()
                .dropWhile(step -> step.getStartMillis() < endMillis || step.getWatts() == 0)
                .toList();
        boolean keepsLaterSteps = events.isVersion5()
                && !request.getReplacesAllSteps()
                && request.getStepsCount() == 0
                && nowMillis < endMillis
                && !laterSteps.isEmpty()
                && findObject(OpenAdrObject.Type.TYPE_EVENT, request.getEventId())
                        .isPresent();
        if (!keepsLaterSteps) {
            return events.amendEvent(request, nowMillis, earliestMillis, gate);
        }
        AmendEvent.Builder pause = request.toBuilder().clearEndMillis();
        if (endMillis < laterSteps.getFirst().getStartMillis()) {
            pause.addSteps(EventSteps.createStep(
                    /* startMillis= */ endMillis,
                    /* endMillis= */ laterSteps.getFirst().getStartMillis(),
                    0));
        }
        return events.amendEvent(pause.addAllSteps(laterSteps).build(), nowMillis, earliestMillis, gate);
    }

    List<OpenAdrObject> listAllObjects() {
        return List.copyOf(objects.values());
    }

    void putObject(OpenAdrObject object) {
        if (object.getType() == OpenAdrObject.Type.TYPE_EVENT) {
            storedEvents.putObject(object);
        }
        if (object.getIsDeleted() && object.getType() != OpenAdrObject.Type.TYPE_EVENT) {
            objects.remove(object.getId());
        } else {
            objects.put(object.getId(), object);
        }
    }

    /** Unseals the OpenADR event of {@code eventId}, so that the report of a new result version is sent. */
    void recordResultVersion(String eventId) {
        storedEvents.findByEventId(eventId).ifPresent(object -> {
            objects.putIfAbsent(object.getId(), object);
            // This time has passed, and the next change of an object seals by the present one.
            sealEvents(object.getModifiedMillis());
        });
    }

    private void sealEvents(long nowMillis) {
        List<OpenAdrObject> unsealed = listObjects(OpenAdrObject.Type.TYPE_EVENT);
        unsealed.stream()
                .limit(Math.max(0, unsealed.size() - MIN_UNSEALED_EVENT_COUNT))
                .filter(this::isSealable)
                .filter(object ->
                        events.isVersion5() || !(hasNextShed(object) || mayRequestTelemetry(object, nowMillis)))
                .forEach(object -> objects.remove(object.getId()));
    }

    private boolean isSealable(OpenAdrObject object) {
        List<String> eventIds = object.getLink().getEventIdsList();
        return eventIds.stream()
                        .flatMap(eventId -> events.findEvent(eventId).stream())
                        .allMatch(EventTable::isFinal)
                && (!object.hasOrigin()
                        || object.getOrigin().getSentReportNamesCount()
                                >= eventIds.stream()
                                        .mapToInt(eventId -> resultVersions
                                                .getVersions(eventId)
                                                .size())
                                        .sum());
    }

    private Optional<OpenAdrObject> findAnyObject(String id) {
        return Optional.ofNullable(objects.get(id)).or(() -> storedEvents.findById(id));
    }

    private Optional<String> findConflict(OpenAdrObject object) {
        long changeCount = findAnyObject(object.getId())
                .orElse(OpenAdrObject.getDefaultInstance())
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
            return streamEvents()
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
