package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;

/** Classifies events by their priority. */
public final class EventPrioritiesV4 {
    public static final int MINIMUM_EMERGENCY_PRIORITY = 90;

    private EventPrioritiesV4() {}

    public static boolean isEmergency(EventSpec spec) {
        return spec.getPriority() >= MINIMUM_EMERGENCY_PRIORITY;
    }
}
