package io.gridshed.api.operator;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An exemption or operator opt-out.
 *
 * @param deviceIds at most 100 of the devices; absent in a device's status
 * @param site {@code center}, or the region at whose API it was added; absent in a device's status
 */
public record Exemption(
        String exemptionId,
        ExemptionKind kind,
        @Nullable String reason,
        @Nullable Instant until,
        @Nullable String eventId,
        @Nullable Integer deviceCount,
        @Nullable List<String> deviceIds,
        @Nullable Integer homeCount,
        @Nullable List<String> homeIds,
        @Nullable String principal,
        @Nullable String site,
        @Nullable Instant createdAt) {}
