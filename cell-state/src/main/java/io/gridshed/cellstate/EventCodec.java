package io.gridshed.cellstate;

import static com.google.common.collect.ImmutableList.toImmutableList;
import static io.gridshed.registry.format.Bitmaps.decodeBitmap;
import static io.gridshed.registry.format.Bitmaps.encodeBitmap;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import io.gridshed.proto.cell.LimitCohort;
import io.gridshed.proto.cell.StoredChange;
import io.gridshed.proto.cell.StoredEvent;
import io.gridshed.proto.cell.StoredRevision;
import io.gridshed.proto.cell.StoredRound;
import org.roaringbitmap.RoaringBitmap;

/** Converts events to and from their snapshot form. */
final class EventCodec {
    private EventCodec() {}

    static StoredEvent encodeEvent(TrackedEvent tracked) {
        CellEvent event = tracked.event();
        StoredEvent.Builder stored = StoredEvent.newBuilder()
                .setDesign(event.design())
                .setControllerState(event.controllerState())
                .setAssignedDevices(encodeBitmap(event.assignedDevices()))
                .setSelectedDevices(encodeBitmap(event.selectedDevices()))
                .setPeriods(event.periods().encodePeriods())
                .setSchedule(tracked.schedule());

        event.revisions().forEach(revision -> stored.addRevisions(encodeRevision(revision)));
        event.changes().forEach(change -> stored.addChanges(encodeChange(change)));
        int changeIndex = 0;
        for (EventRound round : event.rounds()) {
            while (event.changes().get(changeIndex).logIndex() != round.change().logIndex()) {
                changeIndex++;
            }
            stored.addRounds(StoredRound.newBuilder()
                    .setEventRevision(round.eventRevision())
                    .setChangeIndex(changeIndex)
                    .setAssignedCount(round.assignedCount())
                    .setMeasurement(round.measurement()));
        }
        tracked.limitCohorts()
                .forEach((limitEndMillis, devices) -> stored.addLimitCohorts(LimitCohort.newBuilder()
                        .setLimitEndMillis(limitEndMillis)
                        .setDevices(encodeBitmap(devices))));
        return stored.build();
    }

    static TrackedEvent decodeEvent(StoredEvent stored) {
        ImmutableList<AssignmentChange> changes =
                stored.getChangesList().stream().map(EventCodec::decodeChange).collect(toImmutableList());
        ImmutableList.Builder<EventRound> rounds = ImmutableList.builder();
        int roundNumber = 0;
        for (StoredRound round : stored.getRoundsList()) {
            rounds.add(new EventRound(
                    ++roundNumber,
                    round.getEventRevision(),
                    changes.get(round.getChangeIndex()),
                    round.getAssignedCount(),
                    round.getMeasurement()));
        }
        ImmutableSortedMap.Builder<Long, RoaringBitmap> cohorts = ImmutableSortedMap.naturalOrder();
        for (LimitCohort cohort : stored.getLimitCohortsList()) {
            cohorts.put(cohort.getLimitEndMillis(), decodeBitmap(cohort.getDevices()));
        }
        var event = new CellEvent(
                stored.getRevisionsList().stream()
                        .map(EventCodec::decodeRevision)
                        .collect(toImmutableList()),
                rounds.build(),
                changes,
                stored.getDesign(),
                stored.getControllerState(),
                decodeBitmap(stored.getAssignedDevices()),
                decodeBitmap(stored.getSelectedDevices()),
                EventPeriods.decodePeriods(stored.getPeriods()));
        return new TrackedEvent(event, stored.getSchedule(), cohorts.buildOrThrow());
    }

    private static StoredRevision encodeRevision(EventRevision revision) {
        return StoredRevision.newBuilder()
                .setLogIndex(revision.logIndex())
                .setTimeMillis(revision.timeMillis())
                .setSpec(revision.spec())
                .setPhase(revision.phase())
                .setCancelMillis(revision.cancelMillis())
                .setIsCancelledLocally(revision.isCancelledLocally())
                .build();
    }

    private static EventRevision decodeRevision(StoredRevision stored) {
        return new EventRevision(
                stored.getLogIndex(),
                stored.getTimeMillis(),
                stored.getSpec(),
                stored.getPhase(),
                stored.getCancelMillis(),
                stored.getIsCancelledLocally());
    }

    private static StoredChange encodeChange(AssignmentChange change) {
        return StoredChange.newBuilder()
                .setEpoch(change.epoch())
                .setLogIndex(change.logIndex())
                .setTimeMillis(change.timeMillis())
                .setCause(change.cause())
                .setNotBeforeMillis(change.notBeforeMillis())
                .setAddedDevices(encodeBitmap(change.addedDevices()))
                .setReleasedDevices(encodeBitmap(change.releasedDevices()))
                .build();
    }

    private static AssignmentChange decodeChange(StoredChange stored) {
        return new AssignmentChange(
                stored.getEpoch(),
                stored.getLogIndex(),
                stored.getTimeMillis(),
                stored.getCause(),
                stored.getNotBeforeMillis(),
                decodeBitmap(stored.getAddedDevices()),
                decodeBitmap(stored.getReleasedDevices()));
    }
}
