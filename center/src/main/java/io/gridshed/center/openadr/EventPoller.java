package io.gridshed.center.openadr;

import static io.gridshed.api.operator.Checks.checkInput;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import io.gridshed.api.format.InvalidInputException;
import io.gridshed.api.http.ProblemException;
import io.gridshed.api.http.ProblemType;
import io.gridshed.api.operator.RegionViews;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.openadr.Messages.Event;
import io.gridshed.center.openadr.Messages.Program;
import io.gridshed.center.service.Caller;
import io.gridshed.core.center.EventTable;
import io.gridshed.core.center.proto.OpenAdrObject;
import io.gridshed.core.center.proto.PolledOrigin;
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
    private final List<String> ownTargets;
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
        ownTargets = settings.targets();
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
        Map<String, JsonNode> programs = Maps.filterValues(
                listObjects("/programs", ImmutableMultimap.of()),
                program -> programNames.contains(program.path("programName").asText()));
        Map<String, JsonNode> documents = new LinkedHashMap<>();
        for (String programId : programs.keySet()) {
            documents.putAll(listObjects("/events", ImmutableMultimap.of("programID", programId, "active", "true")));
        }
        List<IOException> fetchFailures = new ArrayList<>();
        for (OpenAdrObject stored : storedEvents.values()) {
            String remoteId = stored.getOrigin().getRemoteId();
            if (!documents.containsKey(remoteId) && isUnfinished(stored)) {
                // Pages shift when an event is deleted during the poll, so absence from the list proves nothing.
                try {
                    client.fetchEvent(remoteId)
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
                .forEachOrdered(entry ->
                        tryDocument(entry.getKey(), entry.getValue(), storedEvents.get(entry.getKey()), programs));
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

    /** A server returns an object that has targets only to a query that names one, and other objects only to one that does not. */
    private Map<String, JsonNode> listObjects(String path, Multimap<String, String> filters) throws IOException {
        Map<String, JsonNode> objects = client.listObjects(path, filters);
        if (!ownTargets.isEmpty()) {
            Multimap<String, String> targetedFilters = LinkedHashMultimap.create(filters);
            targetedFilters.putAll("targets", ownTargets);
            objects.putAll(client.listObjects(path, targetedFilters));
        }
        return objects;
    }

    /** One defective event must not hold up the others. */
    private void tryDocument(
            String remoteId, JsonNode document, @Nullable OpenAdrObject stored, Map<String, JsonNode> programs) {
        Failure failure = failuresByRemoteId.get(remoteId);
        if (failure != null
                && failure.document().equals(document)
                && replica.getEpochMillis() < failure.retryMillis()) {
            return;
        }
        try {
            applyDocument(remoteId, document, stored, programs);
            failuresByRemoteId.remove(remoteId);
        } catch (InvalidInputException e) {
            recordFailure(remoteId, new Failure(document, Long.MAX_VALUE), e);
        } catch (ProblemException e) {
            boolean isRefusal = e.getProblem().hasType(ProblemType.REFUSED)
                    || e.getProblem().hasType(ProblemType.CONFIRMATION_REQUIRED);
            if (!isRefusal) {
                throw e;
            }
            // A refusal because a step changed the stored event first is tried again at the next poll.
            if (stored == null
                    || store.listObjects(OpenAdrObject.Type.TYPE_EVENT).contains(stored)) {
                recordFailure(
                        remoteId, new Failure(document, replica.getEpochMillis() + REFUSAL_RETRY_DELAY.toMillis()), e);
            }
        }
    }

    private void applyDocument(
            String remoteId, JsonNode document, @Nullable OpenAdrObject stored, Map<String, JsonNode> programs) {
        if (Documents.isCancellation(document)) {
            OpenAdrObject base = stored == null ? createBase(remoteId) : stored;
            if ((stored != null || base.getLink().getEventIdsCount() > 0)
                    && !base.getLink().getIsCancelled()) {
                dispatcher.cancelEvent(createCaller(), base, /* isDeleted= */ false);
            }
            return;
        }
        Messages.checkObjectId("id", remoteId);
        Event event = Documents.parseDocument(document, Event.class);
        long modifiedMillis = Times.parseTime(
                        "modificationDateTime",
                        document.path("modificationDateTime").asText())
                .toEpochMilli();
        if (stored != null) {
            checkInput(!stored.getLink().getIsCancelled(), "The event was cancelled, which is final");
            if (stored.getDocument().equals(Documents.formatDocument(event))) {
                return;
            }
            checkInput(
                    modifiedMillis >= stored.getModifiedMillis(),
                    "modificationDateTime is older than that of the applied revision");
        }
        JsonNode programDocument = programs.get(event.programId());
        checkInput(
                programDocument != null,
                "programID=" + event.programId() + " is none of program_names=" + programNames);
        Program program = Documents.parseDocument(requireNonNull(programDocument), Program.class);
        if (stored != null || dispatcher.hasRemainingStep(event, program, modifiedMillis)) {
            dispatcher.reviseEvent(
                    createCaller(), stored == null ? createBase(remoteId) : stored, event, program, modifiedMillis);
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

    private void recordFailure(String remoteId, Failure failure, RuntimeException cause) {
        failuresByRemoteId.put(remoteId, failure);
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
