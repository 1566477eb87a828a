package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventSpec;

/** Classifies events by their priority. */
public final class EventPriorities {
    public static final int MINIMUM_EMERGENCY_PRIORITY = 90;

    private EventPriorities() {}

    /** Returns whether a quote is for a preview, which has no revision, and not for an event that is being created. */
    public static boolean isPreview(EventSpec spec) {
        return spec.getRevision() == 0;
    }

    public static boolean isEmergency(EventSpec spec) {
        return spec.getPriority() >= MINIMUM_EMERGENCY_PRIORITY;
    }
}
