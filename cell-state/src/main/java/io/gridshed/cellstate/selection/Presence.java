package io.gridshed.cellstate.selection;

import io.gridshed.proto.dispatch.PowerProfile;
import org.roaringbitmap.RoaringBitmap;

/**
 * What selection needs to know of the devices' reports. The bitmaps must not be modified.
 *
 * @param reportingDevices have a meter, and have reported their power within the presence timeout
 * @param disqualifiedDevices have recent readings that show a faulty meter
 */
public record Presence(RoaringBitmap reportingDevices, RoaringBitmap disqualifiedDevices, PowerProfile power) {
    public static final Presence NONE =
            new Presence(new RoaringBitmap(), new RoaringBitmap(), PowerProfile.getDefaultInstance());

    /** Returns a new bitmap of the {@code devices} that report and have a qualified meter. */
    public RoaringBitmap filterMeasurable(RoaringBitmap devices) {
        RoaringBitmap measurable = RoaringBitmap.and(devices, reportingDevices);
        measurable.andNot(disqualifiedDevices);
        return measurable;
    }
}
