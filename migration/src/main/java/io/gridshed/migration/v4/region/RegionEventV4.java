package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.DispatchV4.ControllerState;
import io.gridshed.migration.v4.proto.DispatchV4.EventDesign;
import io.gridshed.migration.v4.proto.RegionModelV4.EventPhase;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.selection.CandidateTableV4;
import io.gridshed.migration.v4.selection.RoundBasisV4;
import java.util.List;
import java.util.function.ToLongFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * An immutable view of one event in one region. Lists are in log order, and the bitmaps must not be modified.
 *
 * @param revisions never empty
 * @param changes every change of {@code assignedDevices}, whatever its cause
 * @param design the default instance before the first round; once a device is selected, it only gains strata
 * @param controllerState that of the last round
 * @param assignedDevices the devices whose desired state is a curtailment of this event, or a release of it that has
 *     not yet taken effect everywhere
 * @param selectedDevices the devices that were ever assigned: the treated arm
 */
public record RegionEventV4(
        List<EventRevisionV4> revisions,
        List<EventRoundV4> rounds,
        List<AssignmentChangeV4> changes,
        EventDesign design,
        ControllerState controllerState,
        RoaringBitmap assignedDevices,
        RoaringBitmap selectedDevices) {

    /** Returns an event that has had no round. */
    public static RegionEventV4 createEvent(EventRevisionV4 revision) {
        return new RegionEventV4(
                List.of(revision),
                List.of(),
                List.of(),
                EventDesign.getDefaultInstance(),
                ControllerState.getDefaultInstance(),
                new RoaringBitmap(),
                new RoaringBitmap());
    }

    public String getEventId() {
        return getSpec().getEventId();
    }

    /** Returns the newest specification. A local cancel sets {@code is_cancelled} and leaves the revision. */
    public EventSpec getSpec() {
        return revisions.getLast().spec();
    }

    /**
     * Returns the newest revision that took effect: the present one, or the one with which the event stopped running. A
     * later cancel raises the revision of {@link #getSpec} past amends that were ignored.
     */
    public int getEffectiveRevision() {
        return revisions.stream()
                .filter(revision -> revision.phase() != EventPhase.EVENT_PHASE_RUNNING)
                .findFirst()
                .orElseGet(revisions::getLast)
                .spec()
                .getRevision();
    }

    public EventPhase getPhase() {
        return revisions.getLast().phase();
    }

    /** Returns whether the event accepts rounds. It does so before its start too. */
    public boolean isRunning() {
        return getPhase() == EventPhase.EVENT_PHASE_RUNNING;
    }

    /** Returns whether the event had released its last device, for good, by {@code timeMillis}. A later cancel has no effect. */
    public boolean wasFinishedBy(long timeMillis) {
        for (int index = revisions.size() - 1;
                index >= 0 && revisions.get(index).phase() == EventPhase.EVENT_PHASE_FINISHED;
                index--) {
            if (revisions.get(index).timeMillis() <= timeMillis) {
                return true;
            }
        }
        return false;
    }

    /** Returns the region time at which the event was cancelled, or 0. */
    public long getCancelMillis() {
        return revisions.getLast().cancelMillis();
    }

    /** Returns the end of the restore window of {@code spec}, regardless of a cancel. */
    public static long computeScheduledHardEndMillis(EventSpec spec) {
        return spec.getEndMillis() + spec.getRestoreWindowMillis();
    }

    /** Returns the end of the restore window or, if that is earlier, of a cancel's ramp. */
    public long getHardEndMillis() {
        return revisions.stream()
                .filter(revision -> revision.spec().getIsCancelled())
                .mapToLong(revision -> revision.timeMillis() + revision.spec().getCancelRampMillis())
                .reduce(computeScheduledHardEndMillis(getSpec()), Math::min);
    }

    public boolean isCancelledLocally() {
        return revisions.getLast().isCancelledLocally();
    }

    /** Returns the number of applied rounds, which the next round names as its previous one. */
    public int getRoundNumber() {
        return rounds.size();
    }

    /** Returns what the event's next round is derived from, if it is compact. Only a round changes the result. */
    public RoundBasisV4 createRoundBasis(CandidateTableV4 table) {
        long lastRoundLogIndex =
                rounds.isEmpty() ? 0 : rounds.getLast().change().logIndex();
        RoaringBitmap assigned = assignedDevices.clone();
        changes.subList(countUpTo(changes, AssignmentChangeV4::logIndex, lastRoundLogIndex), changes.size())
                .forEach(change -> assigned.or(change.releasedDevices()));
        return new RoundBasisV4(table, design, selectedDevices, assigned);
    }

    /** Returns how long before the start the selected devices were to begin, as of {@code logIndex}. */
    long getLeadMillis(long logIndex) {
        return logIndex < controllerState.getLeadLogIndex()
                ? controllerState.getEarlierLeadMillis()
                : controllerState.getLeadMillis();
    }

    /** Returns, by binary search, the number of elements whose log index is at most {@code controlIndex}. */
    private static <T> int countUpTo(List<T> elements, ToLongFunction<T> getLogIndex, long controlIndex) {
        int low = 0;
        int high = elements.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getLogIndex.applyAsLong(elements.get(middle)) <= controlIndex) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
