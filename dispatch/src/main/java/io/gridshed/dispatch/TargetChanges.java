package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.EventRevision;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of an event's target since its present occurrence began. A released device rests, so each decrease that is soon
 * reversed costs unused devices, and in the end the control group.
 */
final class TargetChanges {
    /** @param isAmend false for a step, which the operator has planned */
    private record Change(long timeMillis, long previousWatts, long watts, boolean isAmend) {
        boolean isDecrease() {
            return watts < previousWatts;
        }
    }

    private final List<Change> changes = new ArrayList<>();
    private final long targetWatts;
    private final DispatchSettings settings;

    TargetChanges(CellEvent event, DispatchSettings settings) {
        this.settings = settings;
        targetWatts = event.getSpec().getTargetWatts();
        List<EventRevision> revisions = event.revisions();
        long beginMillis = CommandTimes.getPlannedBeginMillis(event);
        for (int i = 1; i < revisions.size(); i++) {
            EventRevision previous = revisions.get(i - 1);
            EventRevision revision = revisions.get(i);
            if (revision.spec().getTargetWatts() != previous.spec().getTargetWatts()
                    && revision.timeMillis() >= beginMillis
                    && revision.logIndex() > event.getSpec().getPosition().getOccurrenceLogIndex()) {
                changes.add(new Change(
                        revision.timeMillis(),
                        previous.spec().getTargetWatts(),
                        revision.spec().getTargetWatts(),
                        revision.spec().getRevision() != previous.spec().getRevision()));
            }
        }
    }

    /**
     * Returns the shed above the target that a round keeps for the next increase. It is 0 unless amends have lately reversed a
     * decrease within the minimum on time. A decrease is then followed once it has outlasted those dips, and at once as far as it is deeper.
     */
    double computeRetainedWatts(long nowMillis) {
        long minimumOnMillis = settings.minimumOnTime().toMillis();
        long holdMillis = 0;
        long maxRiseWatts = 0;
        Change dipStart = null;
        long troughWatts = 0;
        for (Change change : changes) {
            if (change.isDecrease()) {
                dipStart = dipStart == null || troughWatts < change.previousWatts() ? change : dipStart;
                troughWatts = change.watts();
            } else if (dipStart != null
                    && change.isAmend()
                    && change.timeMillis() - dipStart.timeMillis() < minimumOnMillis
                    && nowMillis - change.timeMillis()
                            < settings.minimumOffTime().toMillis()) {
                holdMillis = Math.max(
                        holdMillis,
                        change.timeMillis()
                                - dipStart.timeMillis()
                                + settings.roundInterval().toMillis());
                maxRiseWatts = Math.max(maxRiseWatts, Math.min(change.watts(), dipStart.previousWatts()) - troughWatts);
            }
        }
        long sinceMillis = nowMillis - Math.min(holdMillis, minimumOnMillis);
        long peakWatts = changes.reversed().stream()
                .takeWhile(change -> change.isAmend() && change.timeMillis() > sinceMillis)
                .mapToLong(Change::previousWatts)
                .reduce(targetWatts, Math::max);
        return (double) Math.min(peakWatts - targetWatts, maxRiseWatts);
    }

    /** Returns whether a release at {@code timeMillis} can be the answer to an amend that lowered the target. Rounds spread that answer over minutes. */
    boolean followsDecrease(long timeMillis) {
        return changes.reversed().stream()
                .dropWhile(change -> change.timeMillis() > timeMillis)
                .takeWhile(change -> timeMillis - change.timeMillis()
                        < settings.minimumOffTime().toMillis())
                .anyMatch(change -> change.isAmend() && change.isDecrease());
    }
}
