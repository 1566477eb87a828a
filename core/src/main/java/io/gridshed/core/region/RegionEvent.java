package io.gridshed.core.region;

import com.google.common.collect.Iterables;
import io.gridshed.core.dispatch.proto.ControllerState;
import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.region.proto.EventPhase;
import io.gridshed.core.region.proto.EventSpec;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * An immutable view of one event in one region. Lists are in log order, and the bitmaps must not be modified.
 *
 * @param revisions never empty
 * @param changes every change of {@code assignedDevices}, whatever its cause
 * @param design the default instance before the first round; fixed once a device is selected
 * @param controllerState that of the last round
 * @param assignedDevices the devices whose desired state is a curtailment of this event, or a release of it that has
 *     not yet taken effect everywhere
 * @param selectedDevices the devices that were ever assigned: the treated arm
 */
public record RegionEvent(
        List<EventRevision> revisions,
        List<EventRound> rounds,
        List<AssignmentChange> changes,
        EventDesign design,
        ControllerState controllerState,
        RoaringBitmap assignedDevices,
        RoaringBitmap selectedDevices) {

    public String getEventId() {
        return getSpec().getEventId();
    }

    /** Returns the newest specification. A local cancel sets {@code is_cancelled} and leaves the revision. */
    public EventSpec getSpec() {
        return revisions.getLast().spec();
    }

    public EventPhase getPhase() {
        return revisions.getLast().phase();
    }

    /** Returns whether the event accepts rounds. It does so before its start too. */
    public boolean isRunning() {
        return getPhase() == EventPhase.EVENT_PHASE_RUNNING;
    }

    /** Returns the region time at which the event was cancelled, or 0. */
    public long getCancelMillis() {
        return revisions.getLast().cancelMillis();
    }

    public boolean isCancelledLocally() {
        return revisions.getLast().isCancelledLocally();
    }

    /** Returns the number of applied rounds, which the next round names as its previous one. */
    public int getRoundNumber() {
        return rounds.size();
    }

    /**
     * Returns the event as it was after the entry at {@code controlIndex}, or nothing if it did not exist then. The
     * result has no controller state, and has a design only if a device had been selected.
     */
    public Optional<RegionEvent> findAsOf(long controlIndex) {
        List<EventRevision> earlierRevisions = getPrefix(revisions, EventRevision::logIndex, controlIndex);
        if (earlierRevisions.isEmpty()) {
            return Optional.empty();
        }
        List<AssignmentChange> earlierChanges = getPrefix(changes, AssignmentChange::logIndex, controlIndex);
        var assigned = new RoaringBitmap();
        var selected = new RoaringBitmap();
        for (AssignmentChange change : earlierChanges) {
            assigned.or(change.addedDevices());
            assigned.andNot(change.releasedDevices());
            selected.or(change.addedDevices());
        }
        return Optional.of(new RegionEvent(
                earlierRevisions,
                getPrefix(rounds, round -> round.change().logIndex(), controlIndex),
                earlierChanges,
                selected.isEmpty() ? EventDesign.getDefaultInstance() : design,
                ControllerState.getDefaultInstance(),
                assigned,
                selected));
    }

    private static <T> List<T> getPrefix(List<T> elements, ToLongFunction<T> getLogIndex, long controlIndex) {
        int firstLaterIndex = Iterables.indexOf(elements, element -> getLogIndex.applyAsLong(element) > controlIndex);
        return firstLaterIndex < 0 ? elements : elements.subList(0, firstLaterIndex);
    }
}
