package io.gridshed.cellstate.selection;

import io.gridshed.proto.dispatch.StratumDesign;

/** An inclusive range of the usage and size levels of {@link SurveyCells}, in any class. */
public record LevelRange(int firstUsageLevel, int lastUsageLevel, int firstSizeLevel, int lastSizeLevel) {
    static LevelRange fromStratum(StratumDesign stratum) {
        return new LevelRange(
                SurveyCells.getUsageLevel(stratum.getFirstCell()),
                SurveyCells.getUsageLevel(stratum.getLastCell()),
                SurveyCells.getSizeLevel(stratum.getFirstCell()),
                SurveyCells.getSizeLevel(stratum.getLastCell()));
    }

    public boolean containsCell(int cell) {
        int usageLevel = SurveyCells.getUsageLevel(cell);
        int sizeLevel = SurveyCells.getSizeLevel(cell);
        return usageLevel >= firstUsageLevel
                && usageLevel <= lastUsageLevel
                && sizeLevel >= firstSizeLevel
                && sizeLevel <= lastSizeLevel;
    }
}
