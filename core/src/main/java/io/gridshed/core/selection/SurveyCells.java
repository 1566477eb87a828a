package io.gridshed.core.selection;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;

/**
 * Numbers the combinations of class, usage level and size level. A stratum is a range of both levels in one class.
 * Snapshots and logged rounds depend on this numbering.
 */
public final class SurveyCells {
    /** Each device type has a metered and a runtime-only class of prompt devices. */
    private static final int PROMPT_CLASS_COUNT = 2 * DeviceType.ALL.size();

    /** A late and an unmetered class of each type follow, and then both again for fixed groups. They have only size level 0. */
    public static final int CLASS_COUNT = 3 * PROMPT_CLASS_COUNT;

    private static final int LEVEL_COUNT = 64;
    private static final int CELLS_PER_CLASS = LEVEL_COUNT * LEVEL_COUNT;
    private static final int PROMPT_CELL_COUNT = PROMPT_CLASS_COUNT * CELLS_PER_CLASS;
    public static final int CELL_COUNT = toCell(CLASS_COUNT, 0, 0);

    private SurveyCells() {}

    /** Returns the cell of a device that {@code useCount} unfinished events have used. */
    public static int findCell(DeviceRegistry registry, int deviceIndex, int useCount) {
        if (registry.getUnits().isGrouped(deviceIndex)) {
            return findGroupCell(registry, registry.getUnits().findRepresentative(deviceIndex));
        }
        // Size classes would favor the runtime-only devices whose rating, and so whose reported shed, is overstated.
        boolean isEstimated = registry.getMeteringKind(deviceIndex) == MeteringKind.RUNTIME;
        // Counting an unfinished event would put its devices in a stratum without controls.
        int eventCount = registry.getSeasonEventCount(deviceIndex) - useCount;
        int classOffset = switch (Telemetry.findTelemetry(registry, deviceIndex)) {
            case PROMPT -> isEstimated ? 1 : 0;
            case LATE -> PROMPT_CLASS_COUNT;
            case NONE -> PROMPT_CLASS_COUNT + 1;
        };
        return toCell(
                2 * registry.getDeviceType(deviceIndex).ordinal() + classOffset,
                Math.clamp(eventCount, 0, LEVEL_COUNT - 1),
                isEstimated ? 0 : computeSizeLevel(registry.getRatedWatts(deviceIndex)));
    }

    /** The members of a group are not independent samples, so their reports count as late however prompt they are. */
    private static int findGroupCell(DeviceRegistry registry, int representativeIndex) {
        boolean isUnmetered = registry.getMeteringKind(representativeIndex) == MeteringKind.NONE;
        return toCell(
                2
                                * (PROMPT_CLASS_COUNT
                                        + registry.getDeviceType(representativeIndex)
                                                .ordinal())
                        + (isUnmetered ? 1 : 0),
                0,
                0);
    }

    public static int toCell(int classIndex, int usageLevel, int sizeLevel) {
        return classIndex < PROMPT_CLASS_COUNT
                ? classIndex * CELLS_PER_CLASS + usageLevel * LEVEL_COUNT + sizeLevel
                : PROMPT_CELL_COUNT + (classIndex - PROMPT_CLASS_COUNT) * LEVEL_COUNT + usageLevel;
    }

    public static int getClassIndex(int cell) {
        return cell < PROMPT_CELL_COUNT
                ? cell / CELLS_PER_CLASS
                : PROMPT_CLASS_COUNT + (cell - PROMPT_CELL_COUNT) / LEVEL_COUNT;
    }

    public static DeviceType getDeviceType(int classIndex) {
        return DeviceType.ALL.get(classIndex % PROMPT_CLASS_COUNT / 2);
    }

    public static Telemetry getTelemetry(int classIndex) {
        if (classIndex < PROMPT_CLASS_COUNT) {
            return Telemetry.PROMPT;
        }
        return classIndex % 2 == 0 ? Telemetry.LATE : Telemetry.NONE;
    }

    /** Returns whether the live shed of the class rests on ratings or on a prediction, instead of power meters. */
    public static boolean isEstimated(int classIndex) {
        return classIndex >= PROMPT_CLASS_COUNT || classIndex % 2 == 1;
    }

    public static int getUsageLevel(int cell) {
        return cell < PROMPT_CELL_COUNT ? cell % CELLS_PER_CLASS / LEVEL_COUNT : cell % LEVEL_COUNT;
    }

    public static int getSizeLevel(int cell) {
        return cell < PROMPT_CELL_COUNT ? cell % LEVEL_COUNT : 0;
    }

    /** Returns the cell with the same class and size level, and usage level 0. */
    public static int clearUsageLevel(int cell) {
        return toCell(getClassIndex(cell), 0, getSizeLevel(cell));
    }

    /** Returns a level that rises by 4 for each doubling of {@code ratedWatts}, from 16 W. */
    private static int computeSizeLevel(int ratedWatts) {
        int exponentAndTwoMantissaBits = Float.floatToRawIntBits((float) ratedWatts) >> 21;
        return Math.clamp(exponentAndTwoMantissaBits - (Float.floatToRawIntBits(16) >> 21), 0, LEVEL_COUNT - 1);
    }
}
