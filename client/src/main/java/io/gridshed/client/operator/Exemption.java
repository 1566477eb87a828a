package io.gridshed.client.operator;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Role;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An exemption or operator opt-out.
 *
 * @param deviceIds at most 100 of the devices; absent in a device's status
 * @param site {@code center}, or the region at whose API it was added; absent in a device's status
 * @param pendingRegions the regions in which it is not in effect yet; absent if there are none
 * @param coversNoDevice true if none of its homes and devices is enrolled; otherwise absent, and always outside the center's list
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
        @Nullable Instant createdAt,
        @Nullable List<String> pendingRegions,
        @Nullable Boolean coversNoDevice) {

    /** Removes the reasons unless {@code role} may read them. */
    public static List<Exemption> redactAll(List<Exemption> exemptions, Role role) {
        return role.hasPermission(Permission.READ_EXEMPTION_REASONS)
                ? exemptions
                : exemptions.stream().map(Exemption::withoutReason).toList();
    }

    public Exemption withPendingRegions(List<String> regions) {
        return createCopy(reason, regions.isEmpty() ? null : regions);
    }

    private Exemption withoutReason() {
        return createCopy(/* newReason= */ null, pendingRegions);
    }

    private Exemption createCopy(@Nullable String newReason, @Nullable List<String> newPendingRegions) {
        return new Exemption(
                exemptionId,
                kind,
                newReason,
                until,
                eventId,
                deviceCount,
                deviceIds,
                homeCount,
                homeIds,
                principal,
                site,
                createdAt,
                newPendingRegions,
                coversNoDevice);
    }
}
