package io.gridshed.files.readings;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One period of a premises meter.
 *
 * @param accountId absent while the home is vacant
 * @param start absent for a period without a start
 * @param end exclusive; absent for an open period
 */
public record MeterDetails(
        String meterId,
        String homeId,
        @Nullable String accountId,
        @Nullable Instant start,
        @Nullable Instant end) {
    public static final String PATH = "/v1/meters";
}
