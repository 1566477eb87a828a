package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** A call to a charger, before it has a message identifier. */
record OcppRequest(String action, ObjectNode payload) {
    static OcppRequest createTrigger(String requestedMessage) {
        return new OcppRequest("TriggerMessage", OcppJson.createObject().put("requestedMessage", requestedMessage));
    }

    boolean isProfileWrite() {
        return action.endsWith("ChargingProfile");
    }

    boolean isChange() {
        return action.equals("ChangeConfiguration") || action.equals("SetVariables");
    }

    /** Returns whether a session sends such a call also after its setup. */
    boolean isRepeated() {
        return action.equals("TriggerMessage") || action.equals("GetCompositeSchedule");
    }

    /** Returns a text that is equal for the calls that ask for the same message, key or schedule. */
    String getPurpose() {
        return isProfileWrite() || action.equals("GetCompositeSchedule") ? action : action + payload;
    }
}
