package io.gridshed.cellstate.selection;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.SharedHomes;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Numbers the combinations of class, usage level and size level. A stratum is a range of both levels in one class.
 * Snapshots and logged rounds depend on this numbering.
 */
public final class SurveyCells {
    /** Each device type has a metered and a runtime-only class of prompt devices. */
    private static final int PROMPT_CLASS_COUNT = 2 * DeviceType.ALL.size();

    /** A late and an unmetered class of each type follow, and then both again for fixed groups. They have only size level 0. */
    private static final int FIRST_HOME_CLASS = 3 * PROMPT_CLASS_COUNT;

    /** The classes without groups follow again for shared homes. Their size level is the home's mix, with a bit per device type. */
    public static final int CLASS_COUNT = 5 * PROMPT_CLASS_COUNT;

    public static final int MIX_COUNT = 1 << DeviceType.ALL.size();
    public static final int LEVEL_COUNT = 64;
    private static final int CELLS_PER_CLASS = LEVEL_COUNT * LEVEL_COUNT;
    private static final int PROMPT_CELL_COUNT = PROMPT_CLASS_COUNT * CELLS_PER_CLASS;
    public static final int FIRST_HOME_CELL = PROMPT_CELL_COUNT + (FIRST_HOME_CLASS - PROMPT_CLASS_COUNT) * LEVEL_COUNT;
    public static final int CELL_COUNT = toCell(CLASS_COUNT, 0, 0);

    private SurveyCells() {}

    /**
     * Returns each device's cell. The members of a shared home have the home's levels: its highest usage, and its mix.
     *
     * @param ownCells see {@link #findOwnCells}
     * @param getUseCount returns how many unfinished events have used a device of the same homes
     */
    public static int[] findCells(
            DeviceRegistry registry, int[] deviceIndexes, int[] ownCells, IntUnaryOperator getUseCount) {
        SharedHomes homes = registry.getUnits().getHomes();
        int[] homeNumbers = homes.getHomeNumbers(deviceIndexes);
        // Neighbors often share a home, which is then read once.
        var listedHomes = new int[homeNumbers.length + 1];
        var positions = new int[homeNumbers.length];
        int listedCount = 0;
        int previousNumber = 0;
        for (int i = 0; i < homeNumbers.length; i++) {
            listedHomes[listedCount] = homeNumbers[i];
            listedCount += (homeNumbers[i] != 0 ? 1 : 0) & (homeNumbers[i] != previousNumber ? 1 : 0);
            positions[i] = listedCount - 1;
            previousNumber = homeNumbers[i];
        }
        SharedHomes.Members members = homes.listOwnedMembers(Arrays.copyOf(listedHomes, listedCount));
        int[] memberTypes = registry.getValues(DeviceField.DEVICE_TYPE, members.deviceIndexes());
        int[] memberCounts = registry.getValues(DeviceField.SEASON_EVENT_COUNT, members.deviceIndexes());
        var eventCounts = new int[listedCount];
        var mixes = new int[listedCount];
        for (int i = 0; i < memberTypes.length; i++) {
            int position = members.positions()[i];
            eventCounts[position] = Math.max(
                    eventCounts[position], memberCounts[i] - getUseCount.applyAsInt(members.deviceIndexes()[i]));
            mixes[position] |= 1 << memberTypes[i];
        }
        int[] cells = ownCells.clone();
        for (int i = 0; i < cells.length; i++) {
            int classIndex = FIRST_HOME_CLASS + getClassIndex(ownCells[i]);
            // The device can have left its group since ownCells was computed.
            if (homeNumbers[i] != 0 && classIndex < CLASS_COUNT) {
                cells[i] =
                        toCell(classIndex, Math.min(eventCounts[positions[i]], LEVEL_COUNT - 1), mixes[positions[i]]);
            }
        }
        return cells;
    }

