package io.gridshed.cellstate;

import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.registry.format.EnumNames;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices that one log entry added to an event and released from it. The bitmaps are disjoint and must not be
 * modified.
 *
 * @param epoch with {@code logIndex}, the sequence number of the resulting states
 * @param notBeforeMillis when the added devices may begin, or 0 for at once
 */
public record AssignmentChange(
        long epoch,
        long logIndex,
        long timeMillis,
        AssignmentCause cause,
        long notBeforeMillis,
        RoaringBitmap addedDevices,
        RoaringBitmap releasedDevices) {
    /** Returns the name of {@code cause} in result rows and in the operator API, such as {@code program_limit}. */
    public static String formatCause(AssignmentCause cause) {
        return EnumNames.formatConstant(cause).substring("assignment_cause_".length());
    }
}
