package io.gridshed.core.results;

import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.VerificationParameters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which intervals of a device belong to another event, so that none is credited twice.
 *
 * <p>An interval can belong to any event whose window contains it and that ever selected the device. It belongs to the
 * one whose curtailment began last before the interval's end or, if none had begun, to the one that selected the
 * device first. No log entry after the end of an event's window changes the outcome for that window, so versions with
 * different cuts agree. In the control arm and the rebound period, every interval after another event's curtailment
 * began, to the end of that event's window, is excluded.
 */
final class IntervalOwnership {
    private record EventExtent(RegionEvent event, int startOffset, int endOffset) {}

    /** One addition of a device to an event, which takes effect in the interval at {@code firstOffset}. */
    private record Claim(EventExtent extent, long logIndex, int firstOffset) {}

    private final VerificationParameters parameters;
    private final EventExtent ownExtent;
    private final List<EventExtent> otherExtents;

    IntervalOwnership(RegionEvent event, List<RegionEvent> otherEvents, VerificationParameters parameters) {
        this.parameters = parameters;
        ownExtent = computeExtent(event);
        otherExtents = otherEvents.stream()
                .map(this::computeExtent)
                .filter(extent -> extent.endOffset > 0 && extent.startOffset < parameters.countMeasuredIntervals())
                .toList();
    }

    List<IntervalRange> findExcludedIntervals(int deviceIndex) {
        List<Claim> claims = new ArrayList<>();
        otherExtents.forEach(extent -> addClaims(extent, deviceIndex, claims));
        if (claims.isEmpty()) {
            return List.of();
        }
        addClaims(ownExtent, deviceIndex, claims);
        List<IntervalRange> excluded = new ArrayList<>();
        int measuredCount = parameters.countMeasuredIntervals();
        for (int offset = 0; offset < measuredCount; offset++) {
            if (isOwnedByOtherEvent(claims, offset)) {
                boolean extendsLast = !excluded.isEmpty() && excluded.getLast().end() == offset;
                excluded.add(
                        new IntervalRange(extendsLast ? excluded.removeLast().start() : offset, offset + 1));
            }
        }
        return excluded;
    }

    private boolean isOwnedByOtherEvent(List<Claim> claims, int offset) {
        Claim lastBegun = null;
        Claim firstSelected = null;
        boolean isTreatedInWindow = false;
        for (Claim claim : claims) {
            if (offset < claim.extent.startOffset || offset >= claim.extent.endOffset) {
                continue;
            }
            isTreatedInWindow |= isOwn(claim);
            if (claim.firstOffset <= offset && (lastBegun == null || claim.logIndex > lastBegun.logIndex)) {
                lastBegun = claim;
            }
            if (firstSelected == null || claim.logIndex < firstSelected.logIndex) {
                firstSelected = claim;
            }
        }
        return lastBegun != null ? !isOwn(lastBegun) : isTreatedInWindow && !isOwn(firstSelected);
    }

    private boolean isOwn(@Nullable Claim claim) {
        return claim != null && claim.extent.event.getEventId().equals(ownExtent.event.getEventId());
    }

    private void addClaims(EventExtent extent, int deviceIndex, List<Claim> claims) {
        if (!extent.event.selectedDevices().contains(deviceIndex)) {
            return;
        }
        for (AssignmentChange change : extent.event.changes()) {
            if (change.addedDevices().contains(deviceIndex)) {
                long beginMillis = Math.max(change.timeMillis(), change.notBeforeMillis());
                claims.add(new Claim(extent, change.logIndex(), computeOffset(beginMillis)));
            }
        }
    }

    private EventExtent computeExtent(RegionEvent event) {
        EventWindow window = EventWindow.computeWindow(event, parameters.intervalSeconds());
        return new EventExtent(event, computeOffset(window.startMillis()), computeOffset(window.endMillis()));
    }

    private int computeOffset(long timeMillis) {
        return parameters.computeIntervalOffset(Instant.ofEpochMilli(timeMillis));
    }
}
