package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** A call to a charger, before it has a message identifier. */
record OcppRequest(String action, ObjectNode payload) {
    static OcppRequest createTrigger(String requestedMessage) {
        return new OcppRequest("TriggerMessage", OcppJson.createObject().put("requestedMessage", requestedMessage));
    }
}
