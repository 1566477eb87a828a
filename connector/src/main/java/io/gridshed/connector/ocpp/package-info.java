/** The adapter for EV chargers: a CSMS for OCPP 1.6J and 2.0.1. See docs/reference/ocpp.md. */
@NullMarked
package io.gridshed.connector.ocpp;

import org.jspecify.annotations.NullMarked;
