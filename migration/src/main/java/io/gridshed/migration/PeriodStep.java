package io.gridshed.migration;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.migration.v4.region.AssignmentChangeV4;
import io.gridshed.migration.v4.region.CommandTimesV4;
import io.gridshed.migration.v4.region.EventRevisionV4;
import io.gridshed.migration.v4.region.RegionEventV4;
import io.gridshed.migration.v4.region.RegionStateMachineV4;
import io.gridshed.proto.cell.CurtailmentPeriod;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowGroup;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.StoredCohort;
import io.gridshed.proto.cell.StoredPeriods;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Derives each event's curtailment periods from its assignment history.
 *
 * <p>Version 4 logged no confirmations. A device is taken to have received each release at once, as most did. The exception is
 * one that stayed charged after a release before its begin: it had not confirmed that release.
 */
final class PeriodStep implements MigrationStep<RegionStateMachineV4, SnapshotPart> {
    /** @param devices those that {@code change} added and no later change has released yet */
    private record Addition(AssignmentChangeV4 change, long beginMillis, RoaringBitmap devices) {}

    @Override
    public void convertState(RegionStateMachineV4 released, List<SnapshotPart> parts) {
        ListMultimap<String, ShadowGroup> groupsByEventId = ArrayListMultimap.create();
        for (SnapshotPart part : parts) {
            Shadow shadow = part.getShadowGroup().getShadow();
            if (shadow.getKind() == ShadowKind.SHADOW_KIND_CURTAILMENT
                    || shadow.getKind() == ShadowKind.SHADOW_KIND_RAMP) {
                groupsByEventId.put(shadow.getEventId(), part.getShadowGroup());
            }
        }
        parts.replaceAll(part -> {
            if (!part.hasEvent()) {
                return part;
            }
            String eventId = part.getEvent().getRevisions(0).getSpec().getEventId();
            StoredPeriods periods = derivePeriods(
                    released.findEvent(eventId).orElseThrow(),
                    released.getUsage(eventId).waivedDevices(),
                    groupsByEventId.get(eventId));
            return part.toBuilder()
                    .setEvent(part.getEvent().toBuilder().setPeriods(periods))
                    .build();
        });
    }

    private static StoredPeriods derivePeriods(RegionEventV4 event, RoaringBitmap waived, List<ShadowGroup> groups) {
        StoredPeriods.Builder periods = StoredPeriods.newBuilder();
        var times = new CommandTimesV4(event);
        List<Addition> additions = new ArrayList<>();
        for (AssignmentChangeV4 change : event.changes()) {
            for (Addition addition : additions) {
                RoaringBitmap ended = RoaringBitmap.and(addition.devices, change.releasedDevices());
                addition.devices.andNot(ended);
                ended.andNot(waived);
                if (ended.isEmpty()) {
                    continue;
                }
                CurtailmentPeriod.Builder period = followRevisions(event, addition, change.logIndex(), ended, periods)
                        .setSupersededIndex(change.logIndex());
                if (change.timeMillis() < addition.beginMillis) {
                    addCohort(periods::addSuperseded, period, ended);
                } else {

                    addCohort(
                            periods::addClosed,
                            period.setLeaseStartMillis(change.timeMillis()).setMaxEndMillis(change.timeMillis()),
                            ended);
                }
            }
            additions.add(new Addition(
                    change, times.getBeginMillis(change), change.addedDevices().clone()));
            additions.removeIf(addition -> addition.devices.isEmpty());
        }
        for (ShadowGroup group : groups) {
            Shadow shadow = group.getShadow();
            RoaringBitmap members = Bitmaps.decodeBitmap(group.getDevices());
            for (Addition addition : additions) {
                RoaringBitmap assigned = RoaringBitmap.and(addition.devices, members);
                if (assigned.isEmpty()) {
                    continue;
                }
                CurtailmentPeriod.Builder period = followRevisions(event, addition, Long.MAX_VALUE, assigned, periods);
                // A ramp has no lease of its own, and before version 4 no limit.
                period.setLeaseStartMillis(
                                shadow.getKind() == ShadowKind.SHADOW_KIND_RAMP
                                        ? period.getLeaseStartMillis()
                                        : shadow.getLeaseStartMillis())
                        .setMaxEndMillis(shadow.getLimitEndMillis() == 0 ? Long.MAX_VALUE : shadow.getLimitEndMillis());
                addCohort(periods::addCurrent, period, assigned);
            }
        }
        return periods.build();
    }

    /**
     * Returns the period of {@code devices} under the last revision before {@code endLogIndex}. Adds those that an amend or a
     * ramp had superseded to {@code periods}.
     */
    private static CurtailmentPeriod.Builder followRevisions(
            RegionEventV4 event,
            Addition addition,
            long endLogIndex,
            RoaringBitmap devices,
            StoredPeriods.Builder periods) {
        CurtailmentPeriod.Builder period = CurtailmentPeriod.newBuilder()
                .setEventId(event.getEventId())
                .setCommandIndex(addition.change.logIndex())
                .setStartMillis(addition.beginMillis)
                .setLeaseStartMillis(addition.change.timeMillis())
                .setMaxEndMillis(Long.MAX_VALUE);
        for (EventRevisionV4 revision : event.revisions()) {
            if (revision.logIndex() >= endLogIndex) {
                break;
            }
            CurtailmentPeriod.Builder previous = period.clone();
            if (revision.cancelMillis() == 0) {
                period.setLeaseStartMillis(Math.max(period.getLeaseStartMillis(), revision.timeMillis()))
                        .setRestoreStartMillis(revision.spec().getEndMillis())
                        .setRestoreWindowMillis(revision.spec().getRestoreWindowMillis());
            } else {
                long windowMillis =
                        revision.timeMillis() + revision.spec().getCancelRampMillis() - revision.cancelMillis();
                period.setRampWindowMillis(
                                period.getRampStartMillis() == 0
                                        ? windowMillis
                                        : Math.min(windowMillis, period.getRampWindowMillis()))
                        .setRampStartMillis(revision.cancelMillis());
            }
            previous.setLeaseStartMillis(period.getLeaseStartMillis());
            if (revision.timeMillis() > period.getStartMillis()
                    && !previous.build().equals(period.build())) {
                addCohort(
                        periods::addClosed,
                        previous.setSupersededIndex(revision.logIndex())
                                .setLeaseStartMillis(revision.timeMillis())
                                .setMaxEndMillis(revision.timeMillis()),
                        devices);
                period.setCommandIndex(revision.logIndex()).setStartMillis(revision.timeMillis());
            }
        }
        return period;
    }

    private static void addCohort(
            Consumer<StoredCohort> destination, CurtailmentPeriod.Builder period, RoaringBitmap devices) {
        if (!devices.isEmpty()) {
            destination.accept(StoredCohort.newBuilder()
                    .setPeriod(period)
                    .setDevices(Bitmaps.encodeBitmap(devices))
                    .build());
        }
    }
}
