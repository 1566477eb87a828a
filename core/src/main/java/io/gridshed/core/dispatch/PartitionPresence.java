package io.gridshed.core.dispatch;

import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.core.observation.proto.PresenceChanges;
import io.gridshed.core.observation.proto.PresenceQuery;
import io.gridshed.core.region.RegionState;
import io.gridshed.core.selection.Presence;
import java.util.BitSet;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * Tracks which devices of one node's partition report, and their power. Each query examines only the devices that were
 * silent, so a new one is found at once. All devices are examined again after up to 10 s. Thread-safe.
 */
final class PartitionPresence {
    /** The interval between full scans grows with their cost, so a small partition is in effect always current. */
    private static final int DEVICES_PER_MILLISECOND_OF_INTERVAL = 4;

    private static final long MAX_SCAN_INTERVAL_MILLIS = 10_000;

    private final RegionState state;
    private final RoaringBitmap reportingDevices = new RoaringBitmap();
    private RoaringBitmap scannedDevices = new RoaringBitmap();
    private PowerProfiler profiler;
    private long scanMillis;

    PartitionPresence(RegionState state) {
        this.state = state;
        profiler = new PowerProfiler(state);
    }

    synchronized PresenceChanges findChanges(PresenceQuery query, RoaringBitmap devices, DeviceReports reports) {
        long intervalMillis =
                Math.min(MAX_SCAN_INTERVAL_MILLIS, devices.getCardinality() / DEVICES_PER_MILLISECOND_OF_INTERVAL);
        if (Math.abs(reports.nowMillis() - scanMillis) >= intervalMillis || !devices.equals(scannedDevices)) {
            reportingDevices.clear();
            scannedDevices = devices;
            profiler = new PowerProfiler(state);
            scanMillis = reports.nowMillis();
        }
        Presence committed = state.getCandidateTable().presence();
        // A non-voter has no readings, and so no survey of its own.
        BitSet disqualified = reports.observations()
                .findDisqualifiedDevices()
                .orElseGet(() -> BitSetUtil.bitsetOf(committed.disqualifiedDevices()));
        reportingDevices.or(Bitmaps.filterBitmap(RoaringBitmap.andNot(devices, reportingDevices), deviceIndex -> {
            long measurement = reports.getMeasurement(deviceIndex);
            if (measurement != PowerMeasurement.UNKNOWN && !disqualified.get(deviceIndex)) {
                profiler.addDevice(deviceIndex, PowerMeasurement.getPowerWatts(measurement));
            }
            return measurement != PowerMeasurement.UNKNOWN;
        }));
        RoaringBitmap silent = RoaringBitmap.andNot(devices, reportingDevices);
        silent.and(committed.reportingDevices());
        RoaringBitmap removed = Bitmaps.filterBitmap(
                silent, deviceIndex -> query.getShouldRemoveUncovered() || reports.isCovered(deviceIndex));
        return PresenceChanges.newBuilder()
                .setAddedDevices(
                        Bitmaps.encodeBitmap(RoaringBitmap.andNot(reportingDevices, committed.reportingDevices())))
                .setRemovedDevices(Bitmaps.encodeBitmap(removed))
                .setPower(profiler.toProfile())
                .setUncoveredCount(silent.getCardinality() - removed.getCardinality())
                .build();
    }
}
