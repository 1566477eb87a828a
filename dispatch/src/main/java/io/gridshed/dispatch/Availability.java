package io.gridshed.dispatch;

import org.roaringbitmap.RoaringBitmap;

/**
 * Which of its candidates an event may add in one round. The bitmaps must not be modified.
 *
 * @param eligible not assigned to the event, and acceptable to the state machine
 * @param usedByOthers used by a concurrent event, and so in neither arm unless the event holds them. It omits the
 *     devices that this event was the last to release.
 * @param unstarted selected by the event, but released before they began
 * @param heldOut kept as controls of this or another event
 * @param reserve the part of {@code heldOut} that the event may take to avoid a shortfall; empty unless it is an emergency
 * @param isProvisional whether many devices have yet to report to a restarted node
 */
record Availability(
        RoaringBitmap eligible,
        RoaringBitmap usedByOthers,
        RoaringBitmap unstarted,
        RoaringBitmap heldOut,
        RoaringBitmap reserve,
        boolean isProvisional) {
    Availability withoutDevices(RoaringBitmap reserved) {
        return reserved.isEmpty()
                ? this
                : new Availability(
                        RoaringBitmap.andNot(eligible, reserved),
                        usedByOthers,
                        unstarted,
                        heldOut,
                        reserve,
                        isProvisional);
    }

    /** Returns the availability that results if no further device reports. */
    Availability toFinal() {
        return new Availability(eligible, usedByOthers, unstarted, heldOut, reserve, false);
    }
}
