package io.gridshed.cellstate;

import io.gridshed.cellstate.selection.CandidateTable;
import io.gridshed.cellstate.selection.EventDesigns;
import io.gridshed.cellstate.selection.RoundBasis;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.EventDesign;
import java.util.List;
import java.util.Optional;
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
 * @param periods when each device may have been curtailed
 */
public record CellEvent(
        List<EventRevision> revisions,
        List<EventRound> rounds,
        List<AssignmentChange> changes,
        EventDesign design,
        ControllerState controllerState,
        RoaringBitmap assignedDevices,
        RoaringBitmap selectedDevices,
        EventPeriods periods) {

    /** Returns an event that has had no round. */
    public static CellEvent createEvent(EventRevision revision) {
        return new CellEvent(
                List.of(revision),
                List.of(),
                List.of(),
                EventDesign.getDefaultInstance(),
                ControllerState.getDefaultInstance(),
                new RoaringBitmap(),
                new RoaringBitmap(),
                EventPeriods.NONE);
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
                .filter(revision -> !revision.isOpen())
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

    /** Returns whether the event accepts rounds, or is in a gap after which it can resume. Once false, it stays so. */
    public boolean isOpen() {
        return revisions.getLast().isOpen();
    }

    /** Returns whether the event has finished, and no device can still hold one of its curtailments. Once true, it stays so. */
    public boolean isSealable() {
        return getPhase() == EventPhase.EVENT_PHASE_FINISHED && !periods.hasOpenCohorts();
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

    /** Returns the time after which no occurrence of the event curtails. A controlled return can finish before its schedule. */
    public long getLastHardEndMillis() {
        return isOpen()
                ? computeScheduledHardEndMillis(EventSteps.getWholeSpec(getSpec()))
                : revisions.reversed().stream()
                        .takeWhile(revision -> revision.phase() == EventPhase.EVENT_PHASE_FINISHED)
                        .mapToLong(EventRevision::timeMillis)
                        .reduce(getHardEndMillis(), Math::min);
    }

    /** Returns the end of the present occurrence's restore window or, if that is earlier, of a cancel's ramp. */
    public long getHardEndMillis() {
        return revisions.stream()
                .filter(revision -> revision.spec().getIsCancelled())
                .mapToLong(revision -> revision.timeMillis() + revision.spec().getCancelRampMillis())
                .reduce(computeScheduledHardEndMillis(getSpec()), Math::min);
    }

    /** Returns when every lease of a finished event has expired, also on a device that missed all later commands. */
    public long getLatestLeaseEndMillis() {
        if (changes.isEmpty()) {
            return 0;
        }
        // The end and a cancel release devices by a change, so no lease began later.
        long leaseEndMillis = changes.getLast().timeMillis() + ControlTiming.MAX_LEASE.toMillis();
        return Math.min(
                leaseEndMillis,
                revisions.stream()
                        .mapToLong(revision -> computeScheduledHardEndMillis(revision.spec()))
                        .max()
                        .orElseThrow());
    }

    public boolean isCancelledLocally() {
        return revisions.getLast().isCancelledLocally();
    }

    /** Returns the number of applied rounds, which the next round names as its previous one. */
    public int getRoundNumber() {
        return rounds.size();
    }

    /** Returns what the event's next round is derived from, if it is compact. Only a round changes the result. */
    public RoundBasis createRoundBasis(CandidateTable table) {
        long lastRoundLogIndex =
                rounds.isEmpty() ? 0 : rounds.getLast().change().logIndex();
        RoaringBitmap assigned = assignedDevices.clone();
        changes.subList(countUpTo(changes, AssignmentChange::logIndex, lastRoundLogIndex), changes.size())
                .forEach(change -> assigned.or(change.releasedDevices()));
        return new RoundBasis(table, design, selectedDevices, assigned);
    }

    /**
     * Returns the event as it was after the entry at {@code controlIndex}, or nothing if it did not exist then. The
     * result has a design and a lead only if a device had been selected. Its other controller state is only the present lease stagger. Its periods
     * are the present ones, which no entry changes before its own time.
     */
    public Optional<CellEvent> findAsOf(long controlIndex) {
        List<EventRevision> earlierRevisions = getPrefix(revisions, EventRevision::logIndex, controlIndex);
        if (earlierRevisions.isEmpty()) {
            return Optional.empty();
        }
        List<AssignmentChange> earlierChanges = getPrefix(changes, AssignmentChange::logIndex, controlIndex);
        RoaringBitmap assigned = assignedDevices;
        RoaringBitmap selected = selectedDevices;
        if (earlierChanges.size() < changes.size()) {
            assigned = new RoaringBitmap();
            selected = new RoaringBitmap();
            for (AssignmentChange change : earlierChanges) {
                assigned.or(change.addedDevices());
                assigned.andNot(change.releasedDevices());
                selected.or(change.addedDevices());
            }
        }
        return Optional.of(new CellEvent(
                earlierRevisions,
                getPrefix(rounds, round -> round.change().logIndex(), controlIndex),
                earlierChanges,
                selected.isEmpty() ? EventDesign.getDefaultInstance() : EventDesigns.getAsOf(design, controlIndex),
                ControllerState.newBuilder()
                        .setLeadMillis(selected.isEmpty() ? 0 : getLeadMillis(controlIndex))
                        .setLeadLogIndex(controllerState.getLeadLogIndex())
                        .setLeaseStaggerMillis(controllerState.getLeaseStaggerMillis())
                        .setEarlierLeadMillis(controllerState.getEarlierLeadMillis())
                        .build(),
                assigned,
                selected,
                periods));
    }

    /**
     * Returns when the curtailment that this event gave a device at {@code logIndex} expires. This is an upper bound if
     * the device's program has a duration limit, or if renewals were suspended.
     */
    public long getExpiryMillis(int deviceIndex, long logIndex) {
        EventRevision revision =
                revisions.get(Math.max(0, countUpTo(revisions, EventRevision::logIndex, logIndex) - 1));
        int changeCount = countUpTo(changes, AssignmentChange::logIndex, logIndex);
        long leaseStartMillis = changeCount == 0
                ? revision.timeMillis()
                : Math.max(revision.timeMillis(), changes.get(changeCount - 1).timeMillis());
        EventSpec spec = revision.spec();
        return Math.min(
                periods.offsets()
                        .getLeaseEndMillis(
                                spec.getEventId(),
                                deviceIndex,
                                leaseStartMillis,
                                controllerState.getLeaseStaggerMillis()),
                periods.offsets()
                        .getRestoreMillis(
                                spec.getEventId(), deviceIndex, spec.getEndMillis(), spec.getRestoreWindowMillis()));
    }

    /** Returns how long before the start the selected devices were to begin, as of {@code logIndex}. */
    long getLeadMillis(long logIndex) {
        return logIndex < controllerState.getLeadLogIndex()
                ? controllerState.getEarlierLeadMillis()
                : controllerState.getLeadMillis();
    }

    private static <T> List<T> getPrefix(List<T> elements, ToLongFunction<T> getLogIndex, long controlIndex) {
        return elements.subList(0, countUpTo(elements, getLogIndex, controlIndex));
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
