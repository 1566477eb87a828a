package io.gridshed.core.region;

import io.gridshed.core.region.proto.EventSpec;

/** Classifies events by their priority. */
public final class EventPriorities {
    private static final int MINIMUM_EMERGENCY_PRIORITY = 90;

    private EventPriorities() {}

    public static boolean isEmergency(EventSpec spec) {
        return spec.getPriority() >= MINIMUM_EMERGENCY_PRIORITY;
    }
}
