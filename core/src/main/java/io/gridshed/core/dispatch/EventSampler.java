package io.gridshed.core.dispatch;

import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.EventRevision;
import io.gridshed.core.region.RegionEvent;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Reads the devices' reports for one round of an event that has selected devices. */
final class EventSampler {
    /** No round starts a device's curtailment more often than this in one event. */
    private static final int MAXIMUM_START_COUNT = 3;

    private final RegionEvent event;
    private final EventIndex index;
    private final DeviceReports reports;
    private final DispatchSettings settings;

    EventSampler(RegionEvent event, EventIndex index, DeviceReports reports, DispatchSettings settings) {
        this.event = event;
        this.index = index;
        this.reports = reports;
        this.settings = settings;
    }

    /** Returns one sample per stratum. What another event selected is in neither arm, unless this one holds it now. */
    List<StratumSample> sampleStrata(RoaringBitmap selectedByOthers) {
        RoaringBitmap notControls = RoaringBitmap.or(event.selectedDevices(), selectedByOthers);
        RoaringBitmap released = RoaringBitmap.andNot(event.selectedDevices(), event.assignedDevices());
        released.andNot(selectedByOthers);
        var samples = new ArrayList<StratumSample>();
        Strata strata = index.getStrata();
        for (int i = 0; i < strata.getStratumCount(); i++) {
            var sample = new StratumSample(strata.getDeviceType(i), reports, this::getLeaseExpiryMillis, settings);
            RoaringBitmap members = strata.getMembers(i);
            RoaringBitmap.andNot(members, notControls)
                    .forEach((int deviceIndex) -> sample.addControlDevice(deviceIndex));
            RoaringBitmap.and(members, event.assignedDevices()).forEach((int deviceIndex) -> {
                AssignmentChange change = getLastChange(deviceIndex);
                sample.addAssignedDevice(deviceIndex, change, getEffectiveMillis(change));
            });
            RoaringBitmap.and(members, released)
                    .forEach((int deviceIndex) -> sample.addReleasedDevice(deviceIndex, getLastChange(deviceIndex)));
            samples.add(sample);
        }
        return samples;
    }

    /** @param permitted the devices that the event may hold now */
    DevicePools findPools(RoaringBitmap permitted) {
        RoaringBitmap candidates = index.getStrata().getCandidates();
        RoaringBitmap reporting = Bitmaps.filterBitmap(candidates, reports::isReporting);
        RoaringBitmap available = RoaringBitmap.and(reporting, permitted);
        available.andNot(event.assignedDevices());

        RoaringBitmap releasable = RoaringBitmap.and(reporting, event.assignedDevices());
        var resting = new RoaringBitmap();
        long reductionLogIndex = findLastReductionLogIndex();
        long nowMillis = reports.nowMillis();
        RoaringBitmap rotating =
                Bitmaps.filterBitmap(releasable, deviceIndex -> index.isRotationDue(deviceIndex, nowMillis));
        releasable.andNot(rotating);
        for (AssignmentChange change : event.changes()) {
            long curtailedMillis = nowMillis - getEffectiveMillis(change);
            if (change.logIndex() > reductionLogIndex
                    && curtailedMillis >= 0
                    && curtailedMillis < settings.minimumOnTime().toMillis()) {
                releasable.andNot(change.addedDevices());
            }
            if (nowMillis - change.timeMillis() < settings.minimumOffTime().toMillis()) {
                resting.or(change.releasedDevices());
            }
        }
        RoaringBitmap reusable = Bitmaps.filterBitmap(
                RoaringBitmap.andNot(RoaringBitmap.and(available, event.selectedDevices()), resting),
                deviceIndex -> index.getStartCount(deviceIndex) < MAXIMUM_START_COUNT
                        && !index.isRotationDue(
                                deviceIndex,
                                nowMillis + settings.minimumOnTime().toMillis()));
        return new DevicePools(
                index.getStrata(),
                RoaringBitmap.andNot(available, event.selectedDevices()),
                reusable,
                releasable,
                rotating,
                event.selectedDevices());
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

    private long getEffectiveMillis(AssignmentChange change) {
        return Math.max(change.timeMillis(), RoundSchedule.getBeginMillis(event.getSpec()));
    }

    private long getLeaseExpiryMillis(int deviceIndex) {
        // After a restart this node may never have heard the device. Its lease is then no newer than this node's first
        // round.
        long confirmedIndex = reports.observations().getConfirmedIndex(deviceIndex);
        return event.getExpiryMillis(
                deviceIndex, confirmedIndex == DeviceObservations.NONE ? index.getCreationLogIndex() : confirmedIndex);
    }

    private AssignmentChange getLastChange(int deviceIndex) {
        return event.changes().get(index.getLastChangeIndex(deviceIndex));
    }
}
