package io.gridshed.core.region;

import io.gridshed.core.region.proto.EventPhase;
import io.gridshed.core.region.proto.EventSpec;

/**
 * An event's specification and phase from {@code logIndex} on. Each delivery, cancel, phase change and renewal adds
 * one.
 *
 * @param cancelMillis when the event was first cancelled, or 0
 */
public record EventRevision(
        long logIndex,
        long timeMillis,
        EventSpec spec,
        EventPhase phase,
        long cancelMillis,
        boolean isCancelledLocally) {}
