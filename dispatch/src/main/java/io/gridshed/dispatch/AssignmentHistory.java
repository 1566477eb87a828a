package io.gridshed.dispatch;

import com.google.common.collect.Iterables;
import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.registry.device.RandomizationUnits;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** What a round derives from the committed changes of an event that has selected devices. */
record AssignmentHistory(CellEvent event, EventIndex index, DispatchSettings settings) {
    /** No round starts a device's curtailment more often than this in one event. */
    private static final int MAXIMUM_START_COUNT = 3;

    /**
     * @param reporting the devices with a recent report
     * @param overdue the assigned devices whose command is lost, so that releasing them changes no load
     * @param excluded the assigned devices that their connector does not command
     * @param ambiguityExclusions the assigned devices whose group may reach a restricted device of another connector
     */
    DevicePools findPools(
            Availability availability,
            RandomizationUnits units,
            RoaringBitmap reporting,
            RoaringBitmap overdue,
            RoaringBitmap excluded,
            RoaringBitmap ambiguityExclusions,
            long nowMillis) {
        RoaringBitmap available = RoaringBitmap.and(reporting, availability.eligible());

        RoaringBitmap releasable = RoaringBitmap.and(reporting, event.assignedDevices());
        releasable.andNot(overdue);
        var resting = new RoaringBitmap();
        var lowered = new RoaringBitmap();
        var targetChanges = new TargetChanges(event, settings);
        long reductionLogIndex = findLastReductionLogIndex();

        RoaringBitmap rotating = units.expandToUnits(Bitmaps.filterBitmap(
                units.keepRepresentatives(releasable), deviceIndex -> index.isRotationDue(deviceIndex, nowMillis)));
        rotating.or(RoaringBitmap.andNot(event.assignedDevices(), units.keepWholeUnits(event.assignedDevices())));
        // Renewed leases of a divided group would keep the exemption of a member elsewhere pending.
        rotating.or(units.findDividedUnits(excluded));
        rotating.or(ambiguityExclusions);
        rotating.and(event.assignedDevices());
        releasable.andNot(rotating);
        for (AssignmentChange change : event.changes()) {
            long curtailedMillis = nowMillis - getEffectiveMillis(change);
            if (change.logIndex() > reductionLogIndex
                    && curtailedMillis >= 0
                    && curtailedMillis < settings.minimumOnTime().toMillis()) {
                releasable.andNot(change.addedDevices());
            }
            if (nowMillis - change.timeMillis() < settings.minimumOffTime().toMillis()
                    && change.logIndex() > event.getSpec().getPosition().getOccurrenceLogIndex()) {
                resting.or(change.releasedDevices());
            }
            if (change.cause() == AssignmentCause.ASSIGNMENT_CAUSE_ROUND
                    && targetChanges.followsDecrease(change.timeMillis())) {
                lowered.or(change.releasedDevices());
            }
        }
        // An unstarted device counts as never selected. It is early in the order, so a postponed event takes it first.
        RoaringBitmap used = RoaringBitmap.andNot(event.selectedDevices(), availability.unstarted());
        RoaringBitmap withinLimit = Bitmaps.filterBitmap(
                RoaringBitmap.and(available, used),
                deviceIndex -> !index.isRotationDue(
                        deviceIndex, nowMillis + settings.minimumOnTime().toMillis()));
        RoaringBitmap reusable = Bitmaps.filterBitmap(
                withinLimit, deviceIndex -> index.getStartCount(deviceIndex) < MAXIMUM_START_COUNT);
        lowered.and(withinLimit);
        lowered.andNot(RoaringBitmap.andNot(reusable, resting));
        return new DevicePools(
                index.getStrata(),
                units,
                availability,
                RoaringBitmap.andNot(available, used),
                RoaringBitmap.andNot(reusable, resting),
                RoaringBitmap.and(reusable, resting),
                lowered,
                releasable,
                rotating,
                used);
    }

    /** Returns the devices that left since the last round for another reason, such as an opt-out or a displacement. */
    RoaringBitmap findDepartedDevices() {
        long lastRoundLogIndex = event.rounds().getLast().change().logIndex();
        return RoaringBitmap.or(event.changes().reversed().stream()
                .takeWhile(change -> change.logIndex() > lastRoundLogIndex)
                .map(AssignmentChange::releasedDevices)
                .iterator());
    }

    /** Returns when the first selected devices began, or will begin. */
    long getInitialBeginMillis() {
        return getEffectiveMillis(
                Iterables.find(event.changes(), change -> !change.addedDevices().isEmpty()));
    }

    /** Returns the log index at which the target last fell, or 0. An amend overrides the minimum on time. */
    private long findLastReductionLogIndex() {
        List<EventRevision> revisions = event.revisions();
        for (int i = revisions.size() - 1; i > 0; i--) {
            if (revisions.get(i).spec().getTargetWatts()
                    < revisions.get(i - 1).spec().getTargetWatts()) {
                return revisions.get(i).logIndex();
            }
        }
        return 0;
    }

    long getEffectiveMillis(AssignmentChange change) {
        return Math.max(change.timeMillis(), CommandTimes.getPlannedBeginMillis(event));
    }
}
