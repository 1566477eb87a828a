package io.gridshed.core.dispatch;

import com.google.common.collect.Iterables;
import io.gridshed.core.dispatch.proto.DispatchAlarm;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.CommandTimes;
import io.gridshed.core.region.EventRevision;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.proto.AssignmentCause;
import io.gridshed.protocol.message.DeviceType;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/** Reads the devices' reports for one round of an event that has selected devices. */
final class EventSampler {
    /** No round starts a device's curtailment more often than this in one event. */
    private static final int MAXIMUM_START_COUNT = 3;

    private static final double MINIMUM_INITIAL_COHORT_FRACTION = 0.8;

    /** Delivery is stalled if this share of the devices with a late command has reported since it. */
    private static final double STALLED_REPORTING_FRACTION = 0.05;

    private final RegionEvent event;
    private final EventIndex index;
    private final DeviceReports reports;
    private final DispatchSettings settings;
    private final RoaringBitmapWriter<RoaringBitmap> reportingDevices =
            RoaringBitmapWriter.writer().constantMemory().get();

    EventSampler(RegionEvent event, EventIndex index, DeviceReports reports, DispatchSettings settings) {
        this.event = event;
        this.index = index;
        this.reports = reports;
        this.settings = settings;
    }

    /** Returns one sample per stratum. What another event selected is in neither arm, unless this one holds it now. */
    List<StratumSample> sampleStrata(RoaringBitmap selectedByOthers) {
        Strata strata = index.getStrata();
        List<StratumSample> samples = IntStream.range(0, strata.getStratumCount())
                .mapToObj(
                        i -> new StratumSample(strata.getDeviceType(i), reports, this::getLeaseExpiryMillis, settings))
                .toList();
        BitSet assigned = index.toSlots(event.assignedDevices());
        BitSet selected = index.toSlots(event.selectedDevices());
        BitSet excluded = index.toSlots(selectedByOthers);
        BitSet initialCohort = index.toSlots(findInitialCohort());
        long initialBeginMillis = getInitialBeginMillis();
        // One pass in index order reads the observations sequentially. A pass per stratum and arm misses the cache.
        strata.getCandidates().forEach((int deviceIndex) -> {
            int slot = index.getSlot(deviceIndex);
            StratumSample sample = samples.get(index.getStratumIndex(deviceIndex));
            if (reports.isReporting(deviceIndex)) {
                reportingDevices.add(deviceIndex);
            }
            if (assigned.get(slot)) {
                AssignmentChange change = getLastChange(deviceIndex);
                sample.addAssignedDevice(deviceIndex, change, getEffectiveMillis(change));
            } else if (excluded.get(slot)) {
                return;
            } else if (selected.get(slot)) {
                sample.addReleasedDevice(deviceIndex, getLastChange(deviceIndex));
            } else {
                sample.addControlDevice(deviceIndex);
            }
            if (initialCohort.get(slot)) {
                sample.addInitialCohortDevice(
                        deviceIndex, initialBeginMillis, index.isRotationDue(deviceIndex, reports.nowMillis()));
            }
        });
        keepOverdueCommandsIfStalled(samples);
        observeThermostats(selectedByOthers);
        return samples;
    }

    /**
     * A device reports only once per keepalive interval, so its silence alone does not show that its command is lost.
     * If those that do report have no command either, the gateways are behind, and replacements would join the queue.
     */
    private static void keepOverdueCommandsIfStalled(List<StratumSample> samples) {
        int delayedCount =
                samples.stream().mapToInt(sample -> sample.delayedCount).sum();
        int overdueCount = samples.stream()
                .mapToInt(sample -> sample.overdueDevices.getCardinality())
                .sum();
        if (delayedCount >= STALLED_REPORTING_FRACTION * (delayedCount + overdueCount)) {
            for (StratumSample sample : samples) {
                sample.pendingAdditionCount += sample.overdueDevices.getCardinality();
                sample.overdueDevices.clear();
            }
        }
    }

    /**
     * Call after {@link #sampleStrata}.
     *
     * @param overdue the assigned devices whose command is lost, so that releasing them changes no load
     */
    DevicePools findPools(Availability availability, RoaringBitmap overdue) {

        RoaringBitmap reporting = reportingDevices.get();
        RoaringBitmap available = RoaringBitmap.and(reporting, availability.eligible());

        RoaringBitmap releasable = RoaringBitmap.and(reporting, event.assignedDevices());
        releasable.andNot(overdue);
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
        // A waived device counts as never selected. It is early in the order, so a postponed event takes it first.
        RoaringBitmap used = RoaringBitmap.andNot(event.selectedDevices(), availability.waived());
        RoaringBitmap reusable = Bitmaps.filterBitmap(
                RoaringBitmap.andNot(RoaringBitmap.and(available, used), resting),
                deviceIndex -> index.getStartCount(deviceIndex) < MAXIMUM_START_COUNT
                        && !index.isRotationDue(
                                deviceIndex,
                                nowMillis + settings.minimumOnTime().toMillis()));
        return new DevicePools(
                index.getStrata(),
                availability,
                RoaringBitmap.andNot(available, used),
                reusable,
                releasable,
                rotating,
                used);
    }

    private void observeThermostats(RoaringBitmap selectedByOthers) {
        Strata strata = index.getStrata();
        RoaringBitmap controls = RoaringBitmap.or(IntStream.range(0, strata.getStratumCount())
                .filter(i -> strata.getDeviceType(i) == DeviceType.THERMOSTAT)
                .mapToObj(strata::getMembers)
                .iterator());
        controls.andNot(event.selectedDevices());
        controls.andNot(selectedByOthers);
        boolean wasDetected = event.rounds()
                .getLast()
                .measurement()
                .getAlarmsList()
                .contains(DispatchAlarm.DISPATCH_ALARM_DEAD_METERS);
        index.getThermostatActivity().addReports(controls, reports, wasDetected, settings);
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
        return getEffectiveMillis(getInitialChange());
    }

    private AssignmentChange getInitialChange() {
        return Iterables.find(event.changes(), change -> !change.addedDevices().isEmpty());
    }

    /**
     * Returns the devices whose response later previews use: those selected first, unless the system itself released
     * them. Residents who opted out and devices that reached their duration limit stay in, since they are part of what an event delivers. Once the system has released
     * many, those residents would be over-represented, and the result is empty.
     */
    private RoaringBitmap findInitialCohort() {
        RoaringBitmap initial = getInitialChange().addedDevices();
        RoaringBitmap cohort = initial.clone();
        for (AssignmentChange change : event.changes()) {
            if (change.cause() != AssignmentCause.ASSIGNMENT_CAUSE_OPT_OUT) {
                cohort.andNot(Bitmaps.filterBitmap(
                        RoaringBitmap.and(cohort, change.releasedDevices()),
                        deviceIndex -> !index.isRotationDue(deviceIndex, change.timeMillis())));
            }
        }
        return cohort.getCardinality() >= MINIMUM_INITIAL_COHORT_FRACTION * initial.getCardinality()
                ? cohort
                : new RoaringBitmap();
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
        return Math.max(change.timeMillis(), CommandTimes.getPlannedBeginMillis(event));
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