    /**
     * Returns the cell that each device would have as its home's only one.
     *
     * @param getUseCount returns how many unfinished events have used a device
     */
    public static int[] findOwnCells(DeviceRegistry registry, int[] deviceIndexes, IntUnaryOperator getUseCount) {
        int[] groups = registry.getValues(DeviceField.VENDOR_GROUP, deviceIndexes);
        int[] types = registry.getValues(DeviceField.DEVICE_TYPE, deviceIndexes);
        int[] meteringKinds = registry.getValues(DeviceField.METERING_KIND, deviceIndexes);
        int[] refreshSeconds = registry.getValues(DeviceField.REFRESH_SECONDS, deviceIndexes);
        int[] ratedWatts = registry.getValues(DeviceField.RATED_WATTS, deviceIndexes);
        int[] eventCounts = registry.getValues(DeviceField.SEASON_EVENT_COUNT, deviceIndexes);
        var cells = new int[deviceIndexes.length];
        for (int i = 0; i < cells.length; i++) {
            cells[i] = groups[i] != 0
                    ? findGroupCell(registry, registry.getUnits().findRepresentative(deviceIndexes[i]))
                    : toOwnCell(
                            types[i],
                            MeteringKind.ALL.get(meteringKinds[i]),
                            refreshSeconds[i],
                            ratedWatts[i],
                            // Counting an unfinished event would put its devices in a stratum without controls.
                            eventCounts[i] - getUseCount.applyAsInt(deviceIndexes[i]));
        }
        return cells;
    }

    private static int toOwnCell(
            int typeOrdinal, MeteringKind kind, int refreshSeconds, int ratedWatts, int eventCount) {
        // Size classes would favor the runtime-only devices whose rating, and so whose reported shed, is overstated.
        boolean isEstimated = kind == MeteringKind.RUNTIME;
        int classOffset = switch (Telemetry.findTelemetry(kind, refreshSeconds)) {
            case PROMPT -> isEstimated ? 1 : 0;
            case LATE -> PROMPT_CLASS_COUNT;
            case NONE -> PROMPT_CLASS_COUNT + 1;
        };
        return toCell(
                2 * typeOrdinal + classOffset,
                Math.clamp(eventCount, 0, LEVEL_COUNT - 1),
                isEstimated ? 0 : computeSizeLevel(ratedWatts));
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
        if (classIndex >= FIRST_HOME_CLASS) {
            return FIRST_HOME_CELL
                    + ((classIndex - FIRST_HOME_CLASS) * LEVEL_COUNT + usageLevel) * MIX_COUNT
                    + sizeLevel;
        }
        return classIndex < PROMPT_CLASS_COUNT
                ? classIndex * CELLS_PER_CLASS + usageLevel * LEVEL_COUNT + sizeLevel
                : PROMPT_CELL_COUNT + (classIndex - PROMPT_CLASS_COUNT) * LEVEL_COUNT + usageLevel;
    }

    public static int getClassIndex(int cell) {
        if (cell >= FIRST_HOME_CELL) {
            return FIRST_HOME_CLASS + (cell - FIRST_HOME_CELL) / (LEVEL_COUNT * MIX_COUNT);
        }
        return cell < PROMPT_CELL_COUNT
                ? cell / CELLS_PER_CLASS
                : PROMPT_CLASS_COUNT + (cell - PROMPT_CELL_COUNT) / LEVEL_COUNT;
    }

    public static DeviceType getDeviceType(int classIndex) {
        return DeviceType.ALL.get(classIndex % PROMPT_CLASS_COUNT / 2);
    }

    public static Telemetry getTelemetry(int classIndex) {
        if (classIndex % FIRST_HOME_CLASS < PROMPT_CLASS_COUNT) {
            return Telemetry.PROMPT;
        }
        return classIndex % 2 == 0 ? Telemetry.LATE : Telemetry.NONE;
    }

    /** Returns whether the live shed of the class rests on ratings or on a prediction, instead of power meters. */
    public static boolean isEstimated(int classIndex) {
        return getTelemetry(classIndex) != Telemetry.PROMPT || classIndex % 2 == 1;
    }

    public static int getUsageLevel(int cell) {
        if (cell >= FIRST_HOME_CELL) {
            return (cell - FIRST_HOME_CELL) / MIX_COUNT % LEVEL_COUNT;
        }
        return cell < PROMPT_CELL_COUNT ? cell % CELLS_PER_CLASS / LEVEL_COUNT : cell % LEVEL_COUNT;
    }

    public static int getSizeLevel(int cell) {
        if (cell >= FIRST_HOME_CELL) {
            return (cell - FIRST_HOME_CELL) % MIX_COUNT;
        }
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
