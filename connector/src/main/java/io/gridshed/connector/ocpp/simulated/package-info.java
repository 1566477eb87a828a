/** A model of an OCPP charger's firmware, and its WebSocket client. */
@NullMarked
package io.gridshed.connector.ocpp.simulated;

import org.jspecify.annotations.NullMarked;
