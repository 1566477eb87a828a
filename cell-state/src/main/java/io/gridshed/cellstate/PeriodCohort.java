package io.gridshed.cellstate;

import io.gridshed.proto.cell.CurtailmentPeriod;
import io.gridshed.registry.format.Bitmaps;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.roaringbitmap.RoaringBitmap;

/** Devices that share one curtailment period. Their ends differ by their {@link DeviceOffsets}. Immutable, bitmap included. */
public record PeriodCohort(CurtailmentPeriod period, RoaringBitmap devices, DeviceOffsets offsets) {
    public PeriodCohort withDevices(RoaringBitmap otherDevices) {
        return new PeriodCohort(period, otherDevices, offsets);
    }

    PeriodCohort withPeriod(CurtailmentPeriod.Builder otherPeriod) {
        return new PeriodCohort(otherPeriod.build(), devices, offsets);
    }

    public long getStartMillis() {
        return period.getStartMillis();
    }

    /** Returns the end of the device's period, which is empty unless that is after {@link #getStartMillis}. */
    public long getEndMillis(int deviceIndex) {
        String eventId = period.getEventId();
        long endMillis = Math.min(
                offsets.getLeaseEndMillis(
                        eventId, deviceIndex, period.getLeaseStartMillis(), period.getLeaseStaggerMillis()),
                offsets.getRestoreMillis(
                        eventId, deviceIndex, period.getRestoreStartMillis(), period.getRestoreWindowMillis()));
        if (isRamp()) {
            endMillis = Math.min(
                    endMillis,
                    offsets.getRestoreMillis(
                            eventId, deviceIndex, period.getRampStartMillis(), period.getRampWindowMillis()));
        }
        return Math.min(endMillis, period.getMaxEndMillis());
    }

    /** Returns an upper bound of {@link #getEndMillis} for all devices. */
    public long getLatestEndMillis() {
        long endMillis = Math.min(
                period.getLeaseStartMillis() + ControlTiming.MAX_LEASE.toMillis(),
                period.getRestoreStartMillis() + period.getRestoreWindowMillis());
        if (isRamp()) {
            endMillis = Math.min(endMillis, period.getRampStartMillis() + period.getRampWindowMillis());
        }
        return Math.min(endMillis, period.getMaxEndMillis());
    }

    public boolean isRamp() {
        return period.getRampStartMillis() != 0;
    }

    /** Returns a new bitmap of those of {@code members} whose period reaches {@code timeMillis}, or may yet be extended. */
    RoaringBitmap findDevicesSince(long timeMillis, RoaringBitmap members) {
        RoaringBitmap common = RoaringBitmap.and(devices, members);
        if (getStartMillis() >= timeMillis || period.getSupersededIndex() == 0) {
            return common;
        }
        return getLatestEndMillis() <= timeMillis
                ? new RoaringBitmap()
                : Bitmaps.filterBitmap(common, deviceIndex -> getEndMillis(deviceIndex) > timeMillis);
    }

    /** Returns the latest end in {@code cohorts} for each of {@code members} that is in one. */
    static Int2LongMap findLastEndsMillis(Iterable<PeriodCohort> cohorts, RoaringBitmap members) {
        var endsMillis = new Int2LongOpenHashMap();
        for (PeriodCohort cohort : cohorts) {
            RoaringBitmap.and(cohort.devices, members)
                    .forEach((int deviceIndex) ->
                            endsMillis.mergeLong(deviceIndex, cohort.getEndMillis(deviceIndex), Math::max));
        }
        return endsMillis;
    }
}
