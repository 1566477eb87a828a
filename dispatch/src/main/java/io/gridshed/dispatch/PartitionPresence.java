package io.gridshed.dispatch;

import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.selection.Presence;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.observation.PresenceChanges;
import io.gridshed.proto.observation.PresenceQuery;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.format.Bitmaps;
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

    /** The power is summed again at once when the disqualified devices have changed by this share of the region. */
    private static final double RESCAN_FRACTION = 0.01;

    private final CellState state;
    private final RoaringBitmap reportingDevices = new RoaringBitmap();
    private RoaringBitmap scannedDevices = new RoaringBitmap();
    private PowerProfiler profiler;
    private long scanMillis;
    private int scannedDisqualifiedCount;
    private int thermostatCount;
    private int idleThermostatCount;

    PartitionPresence(CellState state) {
        this.state = state;
        profiler = new PowerProfiler(state);
    }

    synchronized PresenceChanges findChanges(PresenceQuery query, RoaringBitmap devices, DeviceReports reports) {
        long intervalMillis =
                Math.min(MAX_SCAN_INTERVAL_MILLIS, devices.getCardinality() / DEVICES_PER_MILLISECOND_OF_INTERVAL);
        Presence committed = state.getCandidateTable().presence();
        int disqualifiedCount = committed.disqualifiedDevices().getCardinality();
        boolean isFullScan = Math.abs(reports.nowMillis() - scanMillis) >= intervalMillis
                || !devices.equals(scannedDevices)
                || Math.abs(disqualifiedCount - scannedDisqualifiedCount)
                        > RESCAN_FRACTION * state.getRegistry().getDeviceCount();
        if (isFullScan) {
            scannedDisqualifiedCount = disqualifiedCount;
            thermostatCount = 0;
            idleThermostatCount = 0;
            reportingDevices.clear();
            scannedDevices = devices;
            profiler = new PowerProfiler(state);
            scanMillis = reports.nowMillis();
        }
        // A non-voter has no readings, and so no survey of its own.
        BitSet disqualified = BitSetUtil.bitsetOf(committed.disqualifiedDevices());
        reports.observations().findDisqualifiedDevices().ifPresent(disqualified::or);
        reportingDevices.or(Bitmaps.filterBitmap(RoaringBitmap.andNot(devices, reportingDevices), deviceIndex -> {
            long measurement = reports.getMeasurement(deviceIndex);
            // A device can still be curtailed after its event has finished, until the release reaches it.
            if (measurement != PowerMeasurement.UNKNOWN
                    && !PowerMeasurement.isCurtailed(measurement)
                    && !disqualified.get(deviceIndex)) {
                profiler.addDevice(deviceIndex, PowerMeasurement.getPowerWatts(measurement));
            }
            if (isUncurtailedThermostat(deviceIndex, measurement)) {
                thermostatCount++;
                idleThermostatCount += ThermostatActivity.isRunning(measurement) ? 0 : 1;
            }
            return measurement != PowerMeasurement.UNKNOWN;
        }));
        RoaringBitmap silent = RoaringBitmap.andNot(devices, reportingDevices);
        silent.and(committed.reportingDevices());
        RoaringBitmap removed = Bitmaps.filterBitmap(
                silent, deviceIndex -> query.getShouldRemoveUncovered() || reports.isCovered(deviceIndex));
        RoaringBitmap added = RoaringBitmap.andNot(reportingDevices, committed.reportingDevices());
        RoaringBitmap idle = Bitmaps.filterBitmap(
                isFullScan && mayHaveNewDeadMeters()
                        ? RoaringBitmap.andNot(
                                reportingDevices, reports.observations().getDevicesWithHistory())
                        : added,
                deviceIndex -> {
                    long measurement = reports.getMeasurement(deviceIndex);
                    return isUncurtailedThermostat(deviceIndex, measurement)
                            && !ThermostatActivity.isRunning(measurement);
                });
        RoaringBitmap started = Bitmaps.filterBitmap(
                RoaringBitmap.and(reportingDevices, committed.disqualifiedDevices()),
                deviceIndex -> ThermostatActivity.isRunning(reports.getMeasurement(deviceIndex)));
        return PresenceChanges.newBuilder()
                .setAddedDevices(Bitmaps.encodeBitmap(added))
                .setIdleDevices(Bitmaps.encodeBitmap(idle))
                .setStartedDevices(Bitmaps.encodeBitmap(started))
                .setThermostatCount(thermostatCount)
                .setIdleThermostatCount(idleThermostatCount)
                .setRemovedDevices(Bitmaps.encodeBitmap(removed))
                .setPower(profiler.toProfile())
                .setUncoveredCount(silent.getCardinality() - removed.getCardinality())
                .build();
    }

    /** Once an event has its arms, leaving out the idle ones among its controls would bias its later selections. */
    private boolean mayHaveNewDeadMeters() {
        // If none runs, rounds select none, and their alarm names the cause.
        return 2 * idleThermostatCount > thermostatCount
                && idleThermostatCount < thermostatCount
                && state.getEvents().stream()
                        .noneMatch(event ->
                                event.isOpen() && !event.selectedDevices().isEmpty());
    }

    private boolean isUncurtailedThermostat(int deviceIndex, long measurement) {
        return measurement != PowerMeasurement.UNKNOWN
                && !PowerMeasurement.isCurtailed(measurement)
                && state.getRegistry().getDeviceType(deviceIndex) == DeviceType.THERMOSTAT
                && state.getRegistry().getMeteringKind(deviceIndex) != MeteringKind.NONE;
    }
}
