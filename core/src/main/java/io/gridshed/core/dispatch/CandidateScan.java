package io.gridshed.core.dispatch;

import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.RegionState;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.protocol.message.MeteringKind;
import java.util.IntSummaryStatistics;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices that could join an event now. Immutable.
 *
 * @param candidates eligible or used by another unfinished event, with a qualified meter and a recent report
 * @param useCounts by how many unfinished events each candidate was used
 * @param eligibleCount the devices that would be candidates if all had such a meter and report
 * @param unreportedCount those of them that have a meter, and have not reported since this node started
 */
record CandidateScan(
        RoaringBitmap candidates,
        DeviceCounts useCounts,
        int eligibleCount,
        int unreportedCount,
        long unreportedRatedWatts) {
    /** Scans the scope of {@code spec}, except {@code excluded}. The result does not depend on the priority. */
    static CandidateScan scanScope(
            RegionState state, OverlapIndex overlaps, DeviceReports reports, EventSpec spec, RoaringBitmap excluded) {
        RoaringBitmap inScope = state.findDevicesInScope(spec.getScope(), excluded);
        DeviceCounts useCounts = overlaps.countUses(inScope);
        RoaringBitmap eligible = useCounts.findPositive();
        eligible.or(state.filterEligibleDevices(spec, RoaringBitmap.andNot(inScope, eligible), reports.nowMillis()));
        RoaringBitmap candidates = Bitmaps.filterBitmap(
                eligible, deviceIndex -> reports.isReporting(deviceIndex) && reports.isQualified(deviceIndex));
        IntSummaryStatistics unreportedWatts = RoaringBitmap.andNot(eligible, candidates).stream()
                .filter(deviceIndex -> reports.observations().getMeasurement(deviceIndex) == PowerMeasurement.UNKNOWN
                        && reports.registry().getMeteringKind(deviceIndex) != MeteringKind.NONE)
                .map(reports.registry()::getRatedWatts)
                .summaryStatistics();
        return new CandidateScan(
                candidates,
                useCounts,
                eligible.getCardinality(),
                (int) unreportedWatts.getCount(),
                unreportedWatts.getSum());
    }
}
