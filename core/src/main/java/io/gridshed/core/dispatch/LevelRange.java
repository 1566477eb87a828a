package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.StratumDesign;
import io.gridshed.core.selection.SurveyCells;

/** An inclusive range of the usage and size levels of {@link SurveyCells}, in any class. */
record LevelRange(int firstUsageLevel, int lastUsageLevel, int firstSizeLevel, int lastSizeLevel) {
    static LevelRange fromStratum(StratumDesign stratum) {
        return new LevelRange(
                SurveyCells.getUsageLevel(stratum.getFirstCell()),
                SurveyCells.getUsageLevel(stratum.getLastCell()),
                SurveyCells.getSizeLevel(stratum.getFirstCell()),
                SurveyCells.getSizeLevel(stratum.getLastCell()));
    }

    boolean containsCell(int cell) {
        int usageLevel = SurveyCells.getUsageLevel(cell);
        int sizeLevel = SurveyCells.getSizeLevel(cell);
        return usageLevel >= firstUsageLevel
                && usageLevel <= lastUsageLevel
                && sizeLevel >= firstSizeLevel
                && sizeLevel <= lastSizeLevel;
    }
}
