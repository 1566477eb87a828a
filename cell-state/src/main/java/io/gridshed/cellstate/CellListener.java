package io.gridshed.cellstate;

import org.roaringbitmap.RoaringBitmap;

/** Is called on the apply thread, after the change is visible in {@link CellState}. It must not block or throw. */
public interface CellListener {
    /**
     * Reports devices whose command index changed. Renewals and first enrollments are left out. After a snapshot is
     * restored, every device is reported. The bitmap may be kept but not modified.
     */
    default void handleShadowChange(RoaringBitmap deviceIndexes) {}

    /** Reports an event that is new or has changed in any way. */
    default void handleEventChange(CellEvent event) {}
}
