package io.gridshed.connector.vtn;

import org.jspecify.annotations.Nullable;

/**
 * The {@code settings} of a connector of the kind {@code openadr_vtn}.
 *
 * @param enforcesComfortLimits whether the vendor has agreed to apply the payload {@code COMFORT_LIMIT}, which is not part of OpenADR
 */
record VtnSettings(Boolean enforcesComfortLimits) {
    VtnSettings(@Nullable Boolean enforcesComfortLimits) {
        this.enforcesComfortLimits = Boolean.TRUE.equals(enforcesComfortLimits);
    }
}
