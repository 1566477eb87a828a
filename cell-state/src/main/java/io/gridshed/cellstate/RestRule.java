package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.registry.device.DeviceField;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import org.roaringbitmap.RoaringBitmap;

/**
 * Under a program with a rest, an event takes a device either after that rest or without a break, whichever of its states
 * the device holds. An instance answers for one event, one time and the candidates with a rest that it was created for.
 */
final class RestRule {
    /** Ends before the lease of a device that has missed one renewal. */
    private static final long MAX_START_DELAY_MILLIS = Duration.ofMinutes(3).toMillis();

    /** Bounds the number of distinct shadows of one round. */
    private static final long START_DELAY_STEP_MILLIS = 5000;

    private final CellData data;
    private final EventSpec spec;
    private final long timeMillis;

    /** The latest and the earliest end among the replaced states and the ramps that each device may hold. */
    private final Int2LongMap latestEndsMillis = new Int2LongOpenHashMap();

    private final Int2LongMap earliestEndsMillis = new Int2LongOpenHashMap();
    private final RoaringBitmap devicesWithEnds = new RoaringBitmap();
    private final RoaringBitmap interruptedDevices = new RoaringBitmap();

    RestRule(CellData data, EventSpec spec, long timeMillis, RoaringBitmap candidates) {
        this.data = data;
        this.spec = spec;
        this.timeMillis = timeMillis;
        if (candidates.isEmpty() || !data.programs.hasRest()) {
            return;
        }
        for (TrackedEvent tracked : data.events.findEventsWithOpenPeriods(candidates)) {
            EventPeriods periods = tracked.event().periods();
            interruptedDevices.or(RoaringBitmap.and(
                    RoaringBitmap.or(periods.interruptedDevices(), periods.findDevicesWithStartBy()), candidates));
            for (PeriodCohort cohort : periods.getOpenCohorts()) {
                if ((cohort.isRamp() || cohort.period().getSupersededIndex() != 0)
                        && RoaringBitmap.intersects(cohort.devices(), candidates)) {
                    addEnds(
                            cohort,
                            data.programs.filterDevicesWithRest(RoaringBitmap.and(cohort.devices(), candidates)));
                }
            }
        }
    }

    /** Returns whether the device is in the rest that follows another event. Rounds of one event have their own minimum off time. */
    boolean isResting(int deviceIndex, long restMillis) {
        if (getLastEndMillis(deviceIndex) + restMillis <= timeMillis) {
            return false;
        }
        Shadow shadow = data.shadows.getShadow(deviceIndex);
        boolean isOwnDevice = !spec.getEventId().isEmpty()
                && shadow.getEventId().equals(spec.getEventId())
                && shadow.getCommandIndex() > EventSteps.getLimitLogIndex(spec);
        boolean isCurtailed = shadow.getNotBeforeMillis() <= timeMillis
                && timeMillis < Eligibility.getHeldUntilMillis(data, deviceIndex);
        return !isOwnDevice && !isCurtailed;
    }

    /** Returns a new bitmap with at least those {@code devices} that are resting under a rest of up to {@code restMillis}. */
    RoaringBitmap findRecentlyCurtailed(RoaringBitmap devices, long restMillis) {
        RoaringBitmap recent = data.devices.filterByMinimum(
                DeviceField.LAST_CURTAILMENT_END_SECONDS, devices, Math.floorDiv(timeMillis - restMillis, 1000));
        recent.or(RoaringBitmap.and(devices, devicesWithEnds));
        return recent;
    }

    /** Returns whether a device that another event holds has had its rest after that event too. */
    boolean hasRested(int deviceIndex, long restMillis) {
        return Math.max(getLastEndMillis(deviceIndex), Eligibility.getHeldUntilMillis(data, deviceIndex)) + restMillis
                <= timeMillis;
    }

    /** Returns whether a command that is sent at {@code sendMillis} finds the device of another event still curtailed. */
    boolean canContinue(int deviceIndex, long restMillis, long sendMillis) {
        boolean mayBeInBreak = interruptedDevices.contains(deviceIndex)
                && data.devices.getLastCurtailmentEndMillis(deviceIndex) + restMillis > timeMillis;
        return !mayBeInBreak
                && sendMillis + ControlTiming.DELIVERY_TIMEOUT.toMillis() < getEarliestEndMillis(deviceIndex);
    }

    /** Returns the {@code start_by} of an eligible device that is to begin at {@code beginMillis}, or 0 if it has had its rest. */
    long computeStartByMillis(int deviceIndex, long beginMillis) {
        if (Eligibility.getHeldUntilMillis(data, deviceIndex) <= timeMillis) {
            return 0;
        }
        // A device ends a curtailment early by the uncertainty of its clock.
        long delayMillis =
                getEarliestEndMillis(deviceIndex) - beginMillis - 2 * ControlTiming.MAX_SERVER_SKEW.toMillis();
        return beginMillis + Math.min(MAX_START_DELAY_MILLIS, delayMillis - delayMillis % START_DELAY_STEP_MILLIS);
    }

    private void addEnds(PeriodCohort cohort, RoaringBitmap members) {
        devicesWithEnds.or(members);
        members.forEach((int deviceIndex) -> {
            long endMillis = cohort.getEndMillis(deviceIndex);
            latestEndsMillis.mergeLong(deviceIndex, endMillis, Math::max);
            earliestEndsMillis.mergeLong(deviceIndex, endMillis, Math::min);
        });
    }

    private long getLastEndMillis(int deviceIndex) {
        return Math.max(data.devices.getLastCurtailmentEndMillis(deviceIndex), latestEndsMillis.get(deviceIndex));
    }

    private long getEarliestEndMillis(int deviceIndex) {
        return Math.min(
                Eligibility.getHeldUntilMillis(data, deviceIndex),
                earliestEndsMillis.getOrDefault(deviceIndex, Long.MAX_VALUE));
    }
}
