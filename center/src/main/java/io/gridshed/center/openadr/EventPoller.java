package io.gridshed.center.openadr;

import static io.gridshed.files.format.Checks.checkInput;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.Maps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.center.EventLink;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.proto.center.PolledOrigin;
import io.gridshed.proto.center.Refusal;
import io.gridshed.server.openadr.Messages;
import io.gridshed.server.openadr.Messages.Event;
import io.gridshed.server.openadr.Messages.Program;
import io.gridshed.server.openadr.Times;
import io.gridshed.server.registry.RegionViews;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the events of one outside server. Only a successful answer changes an event. Not thread-safe. */
final class EventPoller {
    private static final Logger LOG = LoggerFactory.getLogger(EventPoller.class);

    /** A refusal can be temporary, as for a region that is cut off, but each attempt is an entry in the audit log. */
    static final Duration REFUSAL_RETRY_DELAY = Duration.ofSeconds(30);

    private final String serverName;
    private final List<String> programNames;
    private final OpenAdrSettings settings;
    private final TargetedReader reader;
    private final PolledEvents events;
    private final CenterReplica replica;
    private final ObjectStore store;
    private final EventDispatcher dispatcher;
    private final Map<String, Failure> failuresByRemoteId = new HashMap<>();

    /** A document that was invalid or refused, and is not tried again before {@code retryMillis}. */
    private record Failure(JsonNode document, long retryMillis) {}

    EventPoller(PolledEvents events, OpenAdrSettings settings, VtnClient client) {
        this.events = events;
        this.settings = settings;
        serverName = events.serverName();
        programNames = requireNonNull(settings.servers().get(serverName)).programNames();
        reader = new TargetedReader(client, settings.targets());
        replica = events.replica();
        store = events.store();
        dispatcher = events.dispatcher();
    }

    /** Returns the number of the server's events that the last poll found invalid or refused. */
    int getFailureCount() {
        return failuresByRemoteId.size();
    }

    /** @param onListsRead runs once the lists have been read and their cancels tried, even if the poll then fails */
    void pollEvents(Runnable onListsRead) throws IOException {
        // Before any request, as PolledEvents.changeEvent requires.
        Map<String, OpenAdrObject> storedEvents = events.listEvents();
        reader.startPoll();
        Map<String, JsonNode> programs = Maps.filterValues(
                reader.listObjects("/programs", ImmutableMultimap.of()),
                program -> programNames.contains(program.path("programName").asText()));
        Map<String, JsonNode> documents = new LinkedHashMap<>();
        for (String programId : programs.keySet()) {
            documents.putAll(
                    reader.listObjects("/events", ImmutableMultimap.of("programID", programId, "active", "true")));
        }
        List<IOException> failures = new ArrayList<>();
        for (OpenAdrObject stored : storedEvents.values()) {
            String remoteId = stored.getOrigin().getRemoteId();
            if (!documents.containsKey(remoteId) && events.isFollowed(stored)) {
                // Pages shift when an event is deleted during the poll, so absence from the list proves nothing.
                try {
                    reader.fetchEvent(stored)
                            .ifPresentOrElse(
                                    document -> documents.put(remoteId, document),
                                    () -> events.cancelEvent(stored, /* isDeleted= */ true));
                } catch (IOException | ProblemException e) {
                    failures.add(createFailure(remoteId, e));
                }
            } else if (!documents.containsKey(remoteId) && isIdBlocked(stored)) {
                recordServerCancel(stored);
            }
        }
        failuresByRemoteId.keySet().retainAll(documents.keySet());
        // Cancels go first, because a creation can wait for the quote of a region that is cut off.
        documents.entrySet().stream()
                .sorted(Comparator.comparing(entry -> !Documents.isCancellation(entry.getValue())))
                .forEachOrdered(entry -> {
                    try {
                        tryDocument(
                                entry.getKey(),
                                entry.getValue(),
                                storedEvents.computeIfAbsent(entry.getKey(), events::findSealedEvent),
                                programs);
                    } catch (IOException | RuntimeException e) {
                        // One event must not hold up the others.
                        failures.add(createFailure(entry.getKey(), e));
                    }
                });
        onListsRead.run();
        reader.findGrantFailure().ifPresent(failures::add);
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
        for (String name : programNames) {
            if (programs.values().stream()
                    .noneMatch(program -> program.path("programName").asText().equals(name))) {
                throw new IOException("The server lists no program with programName='" + name + "'");
            }
        }
    }

