package io.gridshed.center.openadr;

import static io.gridshed.client.operator.Checks.checkInput;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.Maps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.openadr.Messages.Event;
import io.gridshed.center.openadr.Messages.Program;
import io.gridshed.center.service.Caller;
import io.gridshed.center.service.RequestRunner;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.core.center.EventTable;
import io.gridshed.core.center.proto.EventLink;
import io.gridshed.core.center.proto.OpenAdrObject;
import io.gridshed.core.center.proto.PolledOrigin;
import io.gridshed.core.center.proto.Refusal;
import io.gridshed.server.registry.RegionViews;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the events of one outside server. Only a successful answer changes an event. Not thread-safe. */
final class EventPoller {
    private static final Logger LOG = LoggerFactory.getLogger(EventPoller.class);

    /** A refusal can be temporary, as for a region that is cut off, but each attempt is an entry in the audit log. */
    private static final Duration REFUSAL_RETRY_DELAY = Duration.ofSeconds(30);

    private final String serverName;
    private final List<String> programNames;
    private final OpenAdrSettings settings;
    private final VtnClient client;
    private final CenterReplica replica;
    private final ObjectStore store;
    private final EventDispatcher dispatcher;
    private final Map<String, Failure> failuresByRemoteId = new HashMap<>();

    /** A document that was invalid or refused, and is not tried again before {@code retryMillis}. */
    private record Failure(JsonNode document, long retryMillis) {}

    EventPoller(
            String serverName,
            OpenAdrSettings settings,
            VtnClient client,
            CenterReplica replica,
            ObjectStore store,
            EventDispatcher dispatcher) {
        this.serverName = serverName;
        programNames = requireNonNull(settings.servers().get(serverName)).programNames();
        this.settings = settings;
        this.client = client;
        this.replica = replica;
        this.store = store;
        this.dispatcher = dispatcher;
    }

    /** Returns the number of the server's events that the last poll found invalid or refused. */
    int getFailureCount() {
        return failuresByRemoteId.size();
    }

    void pollEvents() throws IOException {
        // Reading the stored events first fences a deposed leader: what it fetched applies only to the state that it
        // read.
        Map<String, OpenAdrObject> storedEvents = store.listObjects(OpenAdrObject.Type.TYPE_EVENT).stream()
                .filter(event -> event.getOrigin().getServerName().equals(serverName))
                .collect(Collectors.toMap(event -> event.getOrigin().getRemoteId(), event -> event));
        var reader = TargetedReader.createReader(client, settings.targets());
        Map<String, JsonNode> programs = Maps.filterValues(
                reader.listObjects("/programs", ImmutableMultimap.of()),
                program -> programNames.contains(program.path("programName").asText()));
        Map<String, JsonNode> documents = new LinkedHashMap<>();
        for (String programId : programs.keySet()) {
            documents.putAll(
                    reader.listObjects("/events", ImmutableMultimap.of("programID", programId, "active", "true")));
        }
        List<IOException> fetchFailures = new ArrayList<>();
        for (OpenAdrObject stored : storedEvents.values()) {
            String remoteId = stored.getOrigin().getRemoteId();
            if (!documents.containsKey(remoteId) && isUnfinished(stored)) {
                // Pages shift when an event is deleted during the poll, so absence from the list proves nothing.
                try {
                    reader.fetchEvent(stored)
                            .ifPresentOrElse(
                                    document -> documents.put(remoteId, document),
                                    () -> dispatcher.cancelEvent(createCaller(), stored, /* isDeleted= */ true));
                } catch (IOException e) {
                    fetchFailures.add(e);
                }
            }
        }
        failuresByRemoteId.keySet().retainAll(documents.keySet());
        // Cancels go first, because a creation can wait for the quote of a region that is cut off.
        documents.entrySet().stream()
                .sorted(Comparator.comparing(entry -> !Documents.isCancellation(entry.getValue())))
                .forEachOrdered(entry -> tryDocument(
                        entry.getKey(), entry.getValue(), storedEvents.get(entry.getKey()), programs, reader));
        if (!fetchFailures.isEmpty()) {
            throw fetchFailures.getFirst();
        }
        for (String name : programNames) {
            if (programs.values().stream()
                    .noneMatch(program -> program.path("programName").asText().equals(name))) {
                throw new IOException("The server lists no program with programName='" + name + "'");
            }
        }
    }

    /** One defective event must not hold up the others. */
    private void tryDocument(
            String remoteId,
            JsonNode document,
            @Nullable OpenAdrObject stored,
            Map<String, JsonNode> programs,
            TargetedReader reader) {
        Failure failure = failuresByRemoteId.get(remoteId);
        if (failure != null
                && failure.document().equals(document)
                && replica.getEpochMillis() < failure.retryMillis()) {
            return;
        }
        try {
            applyDocument(remoteId, document, stored, programs, reader);
            failuresByRemoteId.remove(remoteId);
        } catch (InvalidInputException e) {
            commitRefusal(remoteId, document, String.valueOf(e.getMessage()));
            recordFailure(remoteId, document, e);
        } catch (ProblemException e) {
            boolean isRefusal = e.getProblem().hasType(ProblemType.REFUSED)
                    || e.getProblem().hasType(ProblemType.CONFIRMATION_REQUIRED);
            if (!isRefusal) {
                throw e;
            }
            // A refusal because a step changed the stored event first is tried again at the next poll.
            if (stored == null
                    || store.listObjects(OpenAdrObject.Type.TYPE_EVENT).contains(stored)) {
                recordFailure(remoteId, document, e);
            }
        }
    }

