package io.gridshed.center.openadr;

import static io.gridshed.files.format.Checks.checkInput;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.EventTable;
import io.gridshed.centerstate.OpenAdrTable;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.center.EventLink;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.server.openadr.Messages.Event;
import io.gridshed.server.openadr.Messages.Program;
import io.gridshed.server.openadr.OpenAdrJson;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The events that clients write to the center. Thread-safe. */
final class ServedEvents {
    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final Pattern DERIVED_ID = Pattern.compile("oe-[0-9a-f]{16}");
    private static final String LOST_DOCUMENT = "{\"programID\":\"unknown\"}";

    private final CenterReplica replica;
    private final ObjectStore store;
    private final EventDispatcher dispatcher;
    private final Duration deliveryTimeout;

    ServedEvents(CenterReplica replica, ObjectStore store, EventDispatcher dispatcher, Duration deliveryTimeout) {
        this.replica = replica;
        this.store = store;
        this.dispatcher = dispatcher;
        this.deliveryTimeout = deliveryTimeout;
    }

    /** @param isActiveOnly leaves out the events that have ended or were cancelled */
    Stream<OpenAdrObject> streamEvents(boolean isActiveOnly) {
        long nowMillis = replica.getEarliestEpochMillis();
        return (isActiveOnly ? store.listObjects(OpenAdrObject.Type.TYPE_EVENT).stream() : store.streamEvents())
                .filter(event -> !event.hasOrigin() && isVisible(event))
                .filter(event -> !isActiveOnly || isActive(event, nowMillis));
    }

    private boolean isActive(OpenAdrObject event, long nowMillis) {
        EventLink link = event.getLink();
        return !link.getIsCancelled()
                && !dispatcher.isCancelledByOperator(event)
                && (OpenAdrTable.hasNextShed(event)
                        || dispatcher
                                .findEvent(event)
                                .map(record -> nowMillis < record.getEndMillis())
                                .orElseGet(() -> TelemetryReports.isInRequestedPeriod(event, nowMillis)));
    }

    /** Applies the stored document of {@code base} again, unless its next shed continues one that has ended. */
    void createNextEvent(OpenAdrObject base) {
        Event event = OpenAdrJson.parseDocument(Documents.readStoredDocument(base), Event.class);
        Program program = getProgram(event);
        if (dispatcher.findEndError(base, event, program).isEmpty()) {
            dispatcher.reviseEvent(ObjectStore.createCaller("openadr"), base, event, program, base.getModifiedMillis());
        }
    }

    OpenAdrObject getEvent(String eventId) {
        return store.findServedObject(OpenAdrObject.Type.TYPE_EVENT, eventId)
                .filter(this::isVisible)
                .orElseThrow(() -> createAbsenceProblem(eventId));
    }

    /** Returns also while delivery is pending, because a client that repeated the request would create a second event. */
    OpenAdrObject createEvent(Caller caller, JsonNode document) {
        checkInput(!Documents.isCancellation(document), Documents.NEW_EVENT_CANCEL_ERROR);
        Event event = OpenAdrJson.parseDocument(document, Event.class);
        OpenAdrObject base = store.createBase(OpenAdrObject.Type.TYPE_EVENT, caller);
        dispatcher.reviseEvent(caller, base, event, getProgram(event), base.getCreatedMillis());
        return awaitDelivery(base.getId());
    }

    /** Amends or cancels. An unchanged document makes no revision, so repeating a request checks on its delivery. */
    OpenAdrObject replaceEvent(String principal, String eventId, JsonNode document) {
        if (Documents.isCancellation(document)
                || Documents.isCancellation(
                        document,
                        store.findServedObject(OpenAdrObject.Type.TYPE_EVENT, eventId)
                                .orElseThrow(() -> createAbsenceProblem(eventId)))) {
            return cancelEvent(principal, eventId, /* isDeleted= */ false);
        }
        Event event = OpenAdrJson.parseDocument(document, Event.class);
        Program program = getProgram(event);
        var isRevised = new AtomicBoolean();
        OpenAdrObject result = changeEvent(eventId, base -> {
            if (base.getIsDeleted() && !isVisible(base)) {
                throw ObjectStore.createNotFound(OpenAdrObject.Type.TYPE_EVENT, eventId);
            }
            if (base.getLink().getIsCancelled() || !base.getDocument().equals(Documents.formatDocument(event))) {
                long modifiedMillis = store.reviseObject(base).getModifiedMillis();
                dispatcher.reviseEvent(ObjectStore.createCaller(principal), base, event, program, modifiedMillis);
                isRevised.set(true);
            }
        });
        Optional<String> error = dispatcher.isCancelledByOperator(result)
                ? Optional.of("eventID=" + eventId + " was cancelled by an operator")
                : dispatcher.findEndError(result, event, program);
        if (error.isPresent()) {
            // A refusal promises that the request has changed nothing.
            throw isRevised.get()
                    ? ProblemType.PENDING.createException(
                            "The revision is stored, but is not in effect: " + error.get())
                    : ProblemType.REFUSED.createException(error.get());
        }
        return result;
    }

