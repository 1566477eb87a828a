package io.gridshed.migration.v4.region;

import org.roaringbitmap.RoaringBitmap;

/** Is called on the apply thread, after the change is visible in {@link RegionStateV4}. It must not block or throw. */
public interface RegionListenerV4 {
    /**
     * Reports devices whose command index changed. Renewals and first enrollments are left out. After a snapshot is
     * restored, every device is reported. The bitmap may be kept but not modified.
     */
    default void handleShadowChange(RoaringBitmap deviceIndexes) {}

    /** Reports an event that is new or has changed in any way. */
    default void handleEventChange(RegionEventV4 event) {}
}
