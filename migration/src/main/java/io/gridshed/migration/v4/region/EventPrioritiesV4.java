package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;

/** Classifies events by their priority. */
public final class EventPrioritiesV4 {
    public static final int MINIMUM_EMERGENCY_PRIORITY = 90;

    private EventPrioritiesV4() {}

    /** Returns whether a quote is for a preview, which has no revision, and not for an event that is being created. */
    public static boolean isPreview(EventSpec spec) {
        return spec.getRevision() == 0;
    }

    public static boolean isEmergency(EventSpec spec) {
        return spec.getPriority() >= MINIMUM_EMERGENCY_PRIORITY;
    }
}
