package io.gridshed.core.results;

import io.gridshed.core.dispatch.Strata;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.verification.BaselineMethod;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices that took part in an event. One that was restricted throughout did not, unless it has a curtailment period.
 *
 * @param participants {@code treated}, and the other candidates if the method has a control group
 */
record EventArms(RoaringBitmap treated, RoaringBitmap participants) {
    static EventArms findArms(RegionEvent event, Strata strata, BaselineMethod method) {
        RoaringBitmap restricted = Bitmaps.decodeBitmap(event.design().getRestrictedCandidates());
        restricted.andNot(event.periods().devices());
        RoaringBitmap treated = RoaringBitmap.andNot(event.selectedDevices(), restricted);
        return new EventArms(
                treated,
                method == BaselineMethod.CONTROL_GROUP
                        ? RoaringBitmap.or(treated, RoaringBitmap.andNot(strata.getCandidates(), restricted))
                        : treated);
    }
}
