package io.gridshed.dispatch;

import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * What a round knows before it decides.
 *
 * @param samples empty while no device is selected
 * @param eventHours the time since the event's first devices began, in preview intervals
 * @param learnedState the part of the next controller state that does not depend on the round's decision
 * @param withdrawn the devices whose lost commands the round replaces. They are released, since the commands would
 *     otherwise add to the shed when the devices return.
 */
record RoundInputs(
        DeviceSelector.Selection selection,
        DevicePools pools,
        SupplyCurve supply,
        List<StratumSample> samples,
        List<StratumResponse> responses,
        Optional<ShedEstimate> estimate,
        SettlingModel.Forecast settling,
        double eventHours,
        ControllerState learnedState,
        RoaringBitmap withdrawn,
        boolean hasDeadMeters,
        double hiddenRatio,
        OpenLoopStrata openLoop) {
    /** Returns the nominal load of the selected devices that have reached their duration limit, or are replaced now. */
    double sumRotatedWatts(long nowMillis) {
        if (samples.isEmpty()) {
            return 0;
        }
        int[] counts = pools.strata()
                .countMembers(Bitmaps.filterBitmap(
                        RoaringBitmap.and(pools.selected(), pools.strata().getCandidates()),
                        deviceIndex -> getIndex().isRotationDue(deviceIndex, nowMillis)));
        return IntStream.range(0, counts.length)
                .mapToDouble(i -> counts[i] * responses.get(i).nominalWatts())
                .sum();
    }

    EventIndex getIndex() {
        return selection.index();
    }
}
