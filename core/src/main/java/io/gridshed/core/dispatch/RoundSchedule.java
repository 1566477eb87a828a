package io.gridshed.core.dispatch;

import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.proto.EventSpec;

/** When an event's rounds run, and which target each aims at. */
public final class RoundSchedule {
    /** Devices are selected at most this long before they begin, so that the selection rests on fresh reports. */
    private static final long SELECTION_LEAD_MILLIS = 5 * 60_000;

    private RoundSchedule() {}

    /** Returns whether {@code event} needs a round now. A new event or revision needs one at once. */
    public static boolean isRoundDue(RegionEvent event, long nowMillis, DispatchSettings settings) {
        return event.isRunning()
                && nowMillis < event.getSpec().getEndMillis()
                && nowMillis >= getNextRoundMillis(event, settings);
    }

    private static long getNextRoundMillis(RegionEvent event, DispatchSettings settings) {
        EventSpec spec = event.getSpec();
        if (event.rounds().isEmpty() || event.rounds().getLast().eventRevision() != spec.getRevision()) {
            return 0;
        }
        long lastRoundMillis = event.controllerState().getTimeMillis();
        long selectionMillis = getBeginMillis(spec) - SELECTION_LEAD_MILLIS;
        return lastRoundMillis < selectionMillis
                ? Math.min(selectionMillis, lastRoundMillis + SELECTION_LEAD_MILLIS)
                : lastRoundMillis + settings.roundInterval().toMillis();
    }

    /** Returns when the first devices begin to shed: the start, less the ramp-in. */
    static long getBeginMillis(EventSpec spec) {
        return spec.getStartMillis() - spec.getRampInMillis();
    }

    /** Returns the shed that should be delivered at {@code timeMillis}. */
    static double getTargetWatts(EventSpec spec, long timeMillis) {
        if (timeMillis >= spec.getStartMillis()) {
            return (double) spec.getTargetWatts();
        }
        long beginMillis = getBeginMillis(spec);
        return timeMillis <= beginMillis
                ? 0
                : (double) spec.getTargetWatts() * (timeMillis - beginMillis) / spec.getRampInMillis();
    }

    /** Returns the shed that a round at {@code nowMillis} should have assigned, which is ahead of what is delivered. */
    static double getAssignmentTargetWatts(EventSpec spec, long nowMillis, DispatchSettings settings) {
        long beginMillis = getBeginMillis(spec);
        if (nowMillis < beginMillis - SELECTION_LEAD_MILLIS) {
            return 0;
        }
        return getTargetWatts(
                spec,
                Math.max(nowMillis, beginMillis) + settings.roundInterval().toMillis());
    }
}
