package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.CellPower;
import io.gridshed.core.dispatch.proto.PowerProfile;
import io.gridshed.core.selection.SurveyCells;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Controllable power relative to rated power, according to a {@link PowerProfile}. Immutable. */
final class PowerRatios {
    private final Int2DoubleMap ratiosByCell = new Int2DoubleOpenHashMap();
    private final double[] ratedWattsByClass = new double[SurveyCells.CLASS_COUNT];
    private final double[] controllableWattsByClass = new double[SurveyCells.CLASS_COUNT];

    PowerRatios(PowerProfile profile) {
        for (CellPower sums : profile.getCellsList()) {
            ratiosByCell.put(sums.getCell(), (double) sums.getControllableWatts() / Math.max(1, sums.getRatedWatts()));
            ratedWattsByClass[SurveyCells.getClassIndex(sums.getCell())] += (double) sums.getRatedWatts();
            controllableWattsByClass[SurveyCells.getClassIndex(sums.getCell())] += (double) sums.getControllableWatts();
        }
    }

    /** Returns the ratio of the cell's class and size level or, if the profile has none, of its class. */
    double getRatio(int cell) {
        return ratiosByCell.getOrDefault(
                SurveyCells.clearUsageLevel(cell), getClassRatio(SurveyCells.getClassIndex(cell)));
    }

    /** Returns whether {@code older} misstates the controllable power of these classes by over {@code fraction} of it. */
    boolean differsFrom(PowerRatios older, double fraction) {
        double errorWatts = IntStream.range(0, SurveyCells.CLASS_COUNT)
                .mapToDouble(i -> Math.abs(getClassRatio(i) - older.getClassRatio(i)) * ratedWattsByClass[i])
                .sum();
        return errorWatts > fraction * Arrays.stream(controllableWattsByClass).sum();
    }

    private double getClassRatio(int classIndex) {
        return controllableWattsByClass[classIndex] / Math.max(1, ratedWattsByClass[classIndex]);
    }
}
