package io.gridshed.migration.v4.region;

import static com.google.common.collect.ImmutableList.toImmutableList;
import static io.gridshed.migration.v4.device.BitmapsV4.decodeBitmap;
import static io.gridshed.migration.v4.device.BitmapsV4.encodeBitmap;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.BeginCohort;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.LimitCohort;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.StoredChange;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.StoredEvent;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.StoredRevision;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.StoredRound;
import org.roaringbitmap.RoaringBitmap;

/** Converts events to and from their snapshot form. */
final class EventCodecV4 {
    private EventCodecV4() {}

    static StoredEvent encodeEvent(TrackedEventV4 tracked) {
        RegionEventV4 event = tracked.event();
        StoredEvent.Builder stored = StoredEvent.newBuilder()
                .setDesign(event.design())
                .setControllerState(event.controllerState())
                .setAssignedDevices(encodeBitmap(event.assignedDevices()))
                .setSelectedDevices(encodeBitmap(event.selectedDevices()))
                .setWaivableDevices(encodeBitmap(tracked.usage().waivableDevices()))
                .setWaivableBeginMillis(tracked.usage().beginMillis())
                .setWaivedDevices(encodeBitmap(tracked.usage().waivedDevices()))
                .setSchedule(tracked.schedule());
        tracked.usage()
                .beginCohorts()
                .forEach((beginMillis, devices) -> stored.addBeginCohorts(
                        BeginCohort.newBuilder().setBeginMillis(beginMillis).setDevices(encodeBitmap(devices))));
        event.revisions().forEach(revision -> stored.addRevisions(encodeRevision(revision)));
        event.changes().forEach(change -> stored.addChanges(encodeChange(change)));
        int changeIndex = 0;
        for (EventRoundV4 round : event.rounds()) {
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

    static TrackedEventV4 decodeEvent(StoredEvent stored) {
        ImmutableList<AssignmentChangeV4> changes =
                stored.getChangesList().stream().map(EventCodecV4::decodeChange).collect(toImmutableList());
        ImmutableList.Builder<EventRoundV4> rounds = ImmutableList.builder();
        int roundNumber = 0;
        for (StoredRound round : stored.getRoundsList()) {
            rounds.add(new EventRoundV4(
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
        var event = new RegionEventV4(
                stored.getRevisionsList().stream()
                        .map(EventCodecV4::decodeRevision)
                        .collect(toImmutableList()),
                rounds.build(),
                changes,
                stored.getDesign(),
                stored.getControllerState(),
                decodeBitmap(stored.getAssignedDevices()),
                decodeBitmap(stored.getSelectedDevices()));
        var usage = new EventUsageV4(
                decodeBitmap(stored.getWaivableDevices()),
                stored.getWaivableBeginMillis(),
                decodeBitmap(stored.getWaivedDevices()),
                stored.getBeginCohortsList().stream()
                        .collect(ImmutableSortedMap.toImmutableSortedMap(
                                Long::compare,
                                BeginCohort::getBeginMillis,
                                cohort -> decodeBitmap(cohort.getDevices()))));
        return new TrackedEventV4(event, stored.getSchedule(), cohorts.buildOrThrow(), usage);
    }

    private static StoredRevision encodeRevision(EventRevisionV4 revision) {
        return StoredRevision.newBuilder()
                .setLogIndex(revision.logIndex())
                .setTimeMillis(revision.timeMillis())
                .setSpec(revision.spec())
                .setPhase(revision.phase())
                .setCancelMillis(revision.cancelMillis())
                .setIsCancelledLocally(revision.isCancelledLocally())
                .build();
    }

    private static EventRevisionV4 decodeRevision(StoredRevision stored) {
        return new EventRevisionV4(
                stored.getLogIndex(),
                stored.getTimeMillis(),
                stored.getSpec(),
                stored.getPhase(),
                stored.getCancelMillis(),
                stored.getIsCancelledLocally());
    }

    private static StoredChange encodeChange(AssignmentChangeV4 change) {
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

    private static AssignmentChangeV4 decodeChange(StoredChange stored) {
        return new AssignmentChangeV4(
                stored.getEpoch(),
                stored.getLogIndex(),
                stored.getTimeMillis(),
                stored.getCause(),
                stored.getNotBeforeMillis(),
                decodeBitmap(stored.getAddedDevices()),
                decodeBitmap(stored.getReleasedDevices()));
    }
}
