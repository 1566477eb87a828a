package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.RegionModelV4.EventPhase;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;

/**
 * An event's specification and phase from {@code logIndex} on. Each delivery, cancel, phase change and renewal adds
 * one.
 *
 * @param cancelMillis when the event was first cancelled, or 0
 */
public record EventRevisionV4(
        long logIndex,
        long timeMillis,
        EventSpec spec,
        EventPhase phase,
        long cancelMillis,
        boolean isCancelledLocally) {}
