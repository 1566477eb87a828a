package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.RegionModelV4.AssignmentCause;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices that one log entry added to an event and released from it. The bitmaps are disjoint and must not be
 * modified.
 *
 * @param epoch with {@code logIndex}, the sequence number of the resulting states
 * @param notBeforeMillis when the added devices may begin, or 0 for at once
 */
public record AssignmentChangeV4(
        long epoch,
        long logIndex,
        long timeMillis,
        AssignmentCause cause,
        long notBeforeMillis,
        RoaringBitmap addedDevices,
        RoaringBitmap releasedDevices) {}
