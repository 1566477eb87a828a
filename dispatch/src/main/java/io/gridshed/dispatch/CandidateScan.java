package io.gridshed.dispatch;

import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.selection.Presence;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.PowerProfile;
import java.util.IntSummaryStatistics;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices that could join an event now. Immutable.
 *
 * @param candidates eligible or used by another unfinished event, with a qualified meter and a recent report
 * @param useCounts by how many unfinished events each device of the scanned homes was used
 * @param eligibleCount the devices that would be candidates if all had such a meter and report
 * @param unreportedCount those of them that have no recent report
 * @param power of the committed presence that the scan read
 */
record CandidateScan(
        RoaringBitmap candidates,
        DeviceCounts useCounts,
        int eligibleCount,
        int unreportedCount,
        long unreportedRatedWatts,
        PowerProfile power,
        long timeMillis) {
    private static final int WIDE_SCOPE_DIVISOR = 1000;

    /** Scans the scope of {@code spec}, except {@code excluded}. The result does not depend on the priority. */
    static CandidateScan scanScope(
            CellState state, OverlapIndex overlaps, EventSpec spec, RoaringBitmap excluded, long nowMillis) {
        RoaringBitmap inScope = state.findDevicesInScope(spec.getScope(), excluded);
        return scanEligibleDevices(
                state, spec, inScope, overlaps.countUses(findHomeDevices(state, inScope)), nowMillis, nowMillis);
    }

    /** Scans for an event that selects at {@code selectionMillis}, when the present events may have ended and rests passed. */
    static CandidateScan scanAhead(
            CellState state, OverlapIndex.Forecast forecast, EventSpec spec, long selectionMillis, long nowMillis) {
        RoaringBitmap inScope = state.findDevicesInScope(spec.getScope(), new RoaringBitmap());
        return scanEligibleDevices(
                state,
                spec,
                inScope,
                forecast.useCounts().copyCounts(findHomeDevices(state, inScope)),
                selectionMillis,
                nowMillis);
    }

    /** Returns at least the devices of the homes of {@code devices}. For a wide scope, all devices take less time to list. */
    private static RoaringBitmap findHomeDevices(CellState state, RoaringBitmap devices) {
        int deviceCount = state.getRegistry().getDeviceCount();
        return devices.cardinalityExceeds(deviceCount / WIDE_SCOPE_DIVISOR)
                ? RoaringBitmap.bitmapOfRange(0, deviceCount)
                : state.getRegistry().getUnits().getHomes().expandToHomes(devices);
    }

    private static CandidateScan scanEligibleDevices(
            CellState state,
            EventSpec spec,
            RoaringBitmap inScope,
            DeviceCounts useCounts,
            long selectionMillis,
            long nowMillis) {
        RoaringBitmap eligible = RoaringBitmap.and(inScope, useCounts.findPositive());
        eligible.or(state.filterEligibleDevices(spec, RoaringBitmap.andNot(inScope, eligible), selectionMillis));
        Presence presence = state.getCandidateTable().presence();
        RoaringBitmap candidates = state.getRegistry().getUnits().roundToUnits(presence.filterMeasurable(eligible));
        candidates.and(eligible);
        IntSummaryStatistics unreportedWatts = RoaringBitmap.andNot(eligible, presence.reportingDevices()).stream()
                .map(state.getRegistry()::getRatedWatts)
                .summaryStatistics();
        return new CandidateScan(
                candidates,
                useCounts,
                eligible.getCardinality(),
                (int) unreportedWatts.getCount(),
                unreportedWatts.getSum(),
                presence.power(),
                nowMillis);
    }
}