    /** Returns whether an operator's cancel of {@code stored} prevents the reuse of its identifier. */
    private boolean isIdBlocked(OpenAdrObject stored) {
        EventLink link = stored.getLink();
        return stored.getOrigin().getRemoteCreatedMillis() != 0
                && !link.getIsCancelled()
                && dispatcher.isCancelledByOperator(stored);
    }

    /** {@code stored} curtails no device, so a failure does not fail the poll. The next poll asks again. */
    private void recordServerCancel(OpenAdrObject stored) {
        try {
            Optional<JsonNode> document = reader.fetchEvent(stored);
            if (document.map(Documents::isCancellation).orElse(true)) {
                events.cancelEvent(stored, /* isDeleted= */ document.isEmpty());
            }
        } catch (IOException | ProblemException e) {
            LOG.debug("Cannot check eventID={} of server={}", stored.getOrigin().getRemoteId(), serverName, e);
        }
    }

    private static IOException createFailure(String remoteId, Exception cause) {
        return new IOException("eventID=%s: %s".formatted(Ascii.truncate(remoteId, 128, "..."), cause), cause);
    }

    /** Counts a document that is invalid or refused. After any other failure, the next poll tries it again. */
    private void tryDocument(
            String remoteId, JsonNode document, @Nullable OpenAdrObject stored, Map<String, JsonNode> programs)
            throws IOException {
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
            commitRefusal(remoteId, document, String.valueOf(e.getMessage()));
            recordFailure(remoteId, document, e);
        } catch (ProblemException e) {
            if (!e.getProblem().hasType(ProblemType.REFUSED)
                    && !e.getProblem().hasType(ProblemType.CONFIRMATION_REQUIRED)) {
                throw e;
            }
            recordFailure(remoteId, document, e);
        }
    }

    private void applyDocument(
            String remoteId, JsonNode document, @Nullable OpenAdrObject stored, Map<String, JsonNode> programs)
            throws IOException {
        long createdMillis = findTimeMillis(document, "createdDateTime").orElse(0L);
        boolean isNew = stored == null || isIdReused(stored, createdMillis);
        OpenAdrObject base = stored == null || isNew ? createBase(remoteId, createdMillis, stored != null) : stored;
        boolean isCancellation = isNew ? Documents.isCancellation(document) : Documents.isCancellation(document, base);
        if (isCancellation && (!isNew || base.getLink().getEventIdsCount() > 0)) {
            events.cancelEvent(base, /* isDeleted= */ false);
            return;
        }
        if (isCancellation && !Documents.hasPositiveDuration(document)) {
            return;
        }
        Messages.checkObjectId("id", remoteId);
        checkInput(!base.getLink().getIsCancelled(), "The event was cancelled, which is final");
        boolean isSameRevision =
                findTimeMillis(document, "modificationDateTime").equals(Optional.of(base.getModifiedMillis()));
        List<String> hiddenTargets = isNew ? List.of() : reader.findHiddenTargets(document, base, isSameRevision);
        Event event = Documents.parsePolledDocument(
                isNew ? document : TargetedReader.restoreTargets(document.deepCopy(), base, hiddenTargets),
                Event.class);
        boolean hasNewCreationTime = hasNewCreationTime(base, createdMillis);
        if (base.getDocument().equals(Documents.formatDocument(event)) && !hasNewCreationTime) {
            if (!dispatcher.isCancelledByOperator(base)) {
                dispatcher
                        .findEndError(base, event, getProgram(event, programs))
                        .ifPresent(error -> {
                            throw new InvalidInputException(error);
                        });
            }
            if (!dispatcher.isNextEventDue(base)) {
                return;
            }
        }
        Program program = getProgram(event, programs);
        long modifiedMillis = parseModificationTime(document, new StepPlanner(event, program, settings));
        checkInput(
                isNew || modifiedMillis >= base.getModifiedMillis(),
                "modificationDateTime is older than that of the applied revision");
        if (!isNew || events.isUnfinished(base) || dispatcher.hasRemainingStep(event, program, modifiedMillis)) {
            // Either the event was cancelled before its first poll, or its PT0S is the schema's default.
            checkInput(!isCancellation, Documents.NEW_EVENT_CANCEL_ERROR);
            reader.checkTargetsComplete(event);
            events.changeEvent(base, current -> {
                OpenAdrObject.Builder updated = current.toBuilder();
                updated.getOriginBuilder().setRemoteCreatedMillis(createdMillis);
                if (hasNewCreationTime) {
                    updated.getLinkBuilder().clearAnchorMillis();
                }
                dispatcher.reviseEvent(events.createCaller(), updated.build(), event, program, modifiedMillis);
            });
            if (!hiddenTargets.isEmpty()) {
                LOG.warn(
                        "eventID={} of server={} keeps targets={}, which are no longer granted and may be hidden",
                        remoteId,
                        serverName,
                        hiddenTargets);
            }
        }
    }

    /**
     * Returns whether the server has given the identifier of {@code stored} to a new event. While {@code stored} has
     * steps left, the new event is taken as its amendment. An operator's cancel holds until the server's own.
     */
    private boolean isIdReused(OpenAdrObject stored, long createdMillis) {
        EventLink link = stored.getLink();
        return hasNewCreationTime(stored, createdMillis)
                && (link.getIsCancelled()
                        || (!dispatcher.isCancelledByOperator(stored) && !events.isUnfinished(stored)));
    }

    private static boolean hasNewCreationTime(OpenAdrObject stored, long createdMillis) {
        long storedMillis = stored.getOrigin().getRemoteCreatedMillis();
        return storedMillis != 0 && storedMillis < createdMillis;
    }

    /** Returns a time that only orders or identifies revisions, if {@code field} has a valid one. */
    private static Optional<Long> findTimeMillis(JsonNode document, String field) {
        String time = document.path(field).asText();
        try {
            return Optional.of(Times.parseTime(field, Times.isLocalTime(time) ? time + "Z" : time)
                    .toEpochMilli());
        } catch (InvalidInputException _) {
            return Optional.empty();
        }
    }

    private Program getProgram(Event event, Map<String, JsonNode> programs) {
        JsonNode document = programs.get(event.programId());
        checkInput(document != null, "programID=" + event.programId() + " is none of program_names=" + programNames);
        return Documents.parsePolledDocument(requireNonNull(document), Program.class);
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
                    new Caller(events.createCaller().principal(), key),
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

    private OpenAdrObject createBase(String remoteId, long createdMillis, boolean isIdReused) {
        String reusedId = RegionViews.deriveId("oe-", serverName + "/" + remoteId + "/" + createdMillis);
        String id = isIdReused || dispatcher.recoverLink(reusedId).getEventIdsCount() > 0
                ? reusedId
                : RegionViews.deriveId("oe-", serverName + "/" + remoteId);
        return store
                .createBase(
                        OpenAdrObject.Type.TYPE_EVENT, id, events.createCaller().principal())
                .toBuilder()
                .setLink(dispatcher.recoverLink(id))
                .setOrigin(PolledOrigin.newBuilder().setServerName(serverName).setRemoteId(remoteId))
                .build();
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
}
