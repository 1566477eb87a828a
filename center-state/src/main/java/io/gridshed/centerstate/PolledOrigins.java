package io.gridshed.centerstate;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.protobuf.ByteString;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.center.OpenAdrObject;

/**
 * Sends the remote identifier of a polled OpenADR event with each delivery. A restored center that recovers the event from a cell can
 * thus ask its server for the document, or learn of its deletion.
 */
record PolledOrigins(OpenAdrTable openAdr) {
    /** Returns no bytes unless the event is polled. */
    ByteString encodeOrigin(String eventId) {
        return openAdr.findByEventId(eventId)
                .filter(OpenAdrObject::hasOrigin)
                .map(object -> object.toBuilder().setDocument("{}").build().toByteString())
                .orElse(ByteString.EMPTY);
    }

    void recoverOrigins(CellStateMachine cell) {
        for (CellEvent event : cell.getEvents()) {
            ByteString origin = EventSteps.getWholeSpec(event.getSpec()).getOrigin();
            String objectId = event.getEventId().replaceFirst("^(oe-\\w+)-\\d+$", "$1");
            if (!origin.isEmpty()
                    && openAdr.findObject(OpenAdrObject.Type.TYPE_EVENT, objectId)
                            .isEmpty()) {
                openAdr.putObject(parseMessage(OpenAdrObject.parser(), origin.toByteArray(), "The origin of an event"));
            }
            openAdr.findObject(OpenAdrObject.Type.TYPE_EVENT, objectId)
                    .map(openAdr::linkRecoveredEvents)
                    .ifPresent(openAdr::putObject);
        }
    }
}
