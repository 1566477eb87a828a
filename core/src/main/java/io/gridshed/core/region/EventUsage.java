package io.gridshed.core.region;

import org.roaringbitmap.RoaringBitmap;

/**
 * Which of an event's selected devices it counts against their program's limits: all but the waived ones. It is
 * immutable, bitmaps included.
 *
 * @param waivableDevices charged, although none of their commands lets them begin before {@code beginMillis}
 * @param waivedDevices released before they began, and not selected again
 */
public record EventUsage(RoaringBitmap waivableDevices, long beginMillis, RoaringBitmap waivedDevices) {
    static final EventUsage NONE = new EventUsage(new RoaringBitmap(), 0, new RoaringBitmap());

    /** Returns whether a waivable device that has applied its release by {@code timeMillis} cannot have begun. */
    public boolean isBeforeBegin(long timeMillis) {
        return timeMillis + ControlTiming.MAX_SERVER_SKEW.toMillis() < beginMillis;
    }

    /** @param charged those of {@code added} that the round at {@code timeMillis} charges */
    EventUsage withAdditions(RoaringBitmap added, RoaringBitmap charged, long notBeforeMillis, long timeMillis) {
        RoaringBitmap waived = RoaringBitmap.andNot(waivedDevices, added);
        RoaringBitmap waivable = timeMillis < beginMillis ? waivableDevices : new RoaringBitmap();
        if (notBeforeMillis <= timeMillis || added.isEmpty()) {
            return new EventUsage(RoaringBitmap.andNot(waivable, added), beginMillis, waived);
        }
        // After a postponement, the devices that are still waivable may hold a command with the earlier begin.
        long earliestMillis = waivable.isEmpty() ? notBeforeMillis : Math.min(beginMillis, notBeforeMillis);
        return new EventUsage(RoaringBitmap.or(waivable, charged), earliestMillis, waived);
    }

    /** A later begin changes nothing, since a device may miss the amend. */
    EventUsage withAmendedBegin(long amendedMillis) {
        return new EventUsage(waivableDevices, Math.min(beginMillis, amendedMillis), waivedDevices);
    }

    EventUsage withWaiver(RoaringBitmap waived) {
        return new EventUsage(
                RoaringBitmap.andNot(waivableDevices, waived), beginMillis, RoaringBitmap.or(waivedDevices, waived));
    }
}
