package io.gridshed.client.operator;

import org.jspecify.annotations.Nullable;

/**
 * What an amend would do if it were sent now. Nothing changes.
 *
 * @param event as the amend would leave it
 * @param capacityMw absent if a region does not answer, or has no plan yet, or if the end of a running event with steps changes
 * @param isCapacityPlanned whether {@code capacityMw} is that of the running event's plan, up to the requested end
 * @param shortfallMw how far the highest remaining target exceeds {@code capacityMw}, or the part of it that an unreachable region withholds from the others
 * @param homeCount an estimate of the homes that this target needs
 * @param approvalTotalMw the sum of all events' targets, if the amend would await a second person
 */
public record AmendPreview(
        EventSummary event,
        int commandLimitPercent,
        @Nullable Double capacityMw,
        boolean isCapacityPlanned,
        double shortfallMw,
        @Nullable Long homeCount,
        @Nullable Double approvalTotalMw) {}
