package io.gridshed.center.openadr;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.client.http.ProblemException;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.center.OpenAdrObject;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the next event of each served OpenADR event that has sheds beyond its last one. Not thread-safe. */
final class ServedSchedules {
    static final Duration INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(ServedSchedules.class);

    private final CenterReplica replica;
    private final EventDispatcher dispatcher;
    private final ServedEvents events;
    private final Map<String, Long> retryMillisById = new HashMap<>();

    ServedSchedules(CenterReplica replica, EventDispatcher dispatcher, ServedEvents events) {
        this.replica = replica;
        this.dispatcher = dispatcher;
        this.events = events;
    }

    /** Returns the number of OpenADR events whose next event was refused. */
    int createNextEvents() {
        List<OpenAdrObject> due =
                replica.readState(state -> state.getOpenAdr().listObjects(OpenAdrObject.Type.TYPE_EVENT)).stream()
                        .filter(object ->
                                replica.isLeader() && !object.hasOrigin() && dispatcher.isNextEventDue(object))
                        .toList();
        retryMillisById
                .keySet()
                .retainAll(due.stream().map(OpenAdrObject::getId).toList());
        for (OpenAdrObject object : due) {
            try {
                if (replica.getEpochMillis() >= retryMillisById.getOrDefault(object.getId(), 0L)) {
                    events.createNextEvent(object);
                    retryMillisById.remove(object.getId());
                }
            } catch (ProblemException | InvalidInputException e) {
                retryMillisById.put(
                        object.getId(), replica.getEpochMillis() + EventPoller.REFUSAL_RETRY_DELAY.toMillis());
                LOG.warn("Cannot dispatch the next shed of eventID={}: {}", object.getId(), e.getMessage());
            }
        }
        return retryMillisById.size();
    }
}
