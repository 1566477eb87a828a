package io.gridshed.center.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.centerstate.EventTable;
import io.gridshed.centerstate.OpenAdrTable;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.proto.center.OpenAdrObject;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The stored events of one outside server. Thread-safe. */
record PolledEvents(String serverName, CenterReplica replica, ObjectStore store, EventDispatcher dispatcher) {
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** Returns the newest event of each remote identifier that has an unsealed one, after a barrier. */
    Map<String, OpenAdrObject> listEvents() {
        Map<String, OpenAdrObject> events = new LinkedHashMap<>();
        return replica.readCurrentState(state -> {
            state.getOpenAdr().listObjects(OpenAdrObject.Type.TYPE_EVENT).stream()
                    .map(OpenAdrObject::getOrigin)
                    .filter(origin -> origin.getServerName().equals(serverName))
                    .forEach(origin -> events.put(
                            origin.getRemoteId(),
                            state.getOpenAdr()
                                    .findPolledEvent(serverName, origin.getRemoteId())
                                    .orElseThrow()));
            return events;
        });
    }

    /** Returns the newest event of {@code remoteId} if it is sealed, and so has not changed since {@link #listEvents}. */
    @Nullable
    OpenAdrObject findSealedEvent(String remoteId) {
        return replica.readState(state ->
                        state.getOpenAdr().findPolledEvent(serverName, remoteId).filter(state.getOpenAdr()::isSealed))
                .orElse(null);
    }

    /** Returns whether {@code stored} may still curtail a device. */
    boolean isUnfinished(OpenAdrObject stored) {
        return OpenAdrTable.hasNextShed(stored)
                || (!stored.getLink().getIsCancelled()
                        && dispatcher
                                .findEvent(stored)
                                .filter(event -> replica.getEarliestEpochMillis() < EventTable.getHardEndMillis(event))
                                .isPresent());
    }

    /** Returns whether the deletion of {@code stored} would stop a shed or a report of telemetry. */
    boolean isFollowed(OpenAdrObject stored) {
        return isUnfinished(stored) || TelemetryReports.isInRequestedPeriod(stored, replica.getEarliestEpochMillis());
    }

    /**
     * Runs {@code change} on the present state of {@code base}, again if a report came between. Does nothing if the event
     * has another revision by now. That fences a deposed leader, which read {@code base} before it fetched a document.
     */
    void changeEvent(OpenAdrObject base, Consumer<OpenAdrObject> change) {
        for (int attemptNumber = 1; ; attemptNumber++) {
            OpenAdrObject current = readCurrentEvent(base);
            if (current.getLink().getRevision() != base.getLink().getRevision()) {
                return;
            }
            try {
                change.accept(current);
                return;
            } catch (ProblemException e) {
                if (!e.getProblem().hasType(ProblemType.REFUSED)
                        || attemptNumber == MAX_ATTEMPT_COUNT
                        || readCurrentEvent(base).equals(current)) {
                    throw e;
                }
            }
        }
    }

    void cancelEvent(OpenAdrObject base, boolean isDeleted) {
        if (!base.getLink().getIsCancelled()) {
            changeEvent(base, current -> dispatcher.cancelEvent(createCaller(), current, isDeleted));
        }
    }

    /** Asks for each unfinished event by its identifier and follows its cancel, whatever the state of the lists is. */
    void pollCancels(VtnClient client) throws IOException {
        IOException failure = null;
        for (OpenAdrObject stored : listEvents().values()) {
            try {
                if (isUnfinished(stored)) {
                    pollCancel(client, stored);
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    Caller createCaller() {
        return ObjectStore.createCaller("openadr:" + serverName);
    }

    private void pollCancel(VtnClient client, OpenAdrObject stored) throws IOException {
        String remoteId = stored.getOrigin().getRemoteId();
        Optional<JsonNode> document = client.fetchEvent(remoteId);
        if (document.isEmpty()) {
            if (TargetedReader.isOnFirstPage(client, stored)) {
                return;
            }
            client.checkAvailability();
            document = client.fetchEvent(remoteId);
        }
        if (document.map(Documents::isCancellation).orElse(true)) {
            cancelEvent(stored, /* isDeleted= */ document.isEmpty());
        }
    }

    private OpenAdrObject readCurrentEvent(OpenAdrObject base) {
        return replica.readCurrentState(
                        state -> state.getOpenAdr().findObject(OpenAdrObject.Type.TYPE_EVENT, base.getId()))
                .orElse(base);
    }
}