    private void applyDocument(
            String remoteId,
            JsonNode document,
            @Nullable OpenAdrObject stored,
            Map<String, JsonNode> programs,
            TargetedReader reader) {
        OpenAdrObject base = stored == null ? createBase(remoteId) : stored;
        boolean isCancellation = base.getDocument().isEmpty()
                ? Documents.isCancellation(document)
                : Documents.isCancellation(document, base);
        if (isCancellation && (stored != null || base.getLink().getEventIdsCount() > 0)) {
            if (!base.getLink().getIsCancelled()) {
                dispatcher.cancelEvent(createCaller(), base, /* isDeleted= */ false);
            }
            return;
        }
        if (isCancellation && !Documents.hasPositiveDuration(document)) {
            return;
        }
        Messages.checkObjectId("id", remoteId);
        checkInput(!base.getLink().getIsCancelled(), "The event was cancelled, which is final");
        Event event = Documents.parseDocument(document, Event.class);
        if (base.getDocument().equals(Documents.formatDocument(event))) {
            checkOpenEndedBound(base.getLink(), event, programs);
            return;
        }
        reader.checkTargetsComplete(event);
        Program program = getProgram(event, programs);
        long modifiedMillis = parseModificationTime(document, new StepPlanner(event, program, settings));
        checkInput(
                stored == null || modifiedMillis >= stored.getModifiedMillis(),
                "modificationDateTime is older than that of the applied revision");
        if (stored != null || isUnfinished(base) || dispatcher.hasRemainingStep(event, program, modifiedMillis)) {
            // Either the event was cancelled before its first poll, or its PT0S is the schema's default.
            checkInput(!isCancellation, Documents.NEW_EVENT_CANCEL_ERROR);
            dispatcher.reviseEvent(createCaller(), base, event, program, modifiedMillis);
        }
    }

    private Program getProgram(Event event, Map<String, JsonNode> programs) {
        JsonNode document = programs.get(event.programId());
        checkInput(document != null, "programID=" + event.programId() + " is none of program_names=" + programNames);
        return Documents.parseDocument(requireNonNull(document), Program.class);
    }

    /** Refuses the remainder of an open-ended event whose dispatch has ended. */
    private void checkOpenEndedBound(EventLink link, Event event, Map<String, JsonNode> programs) {
        checkInput(
                StepPlanner.findStep(link.getStepsList(), replica.getEpochMillis())
                                .isPresent()
                        || !new StepPlanner(event, getProgram(event, programs), settings)
                                .isOpenEnded(link.getAnchorMillis()),
                "The event has no end, but its dispatch ended after open_ended_duration=%s; an amendment restarts it"
                        .formatted(settings.openEndedDuration()));
    }

    /** A time without a UTC offset can order revisions, but cannot stand for "now". */
    private static long parseModificationTime(JsonNode document, StepPlanner planner) {
        String time = document.path("modificationDateTime").asText();
        boolean needsOffset = planner.hasPayload() && planner.isAnchored();
        return Times.parseTime("modificationDateTime", Times.isLocalTime(time) && !needsOffset ? time + "Z" : time)
                .toEpochMilli();
    }

    /** Records an invalid document in the audit log, under a key that makes a later leader's attempt a repetition. */
    private void commitRefusal(String remoteId, JsonNode document, String reason) {
        String key = RegionViews.deriveId("openadr-refusal-", serverName + "/" + reason + document);
        try {
            store.commitRequest(
                    new Caller(createCaller().principal(), key),
                    "refuse_event",
                    ImmutableMap.of("remote_id", Ascii.truncate(remoteId, 128, "..."), "reason", reason),
                    operation ->
                            operation.setRefusal(RequestRunner.createRefusal(Refusal.Reason.REASON_CONFLICT, reason)));
        } catch (ProblemException e) {
            if (!e.getProblem().hasType(ProblemType.REFUSED)) {
                throw e;
            }
        }
    }

    private OpenAdrObject createBase(String remoteId) {
        String id = RegionViews.deriveId("oe-", serverName + "/" + remoteId);
        return store
                .createBase(OpenAdrObject.Type.TYPE_EVENT, id, createCaller().principal())
                .toBuilder()
                .setLink(dispatcher.recoverLink(id))
                .setOrigin(PolledOrigin.newBuilder().setServerName(serverName).setRemoteId(remoteId))
                .build();
    }

    /** Returns whether a dispatch event of {@code stored} may still curtail a device. */
    private boolean isUnfinished(OpenAdrObject stored) {
        return !stored.getLink().getIsCancelled()
                && replica.readState(state -> stored.getLink().getEventIdsList().stream()
                        .flatMap(eventId -> state.getEvents().findEvent(eventId).stream())
                        .anyMatch(event -> replica.getEpochMillis() < EventTable.getHardEndMillis(event)));
    }

    private void recordFailure(String remoteId, JsonNode document, RuntimeException cause) {
        failuresByRemoteId.put(
                remoteId, new Failure(document, replica.getEpochMillis() + REFUSAL_RETRY_DELAY.toMillis()));
        LOG.warn(
                "Cannot follow eventID={} of server={}: {}",
                Ascii.truncate(remoteId, 128, "..."),
                serverName,
                cause.getMessage());
    }

    private Caller createCaller() {
        return ObjectStore.createCaller("openadr:" + serverName);
    }
}
