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
 * <p>An interval belongs to the event whose curtailment of the device began last before the interval's end or, if none
 * had begun, to the one that selected the device first, among those whose window contains the interval. No log entry
 * after the end of an event's window changes the outcome for that window, so versions with different cuts agree.
 *
 * <p>A concurrent event keeps the device after its own window, because the device's restore and rebound would bias this
 * event's rows and control group. An event that had finished before this one's survey does not: its devices were
 * divided between the arms at random.
 */
final class IntervalOwnership {
    /** @param claimEndOffset where the event's claims on its devices end */
    private record EventExtent(RegionEvent event, int startOffset, int endOffset, int claimEndOffset) {}

    /** One addition of a device to an event, which takes effect in the interval at {@code firstOffset}. */
    private record Claim(EventExtent extent, long logIndex, int firstOffset) {}

    private final VerificationParameters parameters;
    private final EventExtent ownExtent;
    private final List<EventExtent> otherExtents;

    IntervalOwnership(RegionEvent event, List<RegionEvent> otherEvents, VerificationParameters parameters) {
        this.parameters = parameters;
        ownExtent = computeExtent(event, true);
        otherExtents = otherEvents.stream()
                .map(other ->
                        computeExtent(other, !other.wasFinishedBy(event.design().getSurveyMillis())))
                .filter(extent -> extent.claimEndOffset > 0 && extent.startOffset < parameters.countMeasuredIntervals())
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
            if (offset < claim.extent.startOffset || offset >= claim.extent.claimEndOffset) {
                continue;
            }
            if (claim.firstOffset <= offset && (lastBegun == null || claim.logIndex > lastBegun.logIndex)) {
                lastBegun = claim;
            }
            if (offset < claim.extent.endOffset) {
                isTreatedInWindow |= isOwn(claim);
                if (firstSelected == null || claim.logIndex < firstSelected.logIndex) {
                    firstSelected = claim;
                }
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

    private EventExtent computeExtent(RegionEvent event, boolean isConcurrent) {
        EventWindow window = EventWindow.computeWindow(event, parameters.intervalSeconds());
        int endOffset = computeOffset(window.endMillis());
        return new EventExtent(
                event, computeOffset(window.startMillis()), endOffset, isConcurrent ? Integer.MAX_VALUE : endOffset);
    }

    private int computeOffset(long timeMillis) {
        return parameters.computeIntervalOffset(Instant.ofEpochMilli(timeMillis));
    }
}
