package io.gridshed.connector.ocpp.simulated;

import io.gridshed.connector.ocpp.CommandId;
import org.jspecify.annotations.Nullable;

/**
 * A profile as a charger holds it. Times are on the charger's clock.
 *
 * @param commandId null if the call named no directive
 */
public record StoredProfile(@Nullable CommandId commandId, int limitWatts, long startMillis, long endMillis) {}