    /** Succeeds, also when repeated, only once the cancel is in effect in every region. */
    OpenAdrObject cancelEvent(String principal, String eventId, boolean isDeleted) {
        cancelRecoveredEvent(principal, eventId);
        return changeEvent(eventId, base -> {
            if (!base.getLink().getIsCancelled() || (isDeleted && !base.getIsDeleted())) {
                dispatcher.cancelEvent(ObjectStore.createCaller(principal), base, isDeleted);
            }
        });
    }

    /** Cancels an event whose OpenADR object a restored center lacks, and stores its tombstone. */
    private void cancelRecoveredEvent(String principal, String eventId) {
        if (!DERIVED_ID.matcher(eventId).matches()
                || replica.readCurrentState(
                                state -> state.getOpenAdr().findObject(OpenAdrObject.Type.TYPE_EVENT, eventId))
                        .isPresent()) {
            return;
        }
        EventLink link = dispatcher.recoverLink(eventId);
        if (link.getEventIdsCount() > 0) {
            OpenAdrObject base = store.createBase(OpenAdrObject.Type.TYPE_EVENT, eventId, principal).toBuilder()
                    .setDocument(LOST_DOCUMENT)
                    .setLink(link)
                    .build();
            dispatcher.cancelEvent(ObjectStore.createCaller(principal), base, /* isDeleted= */ true);
        }
    }

    /** Returns the regions that have yet to confirm the newest state of {@code event}. */
    Set<String> findPendingRegions(OpenAdrObject event) {
        return new TreeSet<>(
                replica.getCellMap().listRegions(replica.readState(state -> findPendingCells(state, event))));
    }

    /** Returns the regions in which {@code event} runs. */
    Set<String> findRegions(OpenAdrObject event) {
        Optional<EventRecord> active = dispatcher.findEvent(event).filter(dispatched -> !dispatched.getIsCancelled());
        Set<String> cells = active.map(dispatched -> Maps.filterValues(
                                dispatched.getSharesMap(),
                                share -> !EventTable.isClosed(share) && !share.getIsOutOfScope())
                        .keySet())
                .orElse(Set.of());
        return new TreeSet<>(replica.getCellMap().listRegions(cells));
    }

    /** Runs {@code change} on the stored event, again if another request came between, and awaits delivery. */
    private OpenAdrObject changeEvent(String eventId, Consumer<OpenAdrObject> change) {
        for (int attemptNumber = 1; ; attemptNumber++) {
            OpenAdrObject base = store.findServedObject(OpenAdrObject.Type.TYPE_EVENT, eventId)
                    .orElseThrow(() -> createAbsenceProblem(eventId));
            try {
                change.accept(base);
                break;
            } catch (ProblemException e) {
                if (!e.getProblem().hasType(ProblemType.REFUSED)
                        || attemptNumber == MAX_ATTEMPT_COUNT
                        || store.getServedObject(OpenAdrObject.Type.TYPE_EVENT, eventId)
                                .equals(base)) {
                    throw e;
                }
            }
        }
        OpenAdrObject event = awaitDelivery(eventId);
        Set<String> pendingRegions = findPendingRegions(event);
        if (!pendingRegions.isEmpty()) {
            throw ProblemType.PENDING.createException(
                    "Not yet in effect in regions=%s. Delivery continues; repeat the request to check."
                            .formatted(pendingRegions));
        }
        return event;
    }

    private OpenAdrObject awaitDelivery(String eventId) {
        OpenAdrObject event = store.getServedObject(OpenAdrObject.Type.TYPE_EVENT, eventId);
        replica.awaitCondition(
                deliveryTimeout, state -> findPendingCells(state, event).isEmpty());
        return event;
    }

    /** A deleted event disappears only when its cancel is in effect, because clients take absence for success. */
    private boolean isVisible(OpenAdrObject event) {
        return !event.getIsDeleted() || !findPendingRegions(event).isEmpty();
    }

    /** Clients take 404 for a cancel in effect, which is untrue while an event of that name runs on. */
    private ProblemException createAbsenceProblem(String eventId) {
        return replica.readState(state -> state.getEvents().findEvent(eventId))
                .filter(event -> !event.getIsCancelled()
                        && replica.getEarliestEpochMillis() < EventTable.getHardEndMillis(event))
                .map(event -> ProblemType.REFUSED.createException(
                        "event_id=%s is not a served OpenADR event, but has not ended; an operator must cancel it"
                                .formatted(event.getEventId())))
                .orElseGet(() -> ObjectStore.createNotFound(OpenAdrObject.Type.TYPE_EVENT, eventId));
    }

    private Program getProgram(Event event) {
        OpenAdrObject program = store.findServedObject(OpenAdrObject.Type.TYPE_PROGRAM, event.programId())
                .orElseThrow(() -> new InvalidInputException("programID=" + event.programId() + " does not exist"));
        return OpenAdrJson.parseDocument(Documents.readStoredDocument(program), Program.class);
    }

    private static Set<String> findPendingCells(CenterState state, OpenAdrObject event) {
        EventLink link = state.getOpenAdr()
                .findObject(OpenAdrObject.Type.TYPE_EVENT, event.getId())
                .orElse(event)
                .getLink();
        return link.getEventIdsList().stream()
                .flatMap(eventId -> state.getEvents().findEvent(eventId).stream())
                .flatMap(record -> record.getSharesMap().entrySet().stream())
                .filter(share -> EventTable.isUndelivered(share.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
