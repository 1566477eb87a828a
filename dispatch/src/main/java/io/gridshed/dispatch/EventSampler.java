package io.gridshed.dispatch;

import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.observation.EventAggregate;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Reads the reports of an index's candidates for one round of an event that has selected devices. */
final class EventSampler {
    private final CellEvent event;
    private final EventIndex index;
    private final AssignmentHistory history;
    private final DeviceReports reports;
    private final long firstSampleLogIndex;
    private final DispatchSettings settings;

    /** @param firstSampleLogIndex the applied index at which this node first sampled the event */
    EventSampler(
            CellEvent event,
            EventIndex index,
            DeviceReports reports,
            long firstSampleLogIndex,
            DispatchSettings settings) {
        this.event = event;
        this.index = index;
        this.reports = reports;
        this.firstSampleLogIndex = firstSampleLogIndex;
        this.settings = settings;
        history = new AssignmentHistory(event, index, settings);
    }

    /** Adds one sample per stratum. What another event selected is in neither arm, unless this one holds it now. Nor is a device that has left the region. */
    void sampleStrata(RoaringBitmap selectedByOthers, EventAggregate.Builder aggregate) {
        Strata strata = index.getStrata();
        List<StratumSampler> samplers = IntStream.range(0, strata.getStratumCount())
                .mapToObj(i -> new StratumSampler(
                        strata.getDeviceType(i), strata.getTelemetry(i), reports, this::getLeaseExpiryMillis, settings))
                .toList();
        BitSet assigned = index.toSlots(event.assignedDevices());
        BitSet selected = index.toSlots(event.selectedDevices());
        BitSet excluded = index.toSlots(selectedByOthers);
        IntPredicate isInTreatedHome =
                strata.createTreatedHomeFilter(reports.registry().getUnits().getHomes(), event.selectedDevices());
        var controls = new BitSet();
        // One pass in index order reads the observations sequentially. A pass per stratum and arm misses the cache.
        strata.getCandidates().forEach((int deviceIndex) -> {
            int slot = index.getSlot(deviceIndex);
            StratumSampler sampler = samplers.get(index.getStratumIndex(deviceIndex));
            StratumSample sample = sampler.getSample();
            sample.memberCount++;

            if (assigned.get(slot)) {
                sampler.countAssignedDevice(history.getEffectiveMillis(getLastChange(deviceIndex)));
            } else if (excluded.get(slot) || !reports.registry().isOwned(deviceIndex)) {
                return;
            }
            if (!reports.isCovered(deviceIndex)) {
                sample.uncoveredTreatedCount += selected.get(slot) ? 1 : 0;
                return;
            }
            sample.coveredTreatedCount += selected.get(slot) ? 1 : 0;
            if (assigned.get(slot)) {
                AssignmentChange change = getLastChange(deviceIndex);
                sampler.addAssignedDevice(deviceIndex, change, history.getEffectiveMillis(change));
            } else if (selected.get(slot)) {
                sampler.addReleasedDevice(deviceIndex, getLastChange(deviceIndex));
            } else if (!isInTreatedHome.test(deviceIndex)) {
                controls.set(slot);
                sampler.addControlDevice(deviceIndex);
            }
        });
        List<StratumSample> samples =
                samplers.stream().map(StratumSampler::getSample).toList();
        samples.forEach(sample -> aggregate.addStrata(sample.toAggregate()));
        index.getHomePairs(reports.registry())
                .describeCovariance(
                        samples,
                        deviceIndex -> controls.get(index.getSlot(deviceIndex))
                                ? reports.getMeasurement(deviceIndex)
                                : PowerMeasurement.UNKNOWN,
                        aggregate);
    }

    private long getLeaseExpiryMillis(int deviceIndex) {
        // After a restart this node may never have heard the device. Its lease is then no newer than this node's first
        // round.
        long confirmedIndex = reports.observations().getConfirmedIndex(deviceIndex);
        return Math.min(
                index.getLimitEndMillis(deviceIndex),
                event.getExpiryMillis(
                        deviceIndex, confirmedIndex == DeviceObservations.NONE ? firstSampleLogIndex : confirmedIndex));
    }

    private AssignmentChange getLastChange(int deviceIndex) {
        return event.changes().get(index.getLastChangeIndex(deviceIndex));
    }
}
