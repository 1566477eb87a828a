package io.gridshed.settlement.verification;

import io.gridshed.settlement.readings.ReadingBlock;
import org.jspecify.annotations.Nullable;

/** The verifier's access to a fixed set of readings. */
@FunctionalInterface
public interface ReadingLoader {
    /**
     * Returns the readings of a range of devices, with column 0 at {@code intervals.start()}. May return null instead
     * of an empty block.
     */
    @Nullable
    ReadingBlock loadReadings(int firstDeviceIndex, int endDeviceIndex, IntervalRange intervals);
}
