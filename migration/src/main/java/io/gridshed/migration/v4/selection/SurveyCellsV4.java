package io.gridshed.migration.v4.selection;

import io.gridshed.migration.v4.device.DeviceRegistryV4;
import io.gridshed.migration.v4.device.DeviceTypeV4;
import io.gridshed.migration.v4.device.MeteringKindV4;

/**
 * Numbers the combinations of class, usage level and size level. A stratum is a range of both levels in one class.
 * Snapshots and logged rounds depend on this numbering.
 */
public final class SurveyCellsV4 {
    /** Each device type has a metered and a runtime-only class. */
    public static final int CLASS_COUNT = 2 * DeviceTypeV4.ALL.size();

    private static final int LEVEL_COUNT = 64;
    public static final int CELLS_PER_CLASS = LEVEL_COUNT * LEVEL_COUNT;
    public static final int CELL_COUNT = CLASS_COUNT * CELLS_PER_CLASS;

    private SurveyCellsV4() {}

    /** Returns the cell of a device that {@code useCount} unfinished events have used. */
    public static int findCell(DeviceRegistryV4 registry, int deviceIndex, int useCount) {
        // Size classes would favor the runtime-only devices whose rating, and so whose reported shed, is overstated.
        boolean isEstimated = registry.getMeteringKind(deviceIndex) == MeteringKindV4.RUNTIME;
        // Counting an unfinished event would put its devices in a stratum without controls.
        int eventCount = registry.getSeasonEventCount(deviceIndex) - useCount;
        return toCell(
                2 * registry.getDeviceType(deviceIndex).ordinal() + (isEstimated ? 1 : 0),
                Math.clamp(eventCount, 0, LEVEL_COUNT - 1),
                isEstimated ? 0 : computeSizeLevel(registry.getRatedWatts(deviceIndex)));
    }

    public static int toCell(int classIndex, int usageLevel, int sizeLevel) {
        return classIndex * CELLS_PER_CLASS + usageLevel * LEVEL_COUNT + sizeLevel;
    }

    public static int getSizeLevel(int cell) {
        return cell % LEVEL_COUNT;
    }

    /** Returns a level that rises by 4 for each doubling of {@code ratedWatts}, from 16 W. */
    private static int computeSizeLevel(int ratedWatts) {
        int exponentAndTwoMantissaBits = Float.floatToRawIntBits((float) ratedWatts) >> 21;
        return Math.clamp(exponentAndTwoMantissaBits - (Float.floatToRawIntBits(16) >> 21), 0, LEVEL_COUNT - 1);
    }
}
